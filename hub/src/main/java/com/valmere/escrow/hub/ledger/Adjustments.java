package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.records.RecordTable;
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
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The hub's corrections to an item's stock, each applied once per item and idempotency key.
 *
 * <p>A removal waits until the pool covers it or no live store holds a slice, so that no connected store can sell what
 * it removes. It states a fact, so it applies even if that leaves partitioned stores' slices unbacked.
 */
final class Adjustments {
    private final Catalog catalog;
    private final Grants grants;
    private final WatchedKeys watchedKeys;
    private final Records records;
    private final LedgerClock clock;
    private final RecordTable<AdjustmentRecord> decidedAdjustments;
    private final Long2ObjectSortedMap<ArrayDeque<Adjustment>> waitingRemovals = new Long2ObjectAVLTreeMap<>();

    Adjustments(Catalog catalog, Grants grants, WatchedKeys watchedKeys, Records records, LedgerClock clock) {
        this.catalog = catalog;
        this.grants = grants;
        this.watchedKeys = watchedKeys;
        this.records = records;
        this.clock = clock;
        this.decidedAdjustments = new RecordTable<>(records.file, "adjustments", AdjustmentRecord.parser());
    }

    /** Returns the keys that a removal waits for. They get no grants meanwhile. */
    LongSet getWaitingKeys() {
        return waitingRemovals.keySet();
    }

    CommandResult.Builder adjustItem(Adjustment command) {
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

    /** Applies or refuses the key's removals that no longer wait, and recalls for the first one that does. */
    void advanceRemovals(Escrow escrow) {
        ArrayDeque<Adjustment> removals = waitingRemovals.get(escrow.getKey());
        if (removals == null || !(escrow instanceof Item item)) {
            return;
        }
        for (; !removals.isEmpty(); removals.removeFirst()) {
            Adjustment removal = removals.getFirst();
            long shortage = -removal.getQuantity() - item.getPool();
            Supply supply = grants.getSupply(item);
            if (-removal.getQuantity() > item.getBalance()) {
                setStatus(item.getKey(), removal, Status.STATUS_INSUFFICIENT_STOCK);
            } else if (shortage <= 0 || supply.liveHolders().isEmpty()) {
                applyAdjustment(item, removal);
            } else {
                grants.recallQuantity(item, supply.liveHolders(), shortage - supply.expectedRelease());
                return;
            }
        }
        waitingRemovals.remove(escrow.getKey());
    }

    private void addStock(Item item, Adjustment adjustment) {
        applyAdjustment(item, adjustment);
        if (waitingRemovals.containsKey(item.getKey())) {
            return;
        }
        if (adjustment.getIsEvenAllocation()) {
            grants.allocateEvenly(item, adjustment.getQuantity());
        } else {
            grants.allocateByPolicy(item);
        }
    }

    private void applyAdjustment(Item item, Adjustment adjustment) {
        item.addBalance(adjustment.getQuantity(), clock.getElapsedMs());
        item.addAdjusted(adjustment.getQuantity());
        records.addFeedEntry(FeedEntry.newBuilder().setAdjustment(adjustment));
        setStatus(item.getKey(), adjustment, Status.STATUS_CREATED);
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

    void saveTo(LedgerImage.Builder image) {
        waitingRemovals.forEach((key, removals) ->
                removals.forEach(removal -> image.addAdjustments(createRecord(key, removal, Status.STATUS_PENDING))));
    }

    void restoreFrom(LedgerImage image) {
        image.getAdjustmentsList().forEach(this::putRecord);
    }
}
