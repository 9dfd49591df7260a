package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.Grants;
import com.valmere.escrow.hub.ledger.allocation.Recalls;
import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.Supply;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.AdjustmentRecord;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.LedgerImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The corrections to an item's balance, which the feed records: an operator's, each applied once per item and
 * idempotency key, and those that follow from a store's count or find.
 *
 * <p>A removal waits until the grant rule would allow it or no live store holds a slice, so that no connected store can
 * sell what it removes. It records a physical loss, so it applies even if that leaves partitioned stores' slices
 * unbacked. The cancellation of a find is only an inference, so it is reduced to what the grant rule allows.
 */
public final class Adjustments {
    private static final String COUNT_REASON = "count";
    private static final String CANCELLED_FIND_REASON = "found_cancelled";

    private final Catalog catalog;
    private final Refills refills;
    private final StockRecords stockRecords;
    private final FoundLimitPublisher foundLimits;
    private final Grants grants;
    private final WatchedKeys watchedKeys;
    private final Records records;
    private final LedgerClock clock;
    private final RecordTable<AdjustmentRecord> decidedAdjustments;
    private final Long2ObjectSortedMap<ArrayDeque<Adjustment>> waitingRemovals = new Long2ObjectAVLTreeMap<>();

    public Adjustments(
            Catalog catalog,
            Refills refills,
            StockRecords stockRecords,
            FoundLimitPublisher foundLimits,
            WatchedKeys watchedKeys,
            Records records,
            LedgerClock clock) {
        this.catalog = catalog;
        this.refills = refills;
        this.stockRecords = stockRecords;
        this.foundLimits = foundLimits;
        this.grants = refills.grants();
        this.watchedKeys = watchedKeys;
        this.records = records;
        this.clock = clock;
        this.decidedAdjustments = new RecordTable<>(records.file, "adjustments", AdjustmentRecord.parser());
    }

    /** Returns the keys that a removal waits for. They get no grants meanwhile. */
    public LongSet getWaitingKeys() {
        return waitingRemovals.keySet();
    }

    public CommandResult.Builder adjustItem(Adjustment command) {
        Item item = catalog.findItem(command.getSku());
        if (item == null) {
            return Results.of(Status.STATUS_NOT_FOUND);
        }
        Adjustment adjustment =
                command.toBuilder().setSku(catalog.getLabel(item).getSku()).build();
        AdjustmentRecord earlier = findRecord(item.getKey(), adjustment);
        if (earlier != null) {
            return earlier.getAdjustment().equals(adjustment)
                    ? Results.of(earlier.getStatus()).setIsReplayed(true)
                    : Results.of(Status.STATUS_IDEMPOTENCY_CONFLICT);
        }
        if (adjustment.getQuantity() >= 0) {
            addStock(item, adjustment);
        } else {
            setStatus(item.getKey(), adjustment, Status.STATUS_PENDING);
            advanceRemovals(item);
        }
        watchedKeys.markForReview(item);
        return Results.of(
                Objects.requireNonNull(findRecord(item.getKey(), adjustment)).getStatus());
    }

    /** Changes the balance for a store's count. A decrease waits like any removal, and removes at most what is on hand. */
    void applyCount(Item item, Session session, long quantity) {
        if (quantity > 0) {
            applyAdjustment(item, createStoreAdjustment(item, session, COUNT_REASON, quantity));
        } else if (quantity < 0) {
            queueRemoval(item, createStoreAdjustment(item, session, COUNT_REASON, quantity));
        }
    }

    /** Removes found units from the balance, to the extent that the ledger already included them. */
    void cancelFind(Item item, Session session, long quantity) {
        queueRemoval(item, createStoreAdjustment(item, session, CANCELLED_FIND_REASON, -quantity));
    }

    /** A count states the store's stock, so it replaces the cancellations that still wait. */
    void dropFindCancellations(Item item, Session session) {
        ArrayDeque<Adjustment> removals = waitingRemovals.get(item.getKey());
        if (removals != null) {
            removals.removeIf(removal -> isFindCancellation(removal) && removal.getStore() == session.getStore());
        }
    }

    /** Returns the item's unlocated stock, less the decreases that counts have yet to remove from the balance. */
    long getSettledUnlocated(Item item) {
        long unlocated = item.getUnlocated();
        ArrayDeque<Adjustment> removals = waitingRemovals.get(item.getKey());
        if (removals != null) {
            for (Adjustment removal : removals) {
                if (removal.getStore() != 0 && !isFindCancellation(removal)) {
                    unlocated = Quantities.add(unlocated, removal.getQuantity());
                }
            }
        }
        return unlocated;
    }

    /** Applies or refuses the key's removals that no longer wait, and recalls for the first one that does. */
    public void advanceRemovals(Escrow escrow) {
        ArrayDeque<Adjustment> removals = waitingRemovals.get(escrow.getKey());
        if (removals == null || !(escrow instanceof Item item)) {
            return;
        }
        for (; !removals.isEmpty(); removals.removeFirst()) {
            if (!tryRemoval(item, removals.getFirst())) {
                return;
            }
        }
        waitingRemovals.remove(escrow.getKey());
    }

