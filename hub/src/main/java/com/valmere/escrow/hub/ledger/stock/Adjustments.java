package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.Grants;
import com.valmere.escrow.hub.ledger.allocation.Recalls;
import com.valmere.escrow.hub.ledger.allocation.Supply;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.AdjustmentRecord;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ItemPeriods;
import com.valmere.escrow.hub.wire.LedgerImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operators' adjustments, each applied once per item and idempotency key.
 *
 * <p>One that lowers the balance is a <em>removal</em>. It waits until the grant rule would allow it or no live store holds a
 * slice, so that no connected store can sell what it removes. It records a physical loss, so it applies even if that leaves
 * partitioned stores' slices unbacked.
 */
final class Adjustments {
    /** Leaves room for stores' deliveries below {@link Quantities#LIMIT}, at which totals saturate. */
    private static final long MAX_ADJUSTED_TOTAL = Quantities.LIMIT / 2;

    private final Balances balances;
    private final Periods periods;
    private final StockRecords stockRecords;
    private final Decreases decreases;
    private final Grants grants;
    private final BooleanSupplier mayLackCredits;
    private final RecordTable<AdjustmentRecord> decidedAdjustments;
    private final Long2ObjectSortedMap<ArrayDeque<AdjustmentRecord>> waitingRemovals = new Long2ObjectAVLTreeMap<>();
    private long lastStamp;
    private long lastAssignedStamp;

    Adjustments(Balances balances, StockRecords stockRecords, Decreases decreases, BooleanSupplier mayLackCredits) {
        this.decreases = decreases;
        this.balances = balances;
        this.periods = balances.periods();
        this.stockRecords = stockRecords;
        this.grants = balances.refills().grants();
        this.mayLackCredits = mayLackCredits;
        this.decidedAdjustments = new RecordTable<>(balances.records().file, "adjustments", AdjustmentRecord.parser());
        periods.setWaitingKeys(waitingRemovals.keySet());
    }

    LongSet getWaitingKeys() {
        return waitingRemovals.keySet();
    }

    long getLastStamp() {
        return lastStamp;
    }

    /** The result exceeds the stamps of all earlier adjustments and import rows, and of every merged count of the item. */
    long assignStamp(String sku) {
        Item item = balances.catalog().findItem(sku);
        long lastItemStamp = item == null ? 0 : periods.get(item).getLastStamp();
        lastAssignedStamp = Math.max(balances.clock().getWallTimeMs(), Math.max(lastAssignedStamp, lastItemStamp) + 1);
        return lastAssignedStamp;
    }

    /** Makes later counts, rows and adjustments follow a migrated adjustment with {@code stamp}. */
    void addMigratedStamp(long stamp) {
        lastStamp = Math.max(lastStamp, stamp);
        lastAssignedStamp = Math.max(lastAssignedStamp, stamp);
    }

    long assignRowStamp() {
        lastAssignedStamp = Math.max(balances.clock().getWallTimeMs(), lastAssignedStamp);
        return lastAssignedStamp;
    }

    /** @param commandStamp the result of {@link #assignStamp}, which applies unless the adjustment has {@code reverses} or {@code effective_at} */
    CommandResult.Builder adjustItem(Adjustment command, long commandStamp) {
        Item item = balances.catalog().findItem(command.getSku());
        if (item == null) {
            return Results.of(Status.STATUS_NOT_FOUND);
        }
        Adjustment.Builder request =
                command.toBuilder().setSku(balances.catalog().getLabel(item).getSku());
        AdjustmentRecord original = findOriginal(item, command);
        if (original != null && command.getQuantity() == 0) {
            request.setQuantity(-original.getAdjustment().getQuantity());
        }
        Adjustment adjustment = request.build();
        AdjustmentRecord earlier = findRecord(item, adjustment.getIdempotencyKey());
        if (earlier != null) {
            return earlier.getAdjustment().equals(adjustment)
                    ? Results.of(earlier.getStatus()).setIsReplayed(true)
                    : Results.of(Status.STATUS_IDEMPOTENCY_CONFLICT);
        }
        Optional<String> conflict = findConflict(item, adjustment, original, commandStamp);
        if (conflict.isPresent()) {
            return Results.ofConflict(conflict.get());
        }
        long stamp = getStamp(item, adjustment, commandStamp);
        if (computeEffect(item, adjustment, stamp) >= 0) {
            applyAdjustment(item, adjustment, stamp);
            allocateStock(item, adjustment);
        } else {
            queueRemoval(createRecord(item.getKey(), adjustment, Status.STATUS_PENDING)
                    .setStamp(commandStamp)
                    .build());
            advanceRemovals(item);
        }
        balances.watchedKeys().markForReview(item);
        AdjustmentRecord record = findRecord(item, adjustment.getIdempotencyKey());
        return Results.of(record == null ? Status.STATUS_INSUFFICIENT_STOCK : record.getStatus());
    }

