package com.valmere.escrow.bench.commands;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.cli.Converters;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the chain of a scenario that cuts some stores off and compares them with the others. */
final class SizedChainSelection {
    @Option(
            names = "--stores",
            paramLabel = "N",
            defaultValue = "6",
            converter = Converters.StoreNumber.class,
            description = "The stores of the temporary chain. Default: ${DEFAULT-VALUE}.")
    private int storeCount;

    @Option(
            names = "--simulated",
            description = "Run the chain in this process, on virtual time, not on real processes.")
    private boolean isSimulated;

    @Mixin
    private ChainSelection selection;

    Chain openChain(long seed) throws IOException {
        checkOptions();
        Chain chain = isSimulated
                ? new SimulatedChain(seed, storeCount, selection.shardCount)
                : selection.openChain(storeCount);
        if (chain.getStoreCount() < 2) {
            chain.close();
            throw new CommandException("this scenario needs a chain of at least 2 stores");
        }
        return chain;
    }

    /** Opens a chain of any size, whose stores have three nodes even if it is simulated. */
    Chain openReplicatedChain(long seed) throws IOException {
        checkOptions();
        return isSimulated
                ? SimulatedChain.createReplicated(seed, storeCount, selection.shardCount)
                : selection.openChain(storeCount);
    }

    private void checkOptions() {
        if (isSimulated && selection.directory != null) {
            throw new CommandException("--simulated and --dir exclude each other");
        }
    }
}
