package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.model.ChainModel;
import com.valmere.escrow.simulation.model.LedgerStep;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** One run of the whole chain: load and faults, then a fault-free phase that must converge. The seed decides everything. */
public final class SeededRun {
    private static final long EXPIRY_CLOCK_SHIFT_MS = Duration.ofDays(11).toMillis();
    private static final long EPOCHS_PER_REBUILD = 1_000_000_000;
    private static final int MEAN_PROBE_GAP_MS = 1_000;
    private static final int MEAN_HUB_READ_GAP_MS = 1_800;

    /** @param digest a hash of every message and its time */
    public record Summary(long digest, int operationCount, int acceptedCount, long epochCount, int compensationCount) {}

    private final RunPlan plan;
    private final ChainModel model;
    private final SimulatedChain chain;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final TillWorkload tills;
    private final HubReads hubReads;
    private final ConvergenceCheck convergence;
    private long digest;

    private SeededRun(long seed, RunPlan.Workload workload) {
        plan = RunPlan.drawPlan(seed, workload);
        model = new ChainModel(plan.storeCount(), plan.shardCount(), plan.timeouts());
        chain = new SimulatedChain(seed, plan, model);
        simulator = chain.simulator;
        random = simulator.createRandom();
        tills = new TillWorkload(simulator, plan, chain.client, model);
        hubReads = new HubReads(chain, model);
        convergence = new ConvergenceCheck(chain, model);
        simulator.getNetwork().addFilter((sender, recipient, _, payload) -> {
            digest = digest * 31 + Objects.hash(simulator.getTimeUs(), sender, recipient, payload);
            return true;
        });
    }

    /** Throws {@link AssertionError}, with the seed in its message, if the run breaks a promise or a node fails. */
    public static Summary runSeed(long seed) {
        return runSeed(seed, RunPlan.Workload.TILLS);
    }

    static Summary runSeed(long seed, RunPlan.Workload workload) {
        SeededRun run = new SeededRun(seed, workload);
        run.chain.runScript(run::runAllPhases);
        return run.summarize();
    }

    private void runAllPhases() throws IOException {
        simulator.schedule(
                random.nextLong(RunPlan.FAULT_PHASE_MS / 2), () -> chain.operator.openStore(plan.storeCount()));
        if (plan.interlude() != RunPlan.Interlude.NO_SECOND_ROUND) {
            runRound();
            runInterlude();
        }
        if (plan.retiresFirstStore()) {
            simulator.schedule(random.nextLong(RunPlan.FAULT_PHASE_MS), () -> chain.operator.retireStore(1, false));
        }
        runRound();
        new SellOutCheck(chain, tills::awaitSale).checkBalances(convergence::computeBalances);
    }

    private void runRound() {
        FaultSchedule faults = new FaultSchedule(chain, true);
        AvailabilityProbe probe = new AvailabilityProbe(simulator, chain.cluster, faults, tills);
        scheduleArrivals(plan.meanFaultGapMs(), () -> faults.startRandomFault(chain.pickFaultTarget()));
        scheduleArrivals(plan.meanRequestGapMs(), tills::sendRandomRequest);
        scheduleArrivals(HubWorkload.MEAN_WRITE_GAP_MS, chain.operator::sendRandomWrite);
        scheduleArrivals(MEAN_HUB_READ_GAP_MS, hubReads::sendRandomRead);
        // The last store may lack its slices, because it opens late or is rebuilt.
        for (int store = plan.getFirstLastingStore(); store < plan.storeCount(); store++) {
            List<NodeId> nodes = ApiClient.getStoreNodes(store);
            scheduleArrivals(MEAN_PROBE_GAP_MS, () -> probe.probeNode(nodes.get(random.nextInt(nodes.size()))));
        }
        chain.supplier.setFaulty(true);
        simulator.runFor(RunPlan.FAULT_PHASE_MS);

        chain.trace("all faults end");
        faults.endAllFaults();
        chain.supplier.setFaulty(false);
        long drainTimeMs = simulator.getNetwork().getDrainTimeMs();
        new RecoveryPhase(chain, model.getHistory()::getLastPosition).awaitRecovery(convergence::listUnfinishedWork);
        convergence.checkChain(drainTimeMs);
        hubReads.checkArchiveReads();
        model.checkCompleteHistory();
        chain.supplier.checkActions(
                new ChainInspector(chain).awaitFinishedActions(),
                model.getHistory().findOperations(TillOperation::isAccepted));
    }

    private void runInterlude() throws IOException {
        chain.trace(plan.interlude().toString());
        tills.forgetRecentSales();
        if (plan.interlude() == RunPlan.Interlude.OUTCOMES_EXPIRE) {
            tills.allowExpiryOfOutcomes();
            chain.cluster.getNodeIds().forEach(id -> simulator.getHost(id).shiftWallClock(EXPIRY_CLOCK_SHIFT_MS));
        } else {
            tills.forgetOperationsOf(plan.storeCount());
            chain.nodeFaults.destroyStore(plan.storeCount());
            simulator.runFor(3 * plan.timeouts().sessionTimeoutMs());
            chain.operator.awaitRebuild(plan.storeCount());
            chain.cluster.startNewNodes(ApiClient.getStoreNodes(plan.storeCount()));
        }
    }

    private void scheduleArrivals(int meanGapMs, Runnable task) {
        chain.scheduleArrivals(meanGapMs, RunPlan.FAULT_PHASE_MS, task);
    }

    private Summary summarize() {
        List<LedgerStep> steps = model.getLastSteps();
        return new Summary(
                digest,
                model.getOperations().size(),
                model.getHistory().findOperations(TillOperation::isAccepted).size(),
                steps.stream()
                        .flatMap(step -> step.sessions().stream())
                        .mapToLong(session -> session.getEpoch() % EPOCHS_PER_REBUILD)
                        .sum(),
                steps.stream().mapToInt(step -> step.compensations().size()).sum());
    }
}
