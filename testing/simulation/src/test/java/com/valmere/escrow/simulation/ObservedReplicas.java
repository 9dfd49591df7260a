package com.valmere.escrow.simulation;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.model.RunObserver;
import com.valmere.escrow.simulator.Simulator;
import java.util.HashMap;
import java.util.Map;

/** Starts the production Raft replicas, with frequent snapshots, and shows each ledger command to the model. */
final class ObservedReplicas {
    private final Simulator simulator;
    private final int snapshotIntervalEntries;
    private final RunObserver observer;
    private final Map<NodeId, Replica<?>> replicas = new HashMap<>();

    ObservedReplicas(Simulator simulator, int snapshotIntervalEntries, RunObserver observer) {
        this.simulator = simulator;
        this.snapshotIntervalEntries = snapshotIntervalEntries;
        this.observer = observer;
    }

    Replica.Factory createFactory(NodeContext context) {
        boolean isHub = context.id().role() == NodeId.Role.HUB;
        RaftSettings settings =
                (isHub ? RaftSettings.SHARD : RaftSettings.STORE).withSnapshotInterval(snapshotIntervalEntries);
        return new Replica.Factory() {
            @Override
            public <R> Replica<R> startReplica(StateMachine<R> stateMachine) {
                Replica<R> replica = new RaftReplicaFactory(context, settings)
                        .startReplica(
                                isHub
                                        ? observeLedger(context.id().group(), stateMachine)
                                        : new ObservedStore<>(
                                                stateMachine, context.id().group(), observer));
                replicas.put(context.id(), replica);
                return replica;
            }
        };
    }

    /** Returns a running member of the node's group that considers itself the leader, or else {@code node}. */
    NodeId findLeader(NodeId node) {
        return node.getGroupMembers().stream()
                .filter(member -> simulator.getHost(member).isRunning()
                        && replicas.get(member).isLeader())
                .findFirst()
                .orElse(node);
    }

    /** The model runs in an event of its own, so that a violation does not pass for a halt of the node. */
    private <R> StateMachine<R> observeLedger(int shard, StateMachine<R> ledger) {
        return new ObservedLedger<>(
                ledger,
                (step, indexInBatch) ->
                        simulator.schedule(0, () -> observer.recordLedgerStep(shard, step, indexInBatch)));
    }
}