    private Optional<String> findConflict(
            Item item, Adjustment adjustment, @Nullable AdjustmentRecord original, long commandStamp) {
        long quantity = adjustment.getQuantity();
        long total = quantity > 0 ? Math.max(item.getBalance(), item.getAdjusted()) : -item.getAdjusted();
        if (Math.abs(quantity) > MAX_ADJUSTED_TOTAL - total) {
            return Optional.of("quantity " + quantity + " would take the item's balance or adjusted total beyond "
                    + MAX_ADJUSTED_TOTAL);
        }
        if (!adjustment.getReverses().isEmpty()) {
            return findReversalConflict(item, adjustment, original);
        }
        long stamp = adjustment.getEffectiveAtMs();
        if (stamp != 0 && Long.compareUnsigned(stamp, commandStamp) > 0) {
            return Optional.of("effective_at is in the future");
        }
        if (stamp != 0 && periods.hasTooManyDifferencesSince(item, stamp)) {
            return Optional.of("effective_at precedes more than " + Periods.MAX_READ_DIFFERENCE_COUNT
                    + " counts of the item with a difference");
        }
        return stamp != 0 && stamp <= periods.get(item).getLastUnrecordedStamp()
                ? Optional.of("effective_at precedes the item's last import row, or its last "
                        + Periods.MAX_PERIOD_COUNT + " adjustments")
                : Optional.empty();
    }

    private Optional<String> findReversalConflict(Item item, Adjustment reversal, @Nullable AdjustmentRecord original) {
        String prefix = "reverses '" + reversal.getReverses() + "' ";
        if (original == null || original.getStatus() != Status.STATUS_CREATED) {
            return Optional.of(prefix + "names no applied adjustment of this item");
        }
        if (original.getStamp() == 0) {
            return Optional.of(prefix + "names an adjustment from before the upgrade to 0.4.0, whose order among the"
                    + " counts is unknown; check the item's stock, and post an adjustment without reverses");
        }
        if (!original.getReversedBy().isEmpty()
                || streamWaiting(item)
                        .anyMatch(
                                removal -> removal.getAdjustment().getReverses().equals(reversal.getReverses()))) {
            return Optional.of(prefix + "names an adjustment that is already reversed");
        }
        if (reversal.getEffectiveAtMs() != 0 && reversal.getEffectiveAtMs() != original.getStamp()) {
            return Optional.of(prefix + "names an adjustment with another effective_at");
        }
        long expectedQuantity = -original.getAdjustment().getQuantity();
        return reversal.getQuantity() == expectedQuantity
                ? Optional.empty()
                : Optional.of(prefix + "needs quantity " + expectedQuantity + ", not " + reversal.getQuantity());
    }

    private long getStamp(Item item, Adjustment adjustment, long commandStamp) {
        AdjustmentRecord original = findOriginal(item, adjustment);
        if (original != null) {
            return original.getStamp();
        }
        long stamp = adjustment.getEffectiveAtMs() != 0 ? adjustment.getEffectiveAtMs() : commandStamp;
        // Later adjustments can fold the period of a removal that waits.
        return Math.max(stamp, periods.get(item).getLastUnrecordedStamp() + 1);
    }

    private ItemPeriods.Builder addToPeriods(Item item, Adjustment adjustment, long stamp) {
        return periods.withAdjustment(
                item, stamp, adjustment.getQuantity(), adjustment.getReverses().isEmpty());
    }

