package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Deployment;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.Recorder;
import com.valmere.escrow.historychecker.recorder.RecordingClient;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Injects rounds that each combine a disaster of one store, a node fault in another, and a fault of the hubs. The last
 * round retires its store. A round ends with the repair and an audit.
 */
public final class DisasterNemesis {
    private enum HubFault {
        NONE,
        KILL_LEADER_DURING_REPAIR,
        /** The backup precedes the store's disaster, and the hubs are lost before its repair. */
        RESTORE_BEFORE_REPAIR,
        /** The backup precedes the store's disaster, and the hubs are lost after its repair. */
        RESTORE_AFTER_REPAIR,
        /** The backup follows the store's repair, as the runbook advises. */
        RESTORE_NEW_BACKUP,
        PROMOTE_SHARD_DISK
    }

    private final LocalChain chain;
    private final Deployment deployment;
    private final Recorder recorder;
    private final Runbooks runbooks;
    private final HubDisasters hubs;
    private final Nemesis nemesis;
    private final Random random;
    private final List<StoreDisasters.Disaster> disasters = new ArrayList<>();
    private final List<HubFault> hubFaults = new ArrayList<>();
    private final List<NodeFaults.Fault> nodeFaults = new ArrayList<>();

    public DisasterNemesis(
            LocalChain chain, Deployment deployment, RecordingClient client, Recorder recorder, long seed) {
        this.chain = chain;
        this.deployment = deployment;
        this.recorder = recorder;
        runbooks = new Runbooks(chain, client);
        hubs = new HubDisasters(runbooks, chain, deployment);
        random = new Random(new SplittableRandom(seed).nextLong());
        nemesis = new Nemesis(chain, deployment, client, random.nextLong());
    }

    /** Starts rounds until the duration has passed, or the chain fails to recover from one. */
    public void injectDisasters(Duration duration) {
        HistoryFile history = runbooks.client().getHistory();
        long endUs = history.getTimeUs() + duration.toMillis() * 1000;
        do {
            if (!runRound(
                    nemesis.drawFault(disasters, listDisasters(false)),
                    nemesis.drawFault(hubFaults, HubFault.values()))) {
                return;
            }
        } while (history.getTimeUs() < endUs);
        // No runbook covers a backup that precedes a retirement.
        runRound(
                Tasks.pickElement(random, List.of(listDisasters(true))),
                Tasks.pickElement(
                        random,
                        List.of(HubFault.NONE, HubFault.KILL_LEADER_DURING_REPAIR, HubFault.RESTORE_NEW_BACKUP)));
    }

    private static StoreDisasters.Disaster[] listDisasters(boolean isRetirement) {
        return Arrays.stream(StoreDisasters.Disaster.values())
                .filter(disaster -> disaster.isRetirement() == isRetirement)
                .toArray(StoreDisasters.Disaster[]::new);
    }

    /** Returns whether the chain recovered. */
    private boolean runRound(StoreDisasters.Disaster disaster, HubFault hubFault) {
        int store = Tasks.pickElement(random, deployment.listStores());
        HistoryFile history = runbooks.client().getHistory();
        for (String name : List.of("store disaster " + disaster, "hub disaster " + hubFault)) {
            history.appendInterval(Kind.FAULT, history.getTimeUs(), store, name, 0, Json.createObject());
        }
        injectAndRepair(store, disaster, hubFault);
        List<Node> openNodes = deployment.nodes().stream()
                .filter(node ->
                        node.getStore() == 0 || recorder.listOpenStores().contains(node.getStore()))
                .toList();
        if (!nemesis.waitForNodes(openNodes) || !recorder.waitForMerge()) {
            return false;
        }
        LocalChain.CommandResult audit = chain.runAudit();
        audit.appendTo(history, Kind.AUDIT, "audit");
        return audit.exitCode() == 0;
    }

    private void injectAndRepair(int store, StoreDisasters.Disaster disaster, HubFault hubFault) {
        List<Node> nodes = deployment.listNodes(store);
        var injector = new StoreDisasters(runbooks, nodes, disaster, random.nextLong());
        Map<Node, Path> oldBackup =
                hubFault == HubFault.RESTORE_BEFORE_REPAIR || hubFault == HubFault.RESTORE_AFTER_REPAIR
                        ? hubs.backUpHubs()
                        : Map.of();
        int otherStore = Tasks.pickElement(
                random,
                deployment.listStores().stream().filter(other -> other != store).toList());
        Tasks.runConcurrently(List.of(
                injector::injectDisaster,
                nemesis.planNodeFault(otherStore, nemesis.drawFault(nodeFaults, NodeFaults.Fault.values()), 3000)));
        nemesis.waitForNodes(deployment.listNodes(otherStore));
        if (disaster.isRetirement()) {
            recorder.markRetired(store);
        }
        switch (hubFault) {
            case NONE -> injector.repairStore();
            case KILL_LEADER_DURING_REPAIR ->
                Tasks.runConcurrently(
                        List.of(injector::repairStore, nemesis.planNodeFault(0, NodeFaults.Fault.KILL_LEADER, 4000)));
            case RESTORE_BEFORE_REPAIR -> {
                resyncAfter(
                        () -> hubs.restoreHubs(oldBackup), isRunning(store) ? injector.listFoundDisks() : List.of());
                injector.repairStore();
            }
            case RESTORE_AFTER_REPAIR -> {
                // The repair deletes a forked node's preserved log, which only the lost hubs would then have.
                List<Path> earlierDisks = disaster == StoreDisasters.Disaster.ROLL_BACK_NODE
                        ? chain.takeSnapshots(nodes)
                        : injector.listFoundDisks();
                injector.repairStore();
                resyncAfter(() -> hubs.restoreHubs(oldBackup), earlierDisks);
            }
            case RESTORE_NEW_BACKUP -> {
                injector.repairStore();
                Map<Node, Path> backup = hubs.backUpHubs();
                resyncAfter(() -> hubs.restoreHubs(backup), List.of());
            }
            case PROMOTE_SHARD_DISK -> {
                injector.repairStore();
                resyncAfter(() -> hubs.promoteSurvivor(Tasks.pickElement(random, deployment.listNodes(0))), List.of());
            }
        }
    }

    private void resyncAfter(Runnable hubDisaster, List<Path> foundDisks) {
        recorder.recordHubRestore(() -> {
            hubDisaster.run();
            runbooks.resyncStores(
                    recorder.listOpenStores().stream().filter(this::isRunning).toList(), foundDisks);
        });
    }

    private boolean isRunning(int store) {
        return deployment.listNodes(store).stream().anyMatch(chain::isRunning);
    }
}
