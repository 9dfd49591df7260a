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
        RESTORE_BEFORE_REPAIR,
        RESTORE_AFTER_REPAIR,
        /** The hubs return to their disks from before the store's disaster. */
        REVERT_AFTER_REPAIR,
        RESTORE_SHARD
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
        runRound(
                Tasks.pickElement(random, List.of(listDisasters(true))),
                nemesis.drawFault(hubFaults, HubFault.values()));
    }

    /** Every acknowledged operation has its outcome on a surviving disk, so the tills have no receipt for the unconfirmed ones. */
    public void rejectUnconfirmedOperations() {
        recorder.readUnconfirmedOperations()
                .forEach((store, identities) -> runbooks.runCommand(
                        "store salvage --timeout-s 30 --store " + store + " --reject "
                                + String.join(" --reject ", identities),
                        List.of()));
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
        List<Path> hubSnapshots = hubFault == HubFault.REVERT_AFTER_REPAIR ? hubs.takeSnapshots() : List.of();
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
                recorder.recordHubRestore(hubs::restoreHubs);
                injector.repairStore();
            }
            case RESTORE_AFTER_REPAIR -> {
                injector.repairStore();
                recorder.recordHubRestore(hubs::restoreHubs);
            }
            case REVERT_AFTER_REPAIR -> {
                injector.repairStore();
                recorder.recordHubRestore(() -> hubs.revertHubs(hubSnapshots));
            }
            case RESTORE_SHARD -> {
                injector.repairStore();
                Node survivor = Tasks.pickElement(random, deployment.listNodes(0));
                recorder.recordHubRestore(() -> hubs.restoreShard(survivor));
            }
        }
    }
}
