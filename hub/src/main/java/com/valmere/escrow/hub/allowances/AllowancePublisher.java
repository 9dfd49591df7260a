package com.valmere.escrow.hub.allowances;

import com.valmere.escrow.allowances.AllowanceReplica;
import com.valmere.escrow.allowances.Page;
import com.valmere.escrow.allowances.SegmentEncoder;
import com.valmere.escrow.allowances.Subscription;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.ledger.accounts.AllowanceListener;
import com.valmere.escrow.hub.ledger.accounts.AllowanceView;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns this replica's allowance changes into segments, and mirrors the other shards' tables for the
 * stores that use this node as their gateway. Confined to the ledger's event loop; the table has another.
 *
 * <p>Segments are labelled with Raft indexes, which all replicas of a shard share, so a store may switch hubs freely.
 */
public final class AllowancePublisher implements AllowanceListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(AllowancePublisher.class);
    private static final long CHECK_INTERVAL_MS = 200;
    private static final long PUBLISH_INTERVAL_MS = 1_000;

    /** A rebuild makes stores fetch the whole shard again, so the other hubs first get this long to fill a gap. */
    private static final long REBUILD_DELAY_MS = 2 * Subscription.RETRY_INTERVAL_MS;

    /** More changes than this in one interval, over all shards, are four times the peak rate. */
    private static final int STORM_CHANGE_COUNT = 200_000;

    /** A storm changes each account several times. Waiting sends it once, and leaves the links to the backlogs. */
    private static final long STORM_DELAY_MS = 30_000;

    /** Bounds the memory of the changes while the disk hangs. Half this number ends the delay during a storm. */
    private static final int MAX_CHANGE_COUNT = 8_000_000;

    private final NodeContext context;
    private final EventLoop tableLoop;
    private final Ledger ledger;
    private final AllowanceReplica allowances;

    /** Every change after {@link #changesFromIndex}, in order. A hash table would cost each merged key a cache miss. */
    private LongArrayList changedKeys = new LongArrayList();

    private LongArrayList changedAllowances = new LongArrayList();

    private long changesFromIndex;
    private long lastChangeIndex;
    private long nextPublishTimeMs;
    private long rebuildTimeMs;
    private boolean hasImportedAccounts;
    private boolean isPublishing;

    private AllowancePublisher(NodeContext context, NodeContext tableContext, Ledger ledger) {
        this.context = context;
        this.ledger = ledger;
        this.tableLoop = tableContext.loop();
        this.allowances = new AllowanceReplica(tableContext);
        this.changesFromIndex = ledger.getAppliedIndex();
    }

    /** Call it before the replica starts, so that the changes that it replays are seen. */
    public static AllowancePublisher start(NodeContext context, NodeContext tableContext, Ledger ledger) {
        AllowancePublisher publisher = new AllowancePublisher(context, tableContext, ledger);
        ledger.setAllowanceListener(publisher);
        tableContext
                .loop()
                .execute(() -> IntStream.rangeClosed(1, context.shardCount()).forEach(publisher::subscribeToShard));
        context.loop().scheduleRepeatedly(CHECK_INTERVAL_MS, publisher::publishIfDue);
        return publisher;
    }

    /** Returns the ledger index of the last allowance change. Every connected store's allowance table reaches it. */
    public long getLastChangeIndex() {
        return lastChangeIndex;
    }

    @Override
    public void onAllowanceChanged(long ledgerIndex, long accountKey, long allowance) {
        if (ledgerIndex <= allowances.getLedgerIndex(context.id().group()) || changedKeys.size() >= MAX_CHANGE_COUNT) {
            // In the first case the replica replays its log. Publishing that again would send it to every store.
            discardChanges(ledgerIndex);
        } else {
            changedKeys.add(accountKey);
            changedAllowances.add(allowance);
        }
        lastChangeIndex = ledgerIndex;
    }

    @Override
    public void onAccountsImported() {
        hasImportedAccounts = true;
    }

    @Override
    public void onAllowancesReplaced() {
        discardChanges(ledger.getAppliedIndex());
        lastChangeIndex = changesFromIndex;
        rebuildTimeMs = context.loop().getMonotonicTimeMs() + REBUILD_DELAY_MS;
    }

    private void discardChanges(long throughIndex) {
        changedKeys = new LongArrayList();
        changedAllowances = new LongArrayList();
        changesFromIndex = throughIndex;
        hasImportedAccounts = false;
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
        long tableIncarnation = allowances.getIncarnation(context.id().group());
        long publishedIndex = tableIncarnation == ledger.getIncarnation()
                ? allowances.getLedgerIndex(context.id().group())
                : 0;
        long nowMs = context.loop().getMonotonicTimeMs();
        if (isPublishing
                || tableIncarnation > ledger.getIncarnation()
                || nowMs < nextPublishTimeMs + (isStormMerging() ? STORM_DELAY_MS : 0)
                || ledger.getAppliedIndex() <= publishedIndex) {
            return;
        }
        if (publishedIndex >= changesFromIndex) {
            publishSegment(encodeChanges());
        } else if (nowMs >= rebuildTimeMs) {
            publishSegment(encodeAllAllowances());
        }
    }

    private boolean isStormMerging() {
        return !hasImportedAccounts
                && changedKeys.size() > STORM_CHANGE_COUNT / context.shardCount()
                && changedKeys.size() < MAX_CHANGE_COUNT / 2;
    }

    private CompletableFuture<List<Page>> encodeChanges() {
        long fromIndex = changesFromIndex;
        long toIndex = ledger.getAppliedIndex();
        LongArrayList keys = changedKeys;
        LongArrayList allowances = changedAllowances;
        return context.loop()
                .runInBackground(() -> SegmentEncoder.encode(
                        context.shardCount(), fromIndex, toIndex, keys.toLongArray(), allowances.toLongArray()));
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
                            context.shardCount(),
                            0,
                            view.getLedgerIndex(),
                            accountKeys.toLongArray(),
                            allowances.toLongArray());
                })
                .whenComplete((_, _) -> view.close());
    }

    /** If the segment is lost, the allowance table falls behind {@link #changesFromIndex}, like after any other gap. */
    private void publishSegment(CompletableFuture<List<Page>> segment) {
        discardChanges(ledger.getAppliedIndex());
        nextPublishTimeMs = context.loop().getMonotonicTimeMs() + PUBLISH_INTERVAL_MS;
        isPublishing = true;
        long incarnation = ledger.getIncarnation();
        segment.thenCompose(pages -> Futures.callOnLoop(
                        tableLoop,
                        context.loop(),
                        () -> allowances.append(context.id().group(), incarnation, pages)))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOGGER.error("cannot publish allowances", failure);
                    }
                    isPublishing = false;
                    rebuildTimeMs = context.loop().getMonotonicTimeMs() + REBUILD_DELAY_MS;
                });
    }
}
