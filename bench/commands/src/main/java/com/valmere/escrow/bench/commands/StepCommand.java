package com.valmere.escrow.bench.commands;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Hosts;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.distributed.DistributedRun;
import com.valmere.escrow.bench.distributed.ResultFiles;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.SalesPlan;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One step of a run on many machines. */
abstract class StepCommand extends ScenarioCommand {
    @Mixin
    private RunOptions options;

    /** The options of every {@code prepare}. */
    static final class PrepareOptions {
        @Option(names = "--skip-import", description = "An earlier run has imported the same catalog and accounts.")
        private boolean skipsImport;

        @Option(
                names = "--after",
                paramLabel = "DIR",
                description =
                        "The results of a run whose 'check' ran here, if nothing was sold since. Saves the import, and with --stock plentiful the audit.")
        private @Nullable Path earlierResultDirectory;

        /** Imports, runs the scenario's own {@code preparation}, and saves what the hubs hold. */
        Figures prepareChain(DistributedRun run, IoTask preparation) throws IOException {
            long startNs = run.chain().getTimeNs();
            if (!skipsImport && earlierResultDirectory == null) {
                run.importTraffic();
            }
            run.stockShelves();
            double importSeconds = (run.chain().getTimeNs() - startNs) / 1e9;
            preparation.run();
            // Restocking changes the totals that the earlier run saved.
            Errors errors = earlierResultDirectory == null || run.traffic().inventory() != null
                    ? run.saveInitialState()
                    : run.copyInitialState(new ResultFiles(earlierResultDirectory));
            Figures figures = createFigures("prepare", run, errors);
            figures.putDecimal("import_s", importSeconds);
            return figures;
        }
    }

    /** The options of every {@code load}. */
    static final class LoadOptions {
        @Option(
                names = "--host",
                paramLabel = "HOST",
                required = true,
                description = "This machine, as 'init' was given it. It sells at a third of the stores that it hosts.")
        String host;

        @Mixin
        TimeOptions time;

        @Option(
                names = "--scanned-stores",
                paramLabel = "N",
                converter = OptionTypes.Count.class,
                description =
                        "Read back the histories of only this many of the stores. The others are checked through counts, totals and the audit. Default: all.")
        int scannedStoreCount = Integer.MAX_VALUE;

        List<Integer> listStores(ProcessChain chain) {
            return new Hosts(chain.getDeployment()).listLoadedStores(host);
        }
    }

    /** The option of a {@code load} that has no other fixed time. */
    static final class StartOption {
        @Option(
                names = "--start-at",
                paramLabel = "UNIX_SECONDS",
                required = true,
                converter = OptionTypes.UnixTime.class,
                description = "When the warm-up starts. The machines' clocks must agree.")
        long timeNs;
    }

    /** The option of the scenarios whose links an external tool cuts. */
    static class CutOption {
        @Option(
                names = "--cut-hosts",
                paramLabel = "HOST",
                split = ",",
                required = true,
                description = "The store hosts that you cut off from the hubs.")
        private Set<String> hosts;

        List<Integer> listStores(ProcessChain chain) {
            return new Hosts(chain.getDeployment()).listStoresOn(hosts);
        }
    }

    abstract Figures runStep(ProcessChain chain, DistributedRun run) throws IOException;

    Traffic createTraffic(ProcessChain chain, TrafficSettings settings, IntFunction<SalesPlan> loadPlan)
            throws IOException {
        return settings.createStockedTraffic(OperationMix.ALL, loadPlan);
    }

    /** Returns the window of a load, which must not outlast the shelves. */
    final Window createWindow(DistributedRun run, long startNs, TimeOptions time) {
        Duration sellingTime = time.warmup.plus(time.duration);
        if (run.traffic().inventory() != null && sellingTime.compareTo(options.stockedDuration) > 0) {
            throw new CommandException("--warmup-s plus --duration-s exceeds --stocked-s; give every step --stocked-s "
                    + Math.ceilDiv(sellingTime.toMillis(), 1_000));
        }
        return Window.of(startNs, time.warmup, time.duration);
    }

    @Override
    final Figures runScenario() throws IOException {
        try (ProcessChain chain = options.openChain()) {
            TrafficSettings settings = options.createSettings(chain);
            Traffic traffic = createTraffic(chain, settings, settings.planSales(options.stockedDuration));
            return runStep(
                    chain, new DistributedRun(chain, settings, traffic, options.getFiles(), this::printProgress));
        }
    }

    static Figures createFigures(String step, DistributedRun run, Errors errors) {
        Figures figures =
                new Figures(step, run.settings().seed(), run.settings().storeCount());
        figures.getErrors().addAll(errors);
        return figures;
    }
}