    /** Returns false if the removal must wait. */
    private boolean tryRemoval(Item item, Adjustment removal) {
        if (removal.getStore() == 0 && -removal.getQuantity() > item.getBalance()) {
            setStatus(item.getKey(), removal, Status.STATUS_INSUFFICIENT_STOCK);
            return true;
        }
        if (isFindCancellation(removal)) {
            return tryFindCancellation(item, removal);
        }
        long quantity = Math.clamp(item.getBalance(), 0, -removal.getQuantity());
        if (quantity == 0) {
            return true;
        }
        if (recallForRemoval(item, quantity)) {
            return false;
        }
        applyAdjustment(item, removal.toBuilder().setQuantity(-quantity).build());
        return true;
    }

    private boolean tryFindCancellation(Item item, Adjustment removal) {
        Session session = grants.sessions().get(removal.getStore());
        long accounted = Math.max(0, item.getStock(session)) + Math.max(0, getSettledUnlocated(item));
        long requested = Math.clamp(Math.min(accounted, item.getBalance()), 0, -removal.getQuantity());
        if (requested > 0 && recallForRemoval(item, requested)) {
            return false;
        }
        long quantity = limitToGrantRule(item, requested);
        if (quantity > 0) {
            applyAdjustment(item, removal.toBuilder().setQuantity(-quantity).build());
            stockRecords.correctRecord(item, session, -quantity);
        }
        stockRecords.addKeptFind(item, session, -removal.getQuantity() - quantity);
        return true;
    }

    private long limitToGrantRule(Item item, long quantity) {
        return Math.clamp(Math.min(item.getPool(), grants.getHeadroom(item)), 0, quantity);
    }

    /** Recalls what live stores must give up before the balance can fall by {@code quantity}. Returns false if nothing. */
    private boolean recallForRemoval(Item item, long quantity) {
        long poolShortage = quantity - item.getPool();
        long headroomShortage = item.mayHaveStandby() ? quantity - grants.getHeadroom(item) : 0;
        if (poolShortage <= 0 && headroomShortage <= 0) {
            return false;
        }
        Supply supply = grants.getSupply(item);
        Recalls recalls = grants.recalls();
        List<Session> holders = supply.liveHolders();
        recalls.refillPool(item, holders, poolShortage - supply.expectedPool());
        recalls.recallSlices(item, holders, headroomShortage - recalls.getExpectedRelease(item, holders));
        return (poolShortage > 0 && item.getTotalExclusive() > supply.partitionedExclusive())
                || (headroomShortage > 0 && item.getTotalHeld() > supply.partitionedHeld());
    }

    private void queueRemoval(Item item, Adjustment removal) {
        setStatus(item.getKey(), removal, Status.STATUS_PENDING);
        watchedKeys.markForReview(item);
    }

    private Adjustment createStoreAdjustment(Item item, Session session, String reason, long quantity) {
        return Adjustment.newBuilder()
                .setSku(catalog.getLabel(item).getSku())
                .setStore(session.getStore())
                .setReason(reason)
                .setQuantity(quantity)
                .build();
    }

    private static boolean isFindCancellation(Adjustment adjustment) {
        return adjustment.getStore() != 0 && adjustment.getReason().equals(CANCELLED_FIND_REASON);
    }

    private void addStock(Item item, Adjustment adjustment) {
        applyAdjustment(item, adjustment);
        if (waitingRemovals.containsKey(item.getKey())) {
            return;
        }
        if (adjustment.getIsEvenAllocation()) {
            refills.allocateEvenly(item, adjustment.getQuantity());
        } else {
            refills.allocateByPolicy(item);
        }
    }

    private void applyAdjustment(Item item, Adjustment adjustment) {
        item.addBalance(adjustment.getQuantity(), clock.getElapsedMs());
        foundLimits.publishAfter(item, () -> item.addAdjusted(adjustment.getQuantity()));
        records.addFeedEntry(FeedEntry.newBuilder().setAdjustment(adjustment));
        if (adjustment.getStore() == 0) {
            setStatus(item.getKey(), adjustment, Status.STATUS_CREATED);
        }
    }

    private @Nullable AdjustmentRecord findRecord(long key, Adjustment adjustment) {
        return waitingRemovals.getOrDefault(key, new ArrayDeque<>()).stream()
                .filter(removal -> removal.getIdempotencyKey().equals(adjustment.getIdempotencyKey()))
                .map(removal -> createRecord(key, removal, Status.STATUS_PENDING))
                .findAny()
                .orElseGet(() -> decidedAdjustments.find(getRecordKey(key, adjustment)));
    }

    private void setStatus(long key, Adjustment adjustment, Status status) {
        putRecord(createRecord(key, adjustment, status));
    }

    private void putRecord(AdjustmentRecord record) {
        if (record.getStatus() == Status.STATUS_PENDING) {
            waitingRemovals
                    .computeIfAbsent(record.getKey(), _ -> new ArrayDeque<>())
                    .addLast(record.getAdjustment());
        } else {
            decidedAdjustments.put(getRecordKey(record.getKey(), record.getAdjustment()), record);
        }
    }

    private static String getRecordKey(long key, Adjustment adjustment) {
        return key + "/" + adjustment.getIdempotencyKey();
    }

    private static AdjustmentRecord createRecord(long key, Adjustment adjustment, Status status) {
        return AdjustmentRecord.newBuilder()
                .setKey(key)
                .setAdjustment(adjustment)
                .setStatus(status)
                .build();
    }

    public void saveTo(LedgerImage.Builder image) {
        waitingRemovals.forEach((key, removals) ->
                removals.forEach(removal -> image.addAdjustments(createRecord(key, removal, Status.STATUS_PENDING))));
    }

    public void restoreFrom(LedgerImage image) {
        image.getAdjustmentsList().forEach(this::putRecord);
    }
}
