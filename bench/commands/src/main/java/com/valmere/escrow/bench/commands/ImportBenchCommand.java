package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.NewCatalog;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.ImportScenario;
import com.valmere.escrow.cli.Converters;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "import",
        description =
                "Measures the tills' waits during imports of products, accounts and stock, and during deliveries.",
        footer = {"  escrow bench import --stores 4", "  escrow bench import --dir chain --new-accounts 1000000"})
final class ImportBenchCommand extends ScenarioCommand {
    @Option(
            names = "--stores",
            paramLabel = "N",
            defaultValue = "4",
            converter = Converters.StoreNumber.class,
            description = "The stores of the temporary chain. Default: ${DEFAULT-VALUE}.")
    private int storeCount;

    @Option(
            names = "--new-items",
            paramLabel = "N",
            converter = OptionTypes.ItemCount.class,
            description = "The products to import. Default: ${DEFAULT-VALUE}.")
    private int newItemCount = NewCatalog.ITEM_COUNT;

    @Option(
            names = "--new-accounts",
            paramLabel = "N",
            defaultValue = "12000000",
            converter = OptionTypes.Count.class,
            description = "The accounts to import. Default: ${DEFAULT-VALUE}.")
    private int newAccountCount;

    @Mixin
    private TimeOptions time;

    @Mixin
    private PeakTrafficOptions traffic;

    @Mixin
    private ChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        try (ProcessChain chain = selection.openChain(storeCount);
                Chain importChain = new ProcessChain(
                        chain.getDirectory().root(), chain.getClients().size())) {
            NewCatalog catalog = new NewCatalog(chain.getStoreCount(), newItemCount, newAccountCount, 1);
            return new ImportScenario(chain, importChain, traffic.createSettings(chain), this::printProgress)
                    .run(catalog, time.warmup, time.duration);
        }
    }
}
