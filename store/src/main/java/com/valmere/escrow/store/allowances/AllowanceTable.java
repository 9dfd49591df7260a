package com.valmere.escrow.store.allowances;

import com.valmere.escrow.allowances.AllowanceReplica;
import com.valmere.escrow.allowances.Subscription;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.List;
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

    public AllowanceTable(NodeContext context) {
        this.context = context;
        this.allowances = new AllowanceReplica(context);
    }

    public void start(Replica<?> replica, Supplier<NodeId> gateway) {
        List<NodeId> peers = context.id().getGroupMembers().stream()
                .filter(member -> !member.equals(context.id()))
                .toList();
        Subscription subscription = allowances.subscribe(1, context.shardCount(), () -> {
            NodeId leader = replica.getLeader();
            return context.id().equals(leader)
                    ? new Subscription.Sources(gateway.get(), peers)
                    : new Subscription.Sources(leader, List.of());
        });
        // A follower that has not applied a resync yet would give the leader the lost ledger's pages again.
        allowances.setFallbackBarrier(replica::awaitReadBarrier);
        replica.addLeadershipListener(subscription::requestFromPrimary);
    }

    /**
     * Empties the allowance table once for each resync of the store. Its pages are then from a ledger that was lost,
     * and their indexes are ahead of the restored one's. A marker file records that it was done.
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
        return allowances.getAllowance(accountKey);
    }

    /** Returns a Raft index of {@code shard} that every allowance reflects. It drops when files are lost or damaged. */
    public long getLedgerIndex(int shard) {
        return allowances.getLedgerIndex(shard);
    }
}