    /** Returns the change of the balance. Later counts and open finds can make it differ from the quantity. */
    private long computeEffect(Item item, Adjustment adjustment, long stamp) {
        ItemSums sums = item.getSums();
        long oldUnlocated = sums.get(Field.PERIOD_UNLOCATED);
        long unlocated = Periods.computeTotals(
                        item, addToPeriods(item, adjustment, stamp).getPeriodsList())
                .unlocated();
        long reserved = balances.reserve()
                .computeAdjustmentEffect(item, stamp, adjustment.getQuantity(), unlocated - oldUnlocated);
        sums.set(Field.PERIOD_UNLOCATED, unlocated);
        long oldReserved = sums.get(Field.RESERVED);
        sums.add(Field.RESERVED, reserved);
        long balance = sums.computeBalance();
        sums.set(Field.RESERVED, oldReserved);
        sums.set(Field.PERIOD_UNLOCATED, oldUnlocated);
        return balance - item.getBalance();
    }

    private void applyAdjustment(Item item, Adjustment adjustment, long stamp) {
        Balances.checkConservation(item);
        long oldUnlocated = item.getUnlocated();
        long oldBalance = item.getBalance();
        long oldRevealed = decreases.sumRevealedOverruns(item);
        boolean precedesCounts = stamp <= periods.get(item).getLastStamp();
        boolean isReversal = !adjustment.getReverses().isEmpty();
        balances.reserve()
                .addAdjustment(
                        item, addToPeriods(item, adjustment, stamp), stamp, adjustment.getQuantity(), isReversal);
        if (isReversal) {
            balances.recentMerges().updateReleasedUnits(item);
        } else {
            balances.recentMerges().addUndoable(item, 0, stamp - 1, adjustment.getQuantity());
        }
        lastStamp = Math.max(lastStamp, stamp);
        balances.foundLimits().publishAfter(item, () -> {
            item.addAdjusted(adjustment.getQuantity());
            item.setFlag(Escrow.Flag.ADJUSTED, periods.hasAdjustment(item));
        });
        balances.records()
                .addFeedEntry(FeedEntry.newBuilder()
                        .setAdjustment(adjustment.toBuilder().setEffectiveAtMs(stamp)));
        balances.updateStocking(item);
        balances.updateBalance(
                item,
                0,
                precedesCounts ? Balances.COUNT_REASON : Balances.CANCELLED_FIND_REASON,
                0,
                Peaks.Source.ofAdjustment(adjustment, stamp));
        stockRecords.listNegativeRecordsIfLocated(item, oldUnlocated);
        stockRecords.announceAdjustment(item, stamp);
        if (isReversal) {
            item.getSums().addUndone(oldBalance - item.getBalance());
        }
        // A reversal can also take back units that a count had released, which no recall has awaited.
        if (item.getBalance() < 0
                ? isReversal || item.getBalance() < oldBalance
                : item.getBalance() < Math.min(oldBalance, item.getTotalExclusive())) {
            stockRecords
                    .findLowestRecord(item)
                    .ifPresent(
                            seller -> decreases.addUndo(item, seller, oldBalance - item.getBalance(), 0, oldRevealed));
        }
        AdjustmentRecord original = findOriginal(item, adjustment);
        if (original != null) {
            putRecord(original.toBuilder().setReversedBy(adjustment.getIdempotencyKey()));
        }
        putRecord(createRecord(item.getKey(), adjustment, Status.STATUS_CREATED).setStamp(stamp));
    }

    private void allocateStock(Item item, Adjustment adjustment) {
        if (waitingRemovals.containsKey(item.getKey()) || adjustment.getQuantity() < 0) {
            return;
        }
        if (adjustment.getIsEvenAllocation()) {
            balances.refills().allocateEvenly(item, adjustment.getQuantity());
        } else {
            balances.refills().allocateByPolicy(item);
        }
    }

    /** Applies or refuses the item's removals that no longer wait, and recalls for the first one that does. */
    void advanceRemovals(Item item) {
        ArrayDeque<AdjustmentRecord> removals = waitingRemovals.get(item.getKey());
        if (removals == null) {
            return;
        }
        for (; !removals.isEmpty(); removals.removeFirst()) {
            if (!tryRemoval(item, removals.getFirst())) {
                return;
            }
        }
        waitingRemovals.remove(item.getKey());
    }

