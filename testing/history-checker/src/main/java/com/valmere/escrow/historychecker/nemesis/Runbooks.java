package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.RecordingClient;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.nio.file.Path;
import java.util.List;

/** Runs and records the commands of docs/operations.md. */
record Runbooks(LocalChain chain, RecordingClient client) {
    /** The runbooks say to repeat a command after any failure. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** Runs {@code escrow host ACTION} for the nodes. */
    void runHostCommand(String action, List<Node> nodes) {
        runCommand(
                "host %s --host 127.0.0.1 --node %s"
                        .formatted(
                                action,
                                String.join(",", nodes.stream().map(Node::id).toList())),
                List.of());
    }

    void salvageStores(List<Path> foundDisks) {
        runCommand("store salvage --timeout-s 30", foundDisks);
    }

    /** Repeats the command until it succeeds, and throws if its last attempt fails. */
    void runCommand(String arguments, List<Path> foundDisks) {
        LocalChain.CommandResult result = chain.runEscrow(arguments, foundDisks);
        for (int attemptCount = 1; result.exitCode() != 0 && attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            result.appendTo(client.getHistory(), Kind.REPAIR_ATTEMPT, arguments);

            Tasks.sleepMs(2000L * attemptCount);
            result = chain.runEscrow(arguments, foundDisks);
        }
        result.appendTo(client.getHistory(), Kind.REPAIR, arguments);
        if (result.exitCode() != 0) {
            throw new IllegalStateException("escrow " + arguments + " failed: " + result);
        }
    }

    /** Records an audit that must fail, because of the finding. */
    void auditBeforeRepair(String finding) {
        chain.runEscrow("audit --timeout-s 3").appendTo(client.getHistory(), Kind.AUDIT_BEFORE_REPAIR, finding);
    }

    void waitUntilReady(List<Node> nodes) {
        client.recordWait(
                nodes + " are ready",
                () -> nodes.stream()
                        .allMatch(node -> client.sendGet(node, "/readyz").isSuccess()));
    }
}
