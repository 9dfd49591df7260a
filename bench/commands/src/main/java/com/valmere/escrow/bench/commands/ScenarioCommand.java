package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.cli.Converters;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Prints a scenario's progress and errors to standard error, and then its figures to standard output. */
abstract class ScenarioCommand implements Callable<Integer> {
    private final long startNs = System.nanoTime();

    @Spec
    private CommandSpec spec;

    abstract Figures runScenario() throws IOException;

    @Override
    public final Integer call() throws IOException {
        Figures figures = runScenario();
        figures.getErrors().getDescriptions().forEach(error -> printProgress("Error: " + error));
        spec.commandLine().getOut().println(figures);
        return figures.getErrors().getCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    final void printProgress(String message) {
        spec.commandLine().getErr().printf("[%5.1f s] %s%n", (System.nanoTime() - startNs) / 1e9, message);
    }

    final List<Integer> requireStores(Chain chain, Converters.StoreList list) {
        List<Integer> stores = List.copyOf(list.stores());
        if (stores.stream().anyMatch(store -> store > chain.getStoreCount())) {
            throw new ParameterException(spec.commandLine(), "the chain has only stores 1 to " + chain.getStoreCount());
        }
        return stores;
    }
}
