package com.valmere.escrow.bench.commands;

import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.bench.chain.Hosts;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.distributed.DistributedRun;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import com.valmere.escrow.bench.storm.StormReport;
import com.valmere.escrow.bench.storm.StormScenario;
import com.valmere.escrow.bench.storm.StormSteps;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.SalesPlan;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The steps of {@code bench storm} on many machines. */
final class StormStepCommands {
    private static final String COMMON_OPTIONS =
            " --dir chain --results run2 --seed 8 \\%n      --cut-hosts node10,node11,node12";

    private StormStepCommands() {}

    abstract static class StormStep extends StepCommand {
        @Mixin
        private CutOption cut;

        @Mixin
        StormCommand.BacklogOption backlog;

        @Override
        final Traffic createTraffic(ProcessChain chain, TrafficSettings settings, IntFunction<SalesPlan> loadPlan)
                throws IOException {
            return settings.createStockedTraffic(
                    OperationMix.CHECKOUT,
                    StormSteps.planSales(loadPlan, cut.listStores(chain), backlog.operationCount));
        }

        final StormSteps createSteps(ProcessChain chain, DistributedRun run) {
            return new StormSteps(chain, run, cut.listStores(chain));
        }
    }

    static final class HealOption {
        @Option(
                names = "--heal-at",
                paramLabel = "UNIX_SECONDS",
                required = true,
                converter = OptionTypes.UnixTime.class,
                description = "When you will heal the stores. The machines' clocks must agree.")
        long timeNs;
    }

    @Command(
            name = "prepare",
            description =
                    "On one machine, before the cut: imports the catalog and the accounts, stocks the shelves and the items of the overruns, and saves what the hubs hold. Each storm needs a new --seed.",
            footer = "  escrow bench storm prepare" + COMMON_OPTIONS)
    static final class Prepare extends StormStep {
        @Mixin
        private PrepareOptions prepare;

        @Option(
                names = "--skip-demand",
                description =
                        "With --stock plentiful, do not import the cut-off stores' demand, because an earlier storm has, or to see what happens without it.")
        private boolean skipsDemand;

        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            StormSteps steps = createSteps(chain, run);
            return prepare.prepareChain(run, () -> {
                if (!skipsDemand) {
                    steps.importDemand(backlog.operationCount);
                }
                steps.stockPlantedItems();
            });
        }
    }

    @Command(
            name = "backlog",
            description =
                    "On every host at once, after the cut, with no till selling: kills the host's cut-off store nodes, writes the backlog into their data directories, and starts them again.",
            footer = "  escrow bench storm backlog" + COMMON_OPTIONS + " --host node10")
    static final class Backlog extends StormStep {
        @Option(
                names = "--host",
                paramLabel = "HOST",
                required = true,
                description = "This machine, as 'init' was given it.")
        private String host;

        private final long startNs = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());

        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            return createSteps(chain, run)
                    .writeBacklogs(new Hosts(chain.getDeployment()).listNodes(host), backlog.operationCount, startNs);
        }
    }

    @Command(
            name = "load",
            description =
                    "On every host, those of the hubs too: sells from before the heal, kills a leader if it runs here, and checks its stores' histories.",
            footer = "  escrow bench storm load" + COMMON_OPTIONS + " --host node10 --heal-at 1800000000")
    static final class Load extends StormStep {
        @Mixin
        private LoadOptions load;

        @Mixin
        private HealOption heal;

        @Mixin
        private StormCommand.KillOption kill;

        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            StormSteps steps = createSteps(chain, run);
            List<NodePlacement> nodes =
                    kill.delay.isZero() ? List.of() : new Hosts(chain.getDeployment()).listNodes(load.host);
            steps.restoreInventory();
            Window window = createWindow(run, heal.timeNs - load.time.warmup.toNanos(), load.time);
            CompletableFuture<?> fault = StormScenario.startStep(
                    Thread.ofPlatform().daemon()::start,
                    () -> steps.killLeaders(nodes, heal.timeNs + kill.delay.toNanos()));

            Figures figures = steps.runLoad(load.listStores(chain), window, load.scannedStoreCount);
            fault.join();
            return figures;
        }
    }

    @Command(
            name = "watch",
            description =
                    "On one machine that reaches both sides of the cut, from 15 s or more before the heal: plants the overruns, and times the recovery at each hub.",
            footer = "  escrow bench storm watch" + COMMON_OPTIONS + " --heal-at 1800000000")
    static final class Watch extends StormStep {
        @Mixin
        private HealOption heal;

        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            StormSteps steps = createSteps(chain, run);
            steps.plantOverruns();
            steps.watchRecovery(heal.timeNs + StormScenario.RECOVERY_TIMEOUT.toNanos());
            return createFigures("storm-watch", run, new Errors());
        }
    }

    @Command(
            name = "check",
            description =
                    "On one machine, after every load: audits the chain, checks the compensations, and saves what the hubs hold.",
            footer = "  escrow bench storm check" + COMMON_OPTIONS)
    static final class Check extends StormStep {
        @Override
        Figures runStep(ProcessChain chain, DistributedRun run) throws IOException {
            return createFigures("check", run, createSteps(chain, run).checkChain());
        }
    }

    @Command(
            name = "report",
            description = ReportCommand.DESCRIPTION,
            footer = "  escrow bench storm report --results run2")
    static final class Report extends ReportCommand {
        @Option(
                names = "--healed-at",
                paramLabel = "UNIX_SECONDS",
                converter = OptionTypes.UnixTime.class,
                description = "When the heal began, if that was not at --heal-at. It may have a fraction.")
        private @Nullable Long healTimeNs;

        @Override
        Figures runScenario() throws IOException {
            return new StormReport(getFiles(), healTimeNs).createFigures();
        }
    }
}
