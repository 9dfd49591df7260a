package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.distributed.DistributedRun;
import com.valmere.escrow.bench.distributed.FlapSteps;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.StoreGroups;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The steps of {@code bench flap} on many machines. */
final class FlapStepCommands {
    private static final String COMMON_OPTIONS =
            " --dir chain --results run3 --seed 9 \\%n      --cut-hosts node10,node11,node12";

    private FlapStepCommands() {}

    abstract static class FlapStep extends StepCommand {
        @Mixin
        CutOption cut;
    }

    @Command(
            name = "prepare",
            description =
                    "On one machine: imports the catalog and the accounts, stocks the shelves, and saves what the hubs hold.",
            footer = "  escrow bench flap prepare" + COMMON_OPTIONS)
    static final class Prepare extends FlapStep {
        @Mixin
        private PrepareOptions prepare;

        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            FlapSteps steps = new FlapSteps(run, cut.listStores(chain));
            return prepare.prepareChain(run, steps::saveInitialSlices);
        }
    }

    @Command(
            name = "load",
            description =
                    "On every store host: sells, and checks its stores' histories. Cut and heal the links after the warm-up, and leave them healed at the end.",
            footer = "  escrow bench flap load" + COMMON_OPTIONS + " --host node10 --start-at 1800000000")
    static final class Load extends FlapStep {
        @Mixin
        private LoadOptions load;

        @Mixin
        private StartOption start;

        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            return run.runLoad(
                    StoreGroups.partitionStores(load.listStores(chain), cut.listStores(chain)),
                    createWindow(run, start.timeNs, load.time),
                    true,
                    load.scannedStoreCount);
        }
    }

    @Command(
            name = "check",
            description = "On one machine, after every load: audits the chain, and saves what the hubs hold.",
            footer = "  escrow bench flap check" + COMMON_OPTIONS)
    static final class Check extends FlapStep {
        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            return createFigures("check", run, new FlapSteps(run, cut.listStores(chain)).saveFinalState());
        }
    }

    @Command(
            name = "report",
            description = ReportCommand.DESCRIPTION,
            footer = "  escrow bench flap report --results run3")
    static final class Report extends ReportCommand {
        @Override
        Figures runScenario() throws IOException {
            return FlapSteps.createReport(getFiles());
        }
    }
}
