package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.SurvivalModel;
import com.valmere.escrow.simulation.model.TillOperation;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * A run in which more disks are lost or rolled back than the promises assume, and an operator repairs the chain while its
 * tills sell. The seed decides everything.
 */
public final class DisasterRun {
    private static final int MAX_INCIDENT_COUNT = 2;
    private static final int MAX_DISASTERS_PER_INCIDENT = 3;
    private static final long MAX_STEP_GAP_MS = 8_000;
    private static final long SETTLE_TIME_MS = Disasters.MAX_CUT_DURATION_MS + NetworkFaults.MAX_MESSAGE_DELAY_MS;
    private static final int RETIRED_STORE = 1;

    /** @param lossCount the operations whose last copy was destroyed */
    public record Summary(int survivorCount, int lossCount) {}

    private final SurvivalModel model = new SurvivalModel();
    private final SimulatedChain chain;
    private final RandomGenerator random;
    private final DisasterTills tills;
    private final DiskInventory disks;
    private final HubDisasters hubs;
    private final Disasters disasters;
    private final Repairs repairs;
    private final FaultSchedule faults;
    private final ChainInspector inspector;
    private final SurvivalCheck survivalCheck;
    private boolean areTillsSelling;
    private boolean isOperatorWriting;
    private boolean areFaultsStarting;
    private boolean hasRetirementBegun;

    private DisasterRun(long seed, RunPlan.Workload workload) {
        boolean hasRepository = seed % 4 != 0;
        chain = new SimulatedChain(seed, RunPlan.drawPlan(seed, workload), model, hasRepository);
        random = chain.simulator.createRandom();
        tills = new DisasterTills(chain, model);
        disks = new DiskInventory(chain, model);
        hubs = new HubDisasters(chain, disks, chain.simulator.createRandom(), hasRepository);
        disasters = new Disasters(chain, model, disks, hubs);
        repairs = new Repairs(chain, disks, model);
        faults = new FaultSchedule(chain, false);
        inspector = new ChainInspector(chain);
        survivalCheck = new SurvivalCheck(chain, model, inspector);
    }

    /** Throws {@link AssertionError}, with the seed in its message, if the run breaks a promise or a node fails. */
    public static Summary runSeed(long seed) {
        return runSeed(seed, RunPlan.Workload.TILLS);
    }

    static Summary runSeed(long seed, RunPlan.Workload workload) {
        DisasterRun run = new DisasterRun(seed, workload);
        run.chain.runScript(run::runAllIncidents);
        return new Summary(run.model.listSurvivors().size(), run.model.getLossCount());
    }

    private void runAllIncidents() throws IOException {
        repeatTask(2 * chain.plan.meanRequestGapMs(), () -> areTillsSelling, tills::sendRandomRequest);
        repeatTask(HubWorkload.MEAN_WRITE_GAP_MS, () -> isOperatorWriting, chain.operator::sendRandomWrite);
        repeatTask(
                2 * chain.plan.meanFaultGapMs(),
                () -> areFaultsStarting,
                () -> faults.startRandomFault(chain.pickFaultTarget()));
        for (int count = 1 + random.nextInt(MAX_INCIDENT_COUNT); count > 0; count--) {
            runNormalOperation();
            runIncident();
            checkRepairedChain();
        }
        new SellOutCheck(chain, tills::awaitSale).checkBalances(survivalCheck::readBalances);
    }

    private void runNormalOperation() {
        areTillsSelling = true;
        isOperatorWriting = true;
        maybeStartFaults();
        runForRandomGap();
        disasters.backUpAllDisks();
        chain.operator.openStore(chain.plan.storeCount());
        runForRandomGap();
        disasters.backUpAllDisks();
        runForRandomGap();
        isOperatorWriting = false;
        endFaults();
        chain.operator.awaitAnswers();
    }

