package com.valmere.escrow.hub.allowances;

import com.valmere.escrow.allowances.AllowanceReplica;
import com.valmere.escrow.allowances.Page;
import com.valmere.escrow.allowances.SegmentEncoder;
import com.valmere.escrow.allowances.Subscription;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.ledger.accounts.AllowanceListener;
import com.valmere.escrow.hub.ledger.accounts.AllowanceView;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns this replica's allowance changes into segments, and mirrors the other shards' tables for the
 * stores that use this node as their gateway. Confined to the event loop.
 *
 * <p>Segments are labelled with Raft indexes, which all replicas of a shard share, so a store may switch hubs freely.
 */
public final class AllowancePublisher implements AllowanceListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(AllowancePublisher.class);
    private static final long CHECK_INTERVAL_MS = 200;
    private static final long PUBLISH_INTERVAL_MS = 1_000;

    /** A rebuild makes stores fetch the whole shard again, so the other hubs first get this long to fill a gap. */
    private static final long REBUILD_DELAY_MS = 2 * Subscription.RETRY_INTERVAL_MS;

    private final NodeContext context;
    private final Ledger ledger;
    private final AllowanceReplica allowances;

    /** Every change after {@link #changesFromIndex}. */
    private Long2LongOpenHashMap changes = new Long2LongOpenHashMap();

    private long changesFromIndex;
    private long lastChangeIndex;
    private long nextPublishTimeMs;
    private long rebuildTimeMs;
    private boolean isPublishing;

    private AllowancePublisher(NodeContext context, Ledger ledger) {
        this.context = context;
        this.ledger = ledger;
        this.allowances = new AllowanceReplica(context);
        this.changesFromIndex = ledger.getAppliedIndex();
    }

    /** Call it before the replica starts, so that the changes that it replays are seen. */
    public static AllowancePublisher start(NodeContext context, Ledger ledger) {
        AllowancePublisher publisher = new AllowancePublisher(context, ledger);
        ledger.setAllowanceListener(publisher);
        IntStream.rangeClosed(1, context.shardCount()).forEach(publisher::subscribeToShard);
        context.loop().scheduleRepeatedly(CHECK_INTERVAL_MS, publisher::publishIfDue);
        return publisher;
    }

    /** Returns the ledger index of the last allowance change. Every connected store's allowance table reaches it. */
    public long getLastChangeIndex() {
        return lastChangeIndex;
    }

    @Override
    public void onAllowanceChanged(long ledgerIndex, long accountKey, long allowance) {
        if (ledgerIndex > allowances.getLedgerIndex(context.id().group())) {
            changes.put(accountKey, allowance);
        } else {
            // The replica replays its log. Publishing that again would send it to every store.
            changes.clear();
            changesFromIndex = ledgerIndex;
        }
        lastChangeIndex = ledgerIndex;
    }

    @Override
    public void onAllowancesReplaced() {
        changes = new Long2LongOpenHashMap();
        changesFromIndex = ledger.getAppliedIndex();
        lastChangeIndex = changesFromIndex;
        rebuildTimeMs = context.loop().getMonotonicTimeMs() + REBUILD_DELAY_MS;
    }

    private void subscribeToShard(int shard) {
        NodeId local = NodeId.ofHub(context.id().replica(), shard);
        List<NodeId> remotes = local.getGroupMembers().stream()
                .filter(member -> !member.equals(local))
                .toList();
        Subscription.Sources sources = new Subscription.Sources(local.equals(context.id()) ? null : local, remotes);
        allowances.subscribe(shard, shard, () -> sources);
    }

    private void publishIfDue() {
        long publishedIndex = allowances.getLedgerIndex(context.id().group());
        long nowMs = context.loop().getMonotonicTimeMs();
        if (isPublishing || nowMs < nextPublishTimeMs || ledger.getAppliedIndex() <= publishedIndex) {
            return;
        }
        if (publishedIndex >= changesFromIndex) {
            publishSegment(encodeChanges());
        } else if (nowMs >= rebuildTimeMs) {
            publishSegment(encodeAllAllowances());
        }
    }

    private CompletableFuture<List<Page>> encodeChanges() {
        long fromIndex = changesFromIndex;
        long toIndex = ledger.getAppliedIndex();
        Long2LongOpenHashMap batch = changes;
        return context.loop()
                .runInBackground(() -> SegmentEncoder.encode(
                        fromIndex,
                        toIndex,
                        batch.keySet().toLongArray(),
                        batch.values().toLongArray()));
    }

    private CompletableFuture<List<Page>> encodeAllAllowances() {
        AllowanceView view = ledger.captureAllowances();
        return context.loop()
                .runInBackground(() -> {
                    LongArrayList accountKeys = new LongArrayList();
                    LongArrayList allowances = new LongArrayList();
                    view.forEach((accountKey, allowance) -> {
                        accountKeys.add(accountKey);
                        allowances.add(allowance);
                    });
                    return SegmentEncoder.encode(
                            0, view.getLedgerIndex(), accountKeys.toLongArray(), allowances.toLongArray());
                })
                .whenComplete((_, _) -> view.close());
    }

    /** If the segment is lost, the allowance table falls behind {@link #changesFromIndex}, like after any other gap. */
    private void publishSegment(CompletableFuture<List<Page>> segment) {
        changes = new Long2LongOpenHashMap();
        changesFromIndex = ledger.getAppliedIndex();
        nextPublishTimeMs = context.loop().getMonotonicTimeMs() + PUBLISH_INTERVAL_MS;
        isPublishing = true;
        segment.thenCompose(pages -> allowances.append(context.id().group(), pages))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOGGER.error("cannot publish allowances", failure);
                    }
                    isPublishing = false;
                    rebuildTimeMs = context.loop().getMonotonicTimeMs() + REBUILD_DELAY_MS;
                });
    }
}
