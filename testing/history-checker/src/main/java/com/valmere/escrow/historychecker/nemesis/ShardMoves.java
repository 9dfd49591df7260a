package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.recorder.Deployment;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.RecordingClient;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.net.URI;
import java.util.List;
import java.util.Random;

/** Moves one replica of a shard whose three nodes are ready, and returns when all three run again. */
final class ShardMoves {
    /** What happens at a random moment of the first attempt. */
    enum Interruption {
        NONE,
        KILL_COMMAND,
        KILL_COMMAND_AND_CANCEL,
        KILL_SOURCE,
        KILL_SOURCE_AND_DECLARE_LOST,
        KILL_STANDBY,
        KILL_PEER
    }

    private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

    /** About the time from the standby's start to the end of a move. */
    private static final int MAX_INTERRUPTION_DELAY_MS = 5_000;

    private static final int MAX_HANDOVER_DELAY_MS = 1_500;

    /** An interrupted attempt ends soon, and the repeated one outlasts the round's cuts. */
    private static final String SHORT_TIMEOUT = " --timeout-s 30";

    private final LocalChain chain;
    private final RecordingClient client;
    private final Node node;
    private final List<Node> group;
    private final Random random;

    ShardMoves(LocalChain chain, Deployment deployment, RecordingClient client, Node node, long seed) {
        this.chain = chain;
        this.client = client;
        this.node = node;
        group = deployment.listGroup(node);
        random = new Random(seed);
    }

    /** Returns a description of the move. */
    String moveNode(Interruption interruption) {
        String sourceHost = URI.create(chain.readUrl(node)).getHost();
        String host = Tasks.pickElement(
                random,
                HOSTS.stream().filter(other -> !other.equals(sourceHost)).toList());
        String command =
                "shard move --shard " + node.getGroup().substring("shard-".length()) + " --hub " + node.getHub();
        String move = command + " --to " + host;
        String description = node + " to " + host;
        if (interruption != Interruption.NONE) {
            description += ", first exit code "
                    + chain.runInterruptedEscrow(move + SHORT_TIMEOUT, process -> interruptMove(interruption, process))
                            .exitCode();
        }
        if (interruption == Interruption.KILL_COMMAND_AND_CANCEL
                && chain.runEscrow(command + " --cancel").exitCode() == 0) {
            description += ", cancelled";
        } else {
            LocalChain.CommandResult result = chain.runEscrow(
                    move + (interruption == Interruption.KILL_SOURCE_AND_DECLARE_LOST ? " --lost" : ""));
            if (result.exitCode() != 0) {
                throw new IllegalStateException("escrow " + move + " failed after " + interruption + ": " + result);
            }
        }
        client.setUrl(node, chain.readUrl(node));
        chain.trackNodes(group);
        return description;
    }

    private void interruptMove(Interruption interruption, Process command) {
        Tasks.waitUntil(
                RecordingClient.RECOVERY_TIMEOUT,
                () -> !command.isAlive() || chain.findStandby(node).isPresent());
        // The handover is a short part of a move, so half of the interruptions wait for it.
        boolean awaitsHandover = random.nextBoolean();
        if (awaitsHandover) {
            Tasks.waitUntil(
                    RecordingClient.RECOVERY_TIMEOUT,
                    () -> !command.isAlive()
                            || !client.sendGet(node, "/v1/status").isSuccess());
        }
        Tasks.sleepMs(random.nextInt(awaitsHandover ? MAX_HANDOVER_DELAY_MS : MAX_INTERRUPTION_DELAY_MS));
        switch (interruption) {
            case NONE -> {}
            case KILL_COMMAND, KILL_COMMAND_AND_CANCEL -> command.destroyForcibly();
            case KILL_SOURCE, KILL_SOURCE_AND_DECLARE_LOST -> chain.killNodes(List.of(node));
            case KILL_STANDBY -> chain.findStandby(node).ifPresent(ProcessHandle::destroyForcibly);
            case KILL_PEER -> {
                List<Node> peer = List.of(Tasks.pickElement(
                        random,
                        group.stream().filter(other -> !other.equals(node)).toList()));
                chain.killNodes(peer);
                Tasks.sleepMs(random.nextInt(3000));
                chain.startNodes(peer);
            }
        }
    }
}