    private void runIncident() throws IOException {
        Damage damage = disasters.beginIncident();
        areTillsSelling = random.nextInt(4) > 0;
        isOperatorWriting = hubs.hasRepository() && random.nextBoolean();
        maybeStartFaults();
        if (chain.plan.retiresFirstStore() && !hasRetirementBegun) {
            beginRetirement();
        }
        for (int count = 1 + random.nextInt(MAX_DISASTERS_PER_INCIDENT); count > 0; count--) {
            runForRandomGap();
            disasters.runRandomDisaster();
        }
        runForRandomGap();
        isOperatorWriting = false;
        checkAuditBeforeRepair();

        areTillsSelling = random.nextInt(4) > 0;
        boolean isLossy = damage.areHubsRestored && !hubs.hasRepository();
        if (isLossy) {
            chain.operator.openStore(chain.plan.storeCount());
        }
        if (hasRetirementBegun && (damage.areHubsRestored || damage.affectedStores.contains(RETIRED_STORE))) {
            repairs.retireLostStore(RETIRED_STORE);
        } else if (hasRetirementBegun) {
            chain.closeStore(RETIRED_STORE);
        }
        if (random.nextBoolean()) {
            maybeStartFaults();
            repairs.attemptRepair(damage);
            settleChain();
        }
        repairs.completeRepair(damage);
        if (isLossy) {
            chain.operator.finishLossyRestore();
        }
        runForRandomGap();
        areTillsSelling = false;
    }

    private void beginRetirement() {
        hasRetirementBegun = true;
        runForRandomGap();
        boolean isForced = random.nextBoolean();
        chain.trace("retire store " + RETIRED_STORE + (isForced ? " by force" : ""));
        chain.operator.retireStore(RETIRED_STORE, isForced);
    }

    /** If a running store holds an operation that does not reach the hubs by itself, the audit must say so. */
    private void checkAuditBeforeRepair() throws IOException {
        List<TillOperation> survivors = model.listSurvivors();
        settleChain();
        hubs.restoreSupersededShards();
        // Another branch accepts a repeated request anew, and its upload may then still be under way.
        Predicate<TillOperation> isRepeated = model.watchRepeats();
        settleChain();
        List<TillOperation> unarchived = disks.listUnarchived(
                survivors.stream().filter(isRepeated.negate()).toList());
        P1.check(
                unarchived.isEmpty()
                        || !repairs.listFindings().isEmpty()
                        || !chain.client
                                .runAudit(chain.hubNodes.getFirst(), "")
                                .valueStream()
                                .allMatch(ChainInspector::isClean),
                "the audit passes, although no hub has %d operations, such as %s",
                unarchived.size(),
                unarchived.stream().findFirst());
    }

    private void checkRepairedChain() {
        chain.trace("check the repaired chain");
        new RecoveryPhase(chain, this::readPosition).awaitRecovery(repairs::listFindings);
        survivalCheck.checkChain();
        if (hubs.hasRepository()) {
            survivalCheck.checkAdjustments();
        }
        // Only now, because booking a gap would hide any other difference from the audit.
        chain.client.runAudit(chain.hubNodes.getFirst(), "?book_gaps=1");
        inspector.checkAudit();
        chain.supplier.checkActions(inspector.awaitFinishedActions(), model.listSurvivors());
        if (hubs.hasRepository()) {
            disks.recordBackedUpArchives();
        }
    }

    private long readPosition(int store) {
        return chain.client
                .await(Request.ofGet(ApiClient.getStoreNodes(store), "/v1/status"))
                .required("position")
                .asLong();
    }

    private void maybeStartFaults() {
        areFaultsStarting = random.nextBoolean();
        chain.supplier.setFaulty(areFaultsStarting);
    }

    private void endFaults() {
        chain.trace("all faults end");
        areFaultsStarting = false;
        chain.supplier.setFaulty(false);
        faults.endAllFaults();
    }

    private void settleChain() {
        endFaults();
        long endTimeMs = Math.max(
                        chain.simulator.getTimeMs(),
                        chain.simulator.getNetwork().getDrainTimeMs())
                + SETTLE_TIME_MS;
        while (chain.simulator.getTimeMs() < endTimeMs) {
            // A graceful stop may finish after its fault has ended.
            chain.cluster.getNodeIds().forEach(chain.cluster::startNodeIfStopped);
            chain.simulator.runFor(1_000);
        }
    }

    private void runForRandomGap() {
        chain.simulator.runFor(random.nextLong(MAX_STEP_GAP_MS));
    }

    /** Runs {@code task} at exponentially distributed gaps until the run ends, whenever {@code isEnabled}. */
    private void repeatTask(int meanGapMs, BooleanSupplier isEnabled, Runnable task) {
        chain.simulator.schedule((long) (random.nextExponential() * meanGapMs), () -> {
            if (isEnabled.getAsBoolean()) {
                task.run();
            }
            repeatTask(meanGapMs, isEnabled, task);
        });
    }
}
