package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.audit.HistorySums;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.SumPage;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockChanges;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/** Turns operations of a store's history into a report to one shard. Not thread-safe. */
final class HistoryReport {
    private final Report.Builder report;
    private final boolean isHomeShard;
    private final boolean hasStockRecords;
    private final long lastVersion1Position;
    private final long lastVersion1TimeMs;
    private final LongPredicate isOwnKey;
    private final KeySumsBuilder keySums = new KeySumsBuilder();
    private final HistorySums addedSums = new HistorySums();
    private final HistorySums removedSums = new HistorySums();
    private final Map<String, LongSet> addedSaleSequencesByTill = new HashMap<>();
    /** The voided units of sales that this report does not add. */
    private final Long2LongOpenHashMap earlierVoidedByKey = new Long2LongOpenHashMap();

    HistoryReport(MergedBranches branches, int shard, int shardCount) {
        int store = branches.getSession().getStore();
        this.hasStockRecords = !branches.getIsVersion1();
        this.lastVersion1Position = branches.getLastVersion1Position();
        this.lastVersion1TimeMs = branches.getLastVersion1TimeMs();
        this.report = Report.newBuilder().setStore(store).setShard(shard);
        this.isHomeShard = Keys.getHomeShard(store, shardCount) == shard;
        this.isOwnKey = key -> Keys.getShard(key, shardCount) == shard;
    }

    /** Adds the operation {@code countChange} times, or removes it if that is negative. */
    void applyEffects(RecordedOperation recorded, int countChange) {
        for (int remainingCount = Math.abs(countChange); remainingCount > 0; remainingCount--) {
            if (countChange > 0) {
                addEffects(recorded);
            } else {
                removeEffects(recorded);
            }
        }
    }

    /** Adds the operation's sums, and the account or card that it created, which a restored ledger lacks. */
    private void addEffects(RecordedOperation recorded) {
        addedSums.addOperation(recorded, isOwnKey);
        addStockChanges(recorded, 1);
        // The net sums have the found units as a credit, and already count them as sold.
        forEachItem(
                recorded.foundLines(),
                1,
                (key, quantity) -> keySums.addFound(createObservation(recorded, key, quantity)));
        forEachItem(recorded.foundLines(), 1, keySums::addUnsold);
        Operation operation = recorded.request().operation();
        if (operation instanceof Operation.Count(List<Line> lines, _, _)) {
            forEachItem(lines, 1, (key, stock) -> keySums.addCount(createObservation(recorded, key, stock)));
        } else if (operation instanceof Operation.Delivery delivery && delivery.reason() != DeliveryReason.TRANSFER) {
            forEachItem(delivery.lines(), 1, (key, _) -> keySums.markDelivered(key));
        } else if (operation instanceof Operation.Sale sale
                && sale.lines().stream().anyMatch(line -> hasStockRecord(line.itemKey()))) {
            Identity identity = recorded.request().identity();
            getAddedSaleSequences(identity.till()).add(identity.sequence());
        } else if (operation instanceof Operation.VoidSale(Identity original)
                && !getAddedSaleSequences(original.till()).remove(original.sequence())) {
            forEachItem(recorded.getLines(), 1, earlierVoidedByKey::addTo);
        } else {
            addIntent(recorded, false);
        }
    }

    private static StockObservation.Builder createObservation(RecordedOperation recorded, long key, long quantity) {
        return StockObservation.newBuilder()
                .setKey(key)
                .setQuantity(quantity)
                .setRecordedAtMs(recorded.recordedAtMs())
                .setIdentityHash(recorded.request().identity().computeHash());
    }

    private LongSet getAddedSaleSequences(String till) {
        return addedSaleSequencesByTill.computeIfAbsent(till, _ -> new LongOpenHashSet());
    }

    void addCount(List<StockObservation> counts, CountReplay replay) {
        counts.stream()
                .filter(count -> hasStockRecord(count.getKey()))
                .forEach(count -> keySums.replaceCounts(count, replay.getCountTotal(count.getKey())));
    }

    /** Undoes the sums of an operation that the shard has merged. */
    private void removeEffects(RecordedOperation recorded) {
        removedSums.addOperation(recorded, isOwnKey);
        addStockChanges(recorded, -1);
    }

