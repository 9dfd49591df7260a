package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Deployment;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.RecordingClient;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/** Injects one fault into a Raft group whose three nodes are ready, and returns when all three run again. */
final class NodeFaults {
    enum Fault {
        KILL_LEADER,
        KILL_FOLLOWER,
        KILL_GROUP,
        PAUSE_LEADER,
        PAUSE_FOLLOWER,
        ISOLATE_LEADER,
        DELETE_DIRECTORY,
        RESTORE_OLD_DIRECTORY,
        TEAR_LOG_TAIL,
        FLIP_BIT,
        /** Commit on A and B, stop both, roll B back, and start B and C. The group must stay unavailable. */
        ROLL_BACK_MAJORITY,
        /** Kill all three nodes and start two. The group must become available. */
        RESTART_TWO_OF_THREE;

        boolean needsHubLinks() {
            return this == ROLL_BACK_MAJORITY || this == RESTART_TWO_OF_THREE;
        }
    }

    private final LocalChain chain;
    private final RecordingClient client;
    private final Random random;
    private final List<Node> group;

    NodeFaults(LocalChain chain, Deployment deployment, RecordingClient client, Node member, long seed) {
        this.chain = chain;
        this.client = client;
        random = new Random(seed);
        group = new ArrayList<>(deployment.listGroup(member));
        Collections.shuffle(group, random);
    }

    /** Returns a description of the target. */
    String injectFault(Fault fault) {
        return switch (fault) {
            case KILL_LEADER -> restartNodes(List.of(findNode(true)));
            case KILL_FOLLOWER -> restartNodes(List.of(findNode(false)));
            case KILL_GROUP -> restartNodes(group);
            case PAUSE_LEADER -> pauseNode(findNode(true));
            case PAUSE_FOLLOWER -> pauseNode(findNode(false));
            case ISOLATE_LEADER -> isolateNode(findNode(true));
            case DELETE_DIRECTORY ->
                damageDisk(directory -> {
                    DiskFaults.deleteDirectory(directory);
                    return "";
                });
            case RESTORE_OLD_DIRECTORY -> {
                Path backup = ensureBackup(group.getFirst());
                yield damageDisk(directory -> {
                    DiskFaults.replaceDirectory(backup, directory);
                    return "";
                });
            }
            case TEAR_LOG_TAIL -> damageDisk(directory -> DiskFaults.tearLogTail(directory, random));
            case FLIP_BIT -> damageDisk(directory -> DiskFaults.flipBit(directory, random));
            case ROLL_BACK_MAJORITY -> rollBackMajority(group.get(0), group.get(1), group.get(2));
            case RESTART_TWO_OF_THREE -> restartTwoOfThree();
        };
    }

    private Node findNode(boolean isLeader) {
        return group.stream()
                .filter(node -> Json.getText(client.sendGet(node, "/v1/status").response(), "is_leader")
                        .equals(Boolean.toString(isLeader)))
                .findFirst()
                .orElse(group.getFirst());
    }

    private String restartNodes(List<Node> nodes) {
        chain.killNodes(nodes);
        Tasks.sleepMs(random.nextInt(3000));
        chain.startNodes(nodes);
        return nodes.toString();
    }

    private String pauseNode(Node node) {
        for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
            chain.sendSignal("STOP", node);
            Tasks.sleepMs(random.nextInt(200, 6000));
            chain.sendSignal("CONT", node);
            Tasks.sleepMs(random.nextInt(1000));
        }
        return node.id();
    }

    private String isolateNode(Node node) {
        boolean isStore = node.getStore() > 0;
        String target = isStore ? "--node " + node.id() : "--hub " + node.getHub();
        String direction = Tasks.pickElement(random, List.of("both", "inbound", "outbound"));
        chain.runClusterCommand("cut " + target + " --direction " + direction);
        Tasks.sleepMs(random.nextInt(2000, 8000));
        chain.runClusterCommand("heal " + target);
        return node + " " + direction;
    }

    private String damageDisk(Function<Path, String> damage) {
        Node node = group.getFirst();
        chain.killNodes(List.of(node));
        String description = damage.apply(chain.getDataDirectory(node));
        chain.startNodes(List.of(node));
        return node + " " + description;
    }

    /** Returns an old copy of the node's data directory. A copy is reused, so it grows older during a run. */
    private Path ensureBackup(Node node) {
        Path backup = chain.getBackupDirectory(node);
        if (!Files.exists(backup)) {
            chain.killNodes(List.of(node));
            DiskFaults.replaceDirectory(chain.getDataDirectory(node), backup);
            chain.startNodes(List.of(node));
            Tasks.sleepMs(3000);
        }
        return backup;
    }

    private String rollBackMajority(Node nodeA, Node nodeB, Node nodeC) {
        Path backup = ensureBackup(nodeB);
        client.recordWait(
                nodeB + " is ready", () -> client.sendGet(nodeB, "/readyz").isSuccess());
        chain.killNodes(List.of(nodeC));
        waitForQuorum(nodeA);
        Tasks.sleepMs(2000);
        chain.killNodes(List.of(nodeA, nodeB));
        long startUs = client.getHistory().getTimeUs();
        DiskFaults.replaceDirectory(backup, chain.getDataDirectory(nodeB));
        chain.startNodes(List.of(nodeB, nodeC));
        Tasks.sleepMs(6000);
        client.getHistory()
                .appendInterval(Kind.NO_QUORUM, startUs, nodeA.getStore(), nodeA.getGroup(), 0, Json.createObject());
        chain.startNodes(List.of(nodeA));
        return "A=%s B=%s C=%s".formatted(nodeA, nodeB, nodeC);
    }

    private String restartTwoOfThree() {
        chain.killNodes(group);
        chain.startNodes(group.subList(0, 2));
        waitForQuorum(group.getFirst());
        Tasks.sleepMs(2000);
        chain.startNodes(group.subList(2, 3));
        return group.toString();
    }

    /** Both reads are linearizable, so they need a quorum. */
    private void waitForQuorum(Node node) {
        String path = node.getStore() > 0 ? "/v1/operations/probe/0" : "/v1/stores";
        client.recordWait("two nodes of " + node.getGroup() + " answer", () -> {
            Event read = client.sendGet(node, path);
            return !read.needsRetry();
        });
    }
}
