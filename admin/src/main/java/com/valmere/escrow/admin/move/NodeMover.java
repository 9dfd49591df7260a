package com.valmere.escrow.admin.move;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.LockFile;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.MoveFiles;
import com.valmere.escrow.admin.deployment.MovePlan;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.node.config.MoveTable;
import com.valmere.escrow.node.move.MoveRequests;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a hub node to another host. Every step may be repeated, and the {@link MovePlan} records where to continue.
 *
 * <ol>
 *   <li>The new process, a standby, copies the data directory of the running source.
 *   <li>The source retires, and the standby copies what has changed since.
 *   <li>The commit: the deployment names the target, and the move table revokes the source.
 *   <li>Both peers save that table. Only then does the standby get it, which makes it the node.
 * </ol>
 *
 * @param timeout how long to wait for a process that does not answer or is not ready
 * @param output receives the messages for the operator
 */
public record NodeMover(
        DeploymentDirectory directory, NodeId node, MoveHosts hosts, Duration timeout, Consumer<String> output) {
    private static final String TABLE_PATH = "/internal/moves";

    /** Writes the files of the standby, unless they exist. An IllegalArgumentException means that nothing has changed. */
    public void prepareMove(String host, boolean isLost) throws IOException {
        runLocked(() -> {
            MovePlan plan = findOrCreatePlan(host, isLost);
            if (plan != null && plan.state() == MovePlan.State.PLANNED) {
                hosts.startStandby(plan);
            }
        });
    }

    /**
     * Begins or continues the move to {@code host}. An IllegalArgumentException means that nothing has changed.
     *
     * @param isLost whether to do without the source, so that the target refills from its peers
     */
    public void moveNode(String host, boolean isLost) throws IOException {
        runLocked(() -> {
            MovePlan plan = findOrCreatePlan(host, isLost);
            if (plan == null) {
                return;
            }
            try (MoveClient client = new MoveClient(directory, plan, timeout, output)) {
                if (plan.state() == MovePlan.State.PLANNED) {
                    hosts.startStandby(plan);
                    client.readStandbyStatus();
                    requireCurrentDirectory(client);
                    if (!isLost) {
                        hosts.startSource(plan);
                        copySource(plan, client);
                    }
                    // The target needs both peers. If one has failed, only a cancellation restores the quorum.
                    client.waitUntilReady(listPeers());
                    hosts.prepareCommit(plan);
                }
                activateTarget(plan.hasStandby() ? getFiles().commitPlan(plan) : plan, client, isLost);
            }
        });
    }

    /** Ends a move before its commit, and returns when the source is ready again. */
    public void cancelMove() throws IOException {
        runLocked(() -> {
            MovePlan plan = findUnfinishedPlan()
                    .orElseThrow(() -> new IllegalArgumentException(node + " has no unfinished move."));
            requireUncommitted(plan);
            MovePlan cancelling = getFiles().writePlan(plan.withState(MovePlan.State.CANCELLING));
            hosts.discardStandby(plan);
            hosts.startSource(plan);
            try (MoveClient client = new MoveClient(directory, plan, timeout, output)) {
                client.sendRequest(
                        plan.source(), "POST", "/internal/move/cancel", new MoveRequests.Cancel(plan.generation()));
                getFiles().finishPlan(cancelling);
                client.waitUntilReady(List.of(plan.source()));
            }
            output.accept(node + " stays on " + plan.source().advertisedHost() + ".");
        });
    }

    /** Returns null if the node is on {@code host}, and no step remains. */
    private @Nullable MovePlan findOrCreatePlan(String host, boolean isLost) throws IOException {
        for (MovePlan other : getFiles().listPlans()) {
            if (node.getPeers().contains(other.getNode()) && other.state() != MovePlan.State.CANCELLED) {
                throw new IllegalArgumentException("the move of " + other.getNode() + " to "
                        + other.target().advertisedHost() + " is unfinished, and a shard moves one replica at a time."
                        + " Repeat that command, or end it with --cancel.");
            }
        }
        MovePlan previous = findUnfinishedPlan().orElse(null);
        if (previous != null
                && previous.state() != MovePlan.State.CANCELLING
                && previous.target().advertisedHost().equals(host)) {
            return previous;
        }
        // The target of a committed move is the node, and may be lost like any other.
        if (previous != null && !(isLost && previous.state() == MovePlan.State.COMMITTED)) {
            requireUncommitted(previous);
        }
        Deployment deployment = directory.readDeployment();
        NodePlacement source = deployment.getNode(node);
        if (source.advertisedHost().equals(host)) {
            if (previous != null) {
                throw new IllegalArgumentException(node + " has an unfinished move from " + host + " to "
                        + previous.target().advertisedHost() + ". To keep it on " + host + ", use --cancel.");
            }
            output.accept(node + " is on " + host + " already.");
            return null;
        }
        hosts.checkTarget(deployment, node, host);
        if (previous != null) {
            hosts.discardStandby(previous);
        }
        return getFiles().createPlan(node, processes -> hosts.placeTarget(source, host, processes));
    }

    /** The peers would refuse the table of an old directory, but only after the source has retired and the move is committed. */
    private void requireCurrentDirectory(MoveClient client) throws IOException {
        for (NodePlacement peer : listPeers()) {
            MoveTable known = Json.MAPPER.readValue(
                    client.sendRequest(peer, "GET", TABLE_PATH, null).body(), MoveTable.class);
            // Another shard's move reaches the directory before any node, so the directory is read last.
            if (!getFiles().readTable().moves().containsAll(known.moves())) {
                throw new CommandException(directory.root() + " is an old copy: it lacks a move that " + peer.id()
                        + " knows. " + node + " has not moved. Use the directory that made the last move.");
            }
        }
    }

    private void copySource(MovePlan plan, MoveClient client) throws IOException {
        boolean hasRepository = directory
                .findBackupSetting()
                .filter(setting -> setting.location() != null && !setting.isDisabled())
                .isPresent();
        MoveRequests.Status status;
        List<NodePlacement> voters;
        // A wait for a node would let the copy age, and so prolong the time in which the shard has two voters.
        do {
            status = client.copyDirectory(new MoveRequests.Copy(false, hasRepository));
            voters = new ArrayList<>(listPeers());
            if (!status.isSourceRetired()) {
                voters.add(plan.source());
            }
        } while (client.waitUntilReady(voters));
        output.accept("Copied " + (status.copiedBytes() >> 20) + " MiB. " + node + " now leaves "
                + plan.source().advertisedHost() + ".");
        client.copyDirectory(new MoveRequests.Copy(true, false));
    }

    private void activateTarget(MovePlan plan, MoveClient client, boolean isLost) throws IOException {
        MoveTable table = getFiles().readTable();
        // With both peers, the source is in no quorum, even if it returns without its marker.
        for (NodePlacement peer : listPeers()) {
            client.sendRequest(peer, "PUT", TABLE_PATH, table);
        }
        hosts.replaceSource(plan);
        client.sendRequest(plan.target(), "PUT", TABLE_PATH, table);
        if (!isLost) {
            client.offerRequest(plan.source(), "PUT", TABLE_PATH, table);
        }
        client.waitUntilReady(List.of(plan.target()));
        getFiles().finishPlan(plan);
        output.accept(node + " has moved to " + plan.target().getUrl() + ". " + hosts.describeCleanup(plan));
    }

    private void requireUncommitted(MovePlan plan) {
        if (plan.state() == MovePlan.State.COMMITTING || plan.state() == MovePlan.State.COMMITTED) {
            throw new IllegalArgumentException("the move of " + node + " is committed. Finish it with --to "
                    + plan.target().advertisedHost() + ".");
        }
    }

    private Optional<MovePlan> findUnfinishedPlan() throws IOException {
        return getFiles().findPlan(node).filter(plan -> plan.state() != MovePlan.State.CANCELLED);
    }

    private List<NodePlacement> listPeers() throws IOException {
        return node.getPeers().stream().map(directory.readDeployment()::getNode).toList();
    }

    private MoveFiles getFiles() {
        return new MoveFiles(directory);
    }

    private void runLocked(LockFile.Action action) throws IOException {
        new LockFile(directory.root(), "shard-" + node.group() + ".lock").runLocked(action);
    }
}