    /** Adds {@code recorded} if it is a supplier charge for this shard, which drops those that it already has. */
    void addIfCharge(RecordedOperation recorded) {
        TillRequest request = recorded.request();
        if (isHomeShard && request.operation() instanceof Operation.SupplierCharge charge) {
            SupplierCharge.Builder builder = report.addSupplierChargesBuilder()
                    .setPosition(recorded.position())
                    .setTill(request.identity().till())
                    .setSequence(request.identity().sequence())
                    .setSupplier(charge.supplier())
                    .setAmount(charge.amount())
                    .setHasRequestId(recorded.hasRequestId())
                    .setSalvagedRecordTimeMs(recorded.recordedAtMs());
            Optional.ofNullable(request.reference()).ifPresent(builder::setReference);
            Optional.ofNullable(request.businessDate()).ifPresent(builder::setBusinessDate);
        }
    }

    Report buildReport(long startPosition, long endPosition) {
        earlierVoidedByKey.forEach((key, quantity) -> keySums.addEarlierVoided(key, quantity, 0));
        getNetSums(SumPage.Kind.KIND_SOLD).forEach((key, sold) -> {
            keySums.addSpent(key, Math.max(0, sold));
            addRetainedCredit(key, Math.max(0, -sold));
            keySums.addUnsold(key, Math.max(0, -sold));
        });
        getNetSums(SumPage.Kind.KIND_CHANGE).forEach((key, change) -> {
            addRetainedCredit(key, Math.max(0, change));
            keySums.addSpent(key, Math.max(0, -change));
            keySums.addUnsold(key, Keys.isItem(key) ? Math.max(0, -change) : 0);
        });
        return report.setStartPosition(startPosition)
                .setEndPosition(endPosition)
                .setSums(keySums.build())
                .build();
    }

    /** A credit stays in the store's slice until the rebuild drops that, because a log that is not merged yet may spend it. */
    private void addRetainedCredit(long key, long quantity) {
        keySums.addCredited(key, quantity);
        keySums.addRetained(key, quantity);
    }

    private void addStockChanges(RecordedOperation recorded, int sign) {
        if (isVersion1(recorded)) {
            return;
        }
        StockChanges.forEachChange(recorded, (key, change) -> {
            if (hasStockRecord(key)) {
                keySums.addStockChange(key, sign * change);
            }
        });
    }

    /** A salvage gives an operation another position, but keeps its time. */
    private boolean isVersion1(RecordedOperation recorded) {
        return Generations.isSalvagePosition(recorded.position())
                ? !recorded.hasRequestId() && recorded.recordedAtMs() <= lastVersion1TimeMs
                : recorded.position() <= lastVersion1Position;
    }

    private boolean hasStockRecord(long itemKey) {
        return hasStockRecords && isOwnKey.test(itemKey);
    }

    /** Passes the lines of this shard's items to {@code sum}, if the shard keeps stock records. */
    private void forEachItem(List<Line> lines, int sign, LongLongBiConsumer sum) {
        for (Line line : lines) {
            if (hasStockRecord(line.itemKey())) {
                sum.accept(line.itemKey(), sign * line.quantity());
            }
        }
    }

    private Long2LongMap getNetSums(SumPage.Kind kind) {
        Long2LongOpenHashMap sums = addedSums.getSums(kind).clone();
        removedSums.getSums(kind).forEach((key, quantity) -> sums.addTo(key, -quantity));
        return sums;
    }

    /** Adds the account or the card that {@code recorded} created, if this shard owns it. */
    void addIntent(RecordedOperation recorded, boolean mayBeMerged) {
        Operation operation = recorded.request().operation();
        Intent.Builder intent;
        if (operation instanceof Operation.AccountSignup signup) {
            intent = Intent.newBuilder()
                    .setKey(signup.accountKey())
                    .setSignupHash(OperationFingerprints.computeRequestHash(recorded.request()));
        } else if (operation instanceof Operation.GiftCardIssue(Operation.GiftCardAmount card)) {
            intent = Intent.newBuilder().setKey(card.key()).setAmount(card.amount());
        } else {
            return;
        }
        if (isOwnKey.test(intent.getKey())) {
            report.addIntents(intent.setPosition(recorded.position()).setMayBeMerged(mayBeMerged));
        }
    }
}
