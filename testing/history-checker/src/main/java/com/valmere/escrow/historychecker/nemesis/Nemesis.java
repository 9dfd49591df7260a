package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Deployment;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.RecordingClient;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Injects rounds of concurrent faults: one on the links, one in a shard, and one in each of up to two stores. A round
 * ends when every node is ready and the hubs have merged, so no group ever has two damaged disks. The seed fixes the
 * faults and their order, but not the product's timing.
 */
public final class Nemesis {
    private static final int STORE_FAULT_COUNT = 2;
    private static final int BACKLOG_PHASE_COUNT = 3;
    private static final int MAX_DELAY_AFTER_HEAL_MS = 2500;

    private final LocalChain chain;
    private final Deployment deployment;
    private final RecordingClient client;
    private final HistoryFile history;
    private final Random random;
    private final List<LinkFaults.Fault> linkFaults = new ArrayList<>();
    private final List<NodeFaults.Fault> storeFaults = new ArrayList<>();
    private final List<NodeFaults.Fault> hubFaults = new ArrayList<>();

    private final List<ShardMoves.Interruption> moveInterruptions = new ArrayList<>();

    public Nemesis(LocalChain chain, Deployment deployment, RecordingClient client, long seed) {
        this.chain = chain;
        this.deployment = deployment;
        this.client = client;
        history = client.getHistory();
        // Random's first values are similar for consecutive seeds.
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    /**
     * Starts rounds until the duration has passed, or the chain fails to recover from one.
     *
     * @param hasMoves whether the first two of every three rounds move a replica of a shard, in place of the shard's fault
     */
    public void injectFaults(Duration duration, boolean hasMoves, BooleanSupplier waitForMerge) {
        int roundIndex = 0;
        long endUs = history.getTimeUs() + duration.toMillis() * 1000;
        do {
            Tasks.sleepMs(3000);
            Tasks.runConcurrently(planRound(hasMoves && roundIndex++ % 3 < 2));
        } while (waitForNodes() && waitForMerge.getAsBoolean() && history.getTimeUs() < endUs);
    }

    /**
     * Cuts one store off while it accepts {@code saleCount} sales and has three node faults. Just after the heal, it kills
     * the leaders of the store and of a shard. Returns whether the chain recovered.
     *
     * @param sendSales takes a store and a count, and returns when the store has accepted that many sales
     */
    public boolean injectBacklog(int saleCount, BiConsumer<Integer, Integer> sendSales, BooleanSupplier waitForMerge) {
        int store = Tasks.pickElement(random, deployment.listStores());
        Runnable duringCut = () -> {
            for (int phase = 0; phase < BACKLOG_PHASE_COUNT; phase++) {
                NodeFaults.Fault fault = switch (phase) {
                    case 0 -> NodeFaults.Fault.KILL_LEADER;
                    case 1 -> NodeFaults.Fault.KILL_GROUP;
                    default -> drawFault(storeFaults, NodeFaults.Fault.values());
                };
                Tasks.runConcurrently(List.of(
                        planNodeFault(store, fault),
                        () -> sendSales.accept(store, Math.ceilDiv(saleCount, BACKLOG_PHASE_COUNT))));
                waitForNodes();
            }
        };
        var injector = new LinkFaults(chain, history, deployment.listStores(), random.nextLong());
        planFault("link CUT_WITH_BACKLOG", 0, () -> injector.cutStore(store, duringCut))
                .run();
        Tasks.runConcurrently(List.of(
                planNodeFault(store, NodeFaults.Fault.KILL_LEADER, MAX_DELAY_AFTER_HEAL_MS),
                planNodeFault(0, NodeFaults.Fault.KILL_LEADER, MAX_DELAY_AFTER_HEAL_MS)));
        return waitForNodes() && waitForMerge.getAsBoolean();
    }

    private List<Runnable> planRound(boolean hasMove) {
        List<Runnable> round = new ArrayList<>();
        NodeFaults.Fault hubFault = hasMove ? null : drawFault(hubFaults, NodeFaults.Fault.values());
        LinkFaults.Fault linkFault = drawFault(linkFaults, LinkFaults.Fault.values());
        // Isolating a shard's leader cuts its hub, and a heal must not end another fault's cut.
        boolean isolatesHub = hubFault == NodeFaults.Fault.ISOLATE_LEADER;
        if (isolatesHub || (hubFault != null && hubFault.needsHubLinks() && linkFault.cutsHubLinks())) {
            linkFaults.add(linkFault);
        } else {
            var injector = new LinkFaults(chain, history, deployment.listStores(), random.nextLong());
            round.add(planFault("link " + linkFault, 0, () -> injector.injectFault(linkFault)));
        }
        round.add(hubFault == null ? planMove() : planNodeFault(0, hubFault));
        List<Integer> stores = new ArrayList<>(deployment.listStores());
        Collections.shuffle(stores, random);
        stores.stream()
                .limit(Math.min(STORE_FAULT_COUNT, Math.max(1, stores.size() - 1)))
                .forEach(store -> round.add(planNodeFault(store, drawFault(storeFaults, NodeFaults.Fault.values()))));
        return round;
    }

    /** Draws without replacement, so that a long run has every kind. */
    <T> T drawFault(List<T> remaining, T[] all) {
        if (remaining.isEmpty()) {
            remaining.addAll(List.of(all));
        }
        return remaining.remove(random.nextInt(remaining.size()));
    }

    private Runnable planMove() {
        ShardMoves.Interruption interruption = drawFault(moveInterruptions, ShardMoves.Interruption.values());
        Node node = Tasks.pickElement(random, deployment.listNodes(0));
        var moves = new ShardMoves(chain, deployment, client, node, random.nextLong());
        return planFault("hub MOVE " + interruption, random.nextInt(5000), () -> moves.moveNode(interruption));
    }

    private Runnable planNodeFault(int store, NodeFaults.Fault fault) {
        return planNodeFault(store, fault, fault.needsHubLinks() ? 1000 : 15_000);
    }

    Runnable planNodeFault(int store, NodeFaults.Fault fault, int maxDelayMs) {
        Node member = Tasks.pickElement(random, deployment.listNodes(store));
        var injector = new NodeFaults(chain, deployment, client, member, random.nextLong());
        int delayMs = random.nextInt(maxDelayMs);
        return planFault((store == 0 ? "hub " : "store ") + fault, delayMs, () -> injector.injectFault(fault));
    }

    private Runnable planFault(String name, int delayMs, Supplier<String> injection) {
        return () -> {
            Tasks.sleepMs(delayMs);
            long startUs = history.getTimeUs();
            String target = injection.get();
            history.appendInterval(
                    Kind.FAULT, startUs, 0, name, 0, Json.createObject().put("target", target));
        };
    }

    private boolean waitForNodes() {
        return waitForNodes(deployment.nodes());
    }

    boolean waitForNodes(List<Node> nodes) {
        return nodes.stream()
                .allMatch(node -> client.recordWait(node + " is ready", () -> {
                    restartExitedNodes(nodes);
                    return client.sendGet(node, "/readyz").isSuccess();
                }));
    }

    private void restartExitedNodes(List<Node> nodes) {
        for (Node node : nodes) {
            if (!chain.isRunning(node)) {
                history.appendInterval(
                        Kind.NODE_EXIT, history.getTimeUs(), node.getStore(), node.id(), 0, Json.createObject());
                chain.startNodes(List.of(node));
            }
        }
    }
}