    /** Returns false if the removal must wait. */
    private boolean tryRemoval(Item item, AdjustmentRecord waiting) {
        Adjustment removal = waiting.getAdjustment();
        long stamp = getStamp(item, removal, waiting.getStamp());
        long quantity = -computeEffect(item, removal, stamp);
        // A reversal withdraws units that never existed, even if they have been sold.
        // An earlier supply can turn later handovers into provisional losses.
        boolean mayExceedBalance =
                removal.getReverses().isEmpty() ? removal.getQuantity() > 0 : !mayLackCredits.getAsBoolean();
        if (quantity > Math.max(0, item.getBalance()) && !mayExceedBalance) {
            // A restored ledger lacks the stores' deliveries until they have reported, so its refusal must not be
            // final.
            if (!mayLackCredits.getAsBoolean()) {
                putRecord(createRecord(item.getKey(), removal, Status.STATUS_INSUFFICIENT_STOCK));
            }
        } else if (quantity > 0 && recallForRemoval(item, quantity)) {
            return false;
        } else {
            applyAdjustment(item, removal, stamp);
        }
        return true;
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
        long missingPool = poolShortage - supply.expectedPool();
        List<Session> holders =
                recalls.findDonors(item, missingPool, headroomShortage - supply.expectedRelease(), _ -> true);
        recalls.refillPool(item, holders, missingPool);
        recalls.recallSlices(
                item, holders, headroomShortage - grants.getSupply(item).expectedRelease());
        return (poolShortage > 0 && item.getTotalExclusive() > supply.partitionedExclusive())
                || (headroomShortage > 0 && item.getTotalHeld() > supply.partitionedHeld());
    }

    private void queueRemoval(AdjustmentRecord removal) {
        waitingRemovals
                .computeIfAbsent(removal.getKey(), _ -> new ArrayDeque<>())
                .addLast(removal);
    }

    private Stream<AdjustmentRecord> streamWaiting(Item item) {
        return Stream.ofNullable(waitingRemovals.get(item.getKey())).flatMap(ArrayDeque::stream);
    }

    private @Nullable AdjustmentRecord findOriginal(Item item, Adjustment adjustment) {
        return adjustment.getReverses().isEmpty() ? null : findRecord(item, adjustment.getReverses());
    }

    private @Nullable AdjustmentRecord findRecord(Item item, String idempotencyKey) {
        return streamWaiting(item)
                .filter(removal -> removal.getAdjustment().getIdempotencyKey().equals(idempotencyKey))
                .findAny()
                .orElseGet(() -> decidedAdjustments.find(formatKey(item.getKey(), idempotencyKey)));
    }

    private void putRecord(AdjustmentRecord.Builder record) {
        decidedAdjustments.put(formatKey(record.getKey(), record.getAdjustment().getIdempotencyKey()), record.build());
    }

    private static String formatKey(long key, String idempotencyKey) {
        return key + "/" + idempotencyKey;
    }

    private static AdjustmentRecord.Builder createRecord(long key, Adjustment adjustment, Status status) {
        return AdjustmentRecord.newBuilder()
                .setKey(key)
                .setAdjustment(adjustment)
                .setStatus(status);
    }

    void saveTo(LedgerImage.Builder image) {
        image.getStockBuilder().setLastAdjustmentStamp(lastStamp).setLastAssignedStamp(lastAssignedStamp);
        waitingRemovals.values().forEach(image::addAllAdjustments);
    }

    void restoreFrom(LedgerImage image) {
        lastStamp = image.getStock().getLastAdjustmentStamp();
        lastAssignedStamp = image.getStock().getLastAssignedStamp();
        for (AdjustmentRecord record : image.getAdjustmentsList()) {
            if (record.getStatus() == Status.STATUS_PENDING) {
                queueRemoval(record);
            } else {
                putRecord(record.toBuilder());
            }
        }
    }

    /** Stamps the waiting removals of a snapshot of format version 3. */
    void convertVersion3() {
        List<AdjustmentRecord> removals =
                waitingRemovals.values().stream().flatMap(ArrayDeque::stream).toList();
        waitingRemovals.clear();
        removals.forEach(removal -> queueRemoval(removal.toBuilder()
                .setStamp(assignStamp(removal.getAdjustment().getSku()))
                .build()));
    }

    /** Returns whether a count's decrease or a find's cancellation waits, as only in a snapshot of format version 3. */
    boolean hasWaitingStoreRemoval() {
        return waitingRemovals.values().stream()
                .flatMap(ArrayDeque::stream)
                .anyMatch(removal -> removal.getAdjustment().getStore() != 0);
    }
}
