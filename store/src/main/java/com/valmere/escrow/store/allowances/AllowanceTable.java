package com.valmere.escrow.store.allowances;

import com.valmere.escrow.allowances.AllowanceReplica;
import com.valmere.escrow.allowances.Subscription;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/**
 * A store node's copy of the roaming allowances, on disk and outside Raft. Confined to the event loop.
 *
 * <p>The leader fetches changes over the store's one link, and the followers fetch them from the leader, so a failover
 * during a cut keeps the allowance table. A leader that hears nothing from its gateway asks its followers.
 */
public final class AllowanceTable {
    private final NodeContext context;
    private final AllowanceReplica allowances;
    private final IntToLongFunction incarnationOfShard;

    /** @param incarnationOfShard returns the incarnation that the store has adopted; pages of another one grant nothing */
    public AllowanceTable(NodeContext context, IntToLongFunction incarnationOfShard) {
        this.context = context;
        this.incarnationOfShard = incarnationOfShard;
        this.allowances = new AllowanceReplica(context);
    }

    /** @param isConnected a connected store must have a block or a new balance as soon as its link allows, so it is not paced */
    public void start(Replica<?> replica, Supplier<NodeId> gateway, BooleanSupplier isConnected) {
        List<NodeId> peers = context.id().getGroupMembers().stream()
                .filter(member -> !member.equals(context.id()))
                .toList();
        Subscription subscription = allowances.subscribe(1, context.shardCount(), () -> {
            NodeId leader = replica.getLeader();
            return context.id().equals(leader)
                    ? new Subscription.Sources(gateway.get(), peers, !isConnected.getAsBoolean())
                    : new Subscription.Sources(leader, List.of());
        });
        // A follower that has not applied a restart point yet would give the leader the discarded pages again.
        allowances.setFallbackBarrier(replica::awaitReadBarrier);
        replica.addLeadershipListener(subscription::requestFromPrimary);
    }

    /**
     * Empties the allowance table once for each salvage of the running store, which forgets the spending that the table
     * may not reflect. A marker file records that it was done.
     */
    public void discardIfOlderThan(RestartPoint restartPoint) {
        String markerName = "allowances-epoch-" + restartPoint.getEpoch();
        if (restartPoint.getTarget() == RestartPoint.Target.TARGET_RUNNING_STORE
                && !context.disk().exists(markerName)) {
            allowances
                    .clear()
                    .thenCompose(_ -> context.loop().runInBackground(() -> {
                        context.disk().openFile(markerName).close();
                        return markerName;
                    }));
        }
    }

    /** Returns 0 for an unknown account. Reads the disk, so keep it off the path of an ordinary sale. */
    public long getAllowance(long accountKey) {
        return isCurrent(Keys.getShard(accountKey, context.shardCount())) ? allowances.getAllowance(accountKey) : 0;
    }

    /** Returns a Raft index of {@code shard} that every allowance reflects. It drops when files are lost or damaged. */
    public long getLedgerIndex(int shard) {
        return isCurrent(shard) ? allowances.getLedgerIndex(shard) : 0;
    }

    private boolean isCurrent(int shard) {
        return allowances.getIncarnation(shard) == incarnationOfShard.applyAsLong(shard);
    }
}
