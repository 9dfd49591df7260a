package com.valmere.escrow.bench.storm;

import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.distributed.DistributedRun;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.CheckedRun;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.replication.io.IoTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs all {@link StormSteps} in one process, on a chain whose cut-off stores are on this machine.
 *
 * @param operationCount the accepted operations in each cut-off store's backlog
 * @param duration how long after the heal the tills' latency is measured
 */
public record StormScenario(long operationCount, Duration warmup, Duration duration, StormFaults faults) {
    public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

    /** Reading a history back as JSON is slow, and the totals and the audit cover the others. */
    private static final int SCANNED_STORE_COUNT = 6;

    public Figures run(ProcessChain chain, DistributedRun run) throws IOException {
        List<Integer> cutStores = faults.selectStores(chain);
        List<NodePlacement> nodes = chain.getDeployment().nodes();
        StormSteps steps = new StormSteps(chain, run, cutStores);
        run.importTraffic();
        run.stockShelves();
        steps.importDemand(operationCount);
        steps.stockPlantedItems();
        run.saveInitialState();

        faults.cutLinks(chain, cutStores);
        run.progress()
                .accept(steps.writeBacklogs(nodes, operationCount, chain.getTimeNs())
                        .toString());
        steps.restoreInventory();
        steps.plantOverruns();
        faults.cutHub(chain);

        Window window = CheckedRun.createWindow(chain, warmup, duration);
        long healTimeNs;
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            CompletableFuture<?> load =
                    startStep(executor, () -> steps.runLoad(CheckedRun.listStores(chain), window, SCANNED_STORE_COUNT));
            CompletableFuture<?> watch = startStep(
                    executor, () -> steps.watchRecovery(window.measuredFromNs() + RECOVERY_TIMEOUT.toNanos()));
            CompletableFuture<?> kill = startStep(
                    executor,
                    () -> steps.killLeaders(
                            faults.killDelay().isZero() ? List.of() : nodes,
                            window.measuredFromNs() + faults.killDelay().toNanos()));
            chain.sleepUntil(window.measuredFromNs());
            run.progress().accept("Healing " + cutStores.size() + " stores.");
            healTimeNs = chain.getTimeNs();
            faults.healLinks(chain, cutStores);

            CompletableFuture.allOf(load, watch, kill).join();
        }
        steps.checkChain();
        return new StormReport(run.files(), healTimeNs).createFigures();
    }

    /** Runs {@code step} on {@code executor}. */
    public static CompletableFuture<?> startStep(Executor executor, IoTask step) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        step.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                executor);
    }
}
