package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.distributed.DistributedRun;
import com.valmere.escrow.bench.distributed.RunResults;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.StoreGroups;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The steps of {@code bench peak} on many machines. */
final class PeakSteps {
    private PeakSteps() {}

    @Command(
            name = "prepare",
            description =
                    "On one machine: imports the catalog and the accounts, stocks the shelves, and saves what the hubs hold.",
            footer = "  escrow bench peak prepare --dir chain --results run1")
    static final class Prepare extends StepCommand {
        @Mixin
        private PrepareOptions prepare;

        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            return prepare.prepareChain(run, () -> {});
        }
    }

    @Command(
            name = "load",
            description = "On every store host, with the same --seed: sells, and checks its stores' histories.",
            footer = {
                "  escrow bench peak load --dir chain --results run1 --seed 7 \\",
                "      --host node10 --start-at 1800000000"
            })
    static final class Load extends StepCommand {
        @Mixin
        private LoadOptions load;

        @Mixin
        private StartOption start;

        @Option(names = "--no-prefetch", description = "Tills do not announce redemptions.")
        private boolean omitsPrefetches;

        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            return run.runLoad(
                    new StoreGroups(List.of(), load.listStores(chain)),
                    createWindow(run, start.timeNs, load.time),
                    !omitsPrefetches,
                    load.scannedStoreCount);
        }
    }

    @Command(
            name = "check",
            description = "On one machine, after every load: audits the chain, and saves what the hubs hold.",
            footer = "  escrow bench peak check --dir chain --results run1")
    static final class Check extends StepCommand {
        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            return createFigures("check", run, run.saveFinalState());
        }
    }

    @Command(
            name = "report",
            description = ReportCommand.DESCRIPTION,
            footer = "  escrow bench peak report --results run1")
    static final class Report extends ReportCommand {
        @Override
        Figures runScenario() throws IOException {
            return new RunResults(getFiles()).reportPeak();
        }
    }
}
