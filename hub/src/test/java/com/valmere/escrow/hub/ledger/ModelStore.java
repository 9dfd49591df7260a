package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.RecordCorrections;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The store's side of the session protocol, in memory, for a ledger with one shard. */
final class ModelStore {
    final int number;
    final Map<Long, Long> slices = new TreeMap<>();
    final Map<Long, Long> standbyParts = new TreeMap<>();
    final Map<Long, Long> stockRecords = new TreeMap<>();
    final Map<Long, Long> foundUsage = new TreeMap<>();
    final Map<Long, Long> foundLimits = new TreeMap<>();
    final Map<Long, ShortageCause> causes = new TreeMap<>();
    final Map<Long, Long> balanceChanges = new TreeMap<>();
    final Map<Long, Long> waitingSales = new TreeMap<>();
    final Map<Long, Long> denials = new TreeMap<>();
    final Set<Long> soldOutKeys = new HashSet<>();
    final List<Decision.Result> decisions = new ArrayList<>();
    List<Long> blockedKeys = List.of();
    SessionMode mode = SessionMode.SESSION_MODE_PARTITIONED;

    private final List<BiConsumer<KeySumsBuilder, Report.Builder>> events = new ArrayList<>();
    private final Map<Long, Integer> countPositions = new TreeMap<>();
    private long epoch;
    private long appliedDirective;
    private int cursor;
    private int catalogSize;

    ModelStore(int number) {
        this.number = number;
    }

    long getSlice(long key) {
        return slices.getOrDefault(key, 0L);
    }

    long getExclusive(long key) {
        return getSlice(key) - standbyParts.getOrDefault(key, 0L);
    }

    long getStock(long key) {
        return stockRecords.getOrDefault(key, 0L);
    }

    boolean isPartitioned() {
        return mode == SessionMode.SESSION_MODE_PARTITIONED;
    }

    boolean knowsItem(long key) {
        return key < catalogSize;
    }

    boolean spend(long key, long quantity) {
        if ((isPartitioned() ? getSlice(key) : getExclusive(key)) < quantity) {
            return false;
        }
        long standbyChange = lowerSlice(key, quantity);
        balanceChanges.merge(key, -quantity, Long::sum);
        stockRecords.merge(key, -quantity, Long::sum);
        events.add((sums, _) -> {
            sums.addSpent(key, quantity);
            sums.addStandbyChange(key, standbyChange);
            if (Keys.isItem(key)) {
                sums.addStockChange(key, -quantity);
            }
        });
        return true;
    }

    /** Sells {@code quantity} units that are all booked as found. */
    boolean sellFound(long key, long quantity) {
        if (foundUsage.getOrDefault(key, 0L) + quantity > foundLimits.getOrDefault(key, 0L)) {
            return false;
        }
        foundUsage.merge(key, quantity, Long::sum);
        events.add((sums, _) -> {
            sums.addFound(key, quantity);
            sums.addStockChange(key, 0);
        });
        return true;
    }

    /** Logs a count without a time, which no later count corrects. */
    void count(long key, long stock) {
        count(key, stock, 0);
    }

    void count(long key, long stock, long recordedAtMs) {
        count(key, stock, recordedAtMs, 0);
    }

    void count(long key, long stock, long recordedAtMs, long replayedSinceMs) {
        long released = Math.max(0, Math.min(getStock(key), getSlice(key)) - stock);
        long standbyChange = lowerSlice(key, released);
        stockRecords.put(key, stock);
        long identityHash = events.size();
        events.add((sums, _) -> {
            sums.addReleased(key, released);
            sums.addStandbyChange(key, standbyChange);
            sums.addCount(StockObservation.newBuilder()
                    .setKey(key)
                    .setQuantity(stock)
                    .setRecordedAtMs(recordedAtMs)
                    .setReplayedSinceMs(replayedSinceMs)
                    .setIdentityHash(identityHash));
        });
        countPositions.put(key, events.size());
    }

    void spendOrBorrow(long key, long quantity) {
        if (!spend(key, quantity) && !isPartitioned() && !soldOutKeys.contains(key)) {
            waitingSales.put(key, quantity);
        }
    }

    void overdraw(long key, long quantity) {
        balanceChanges.merge(key, -quantity, Long::sum);
        events.add((sums, _) -> sums.addOverdraft(key, quantity));
    }

    void credit(long key, long quantity, boolean isStock) {
        balanceChanges.merge(key, quantity, Long::sum);
        events.add((sums, _) -> sums.addCredited(key, quantity));
        if (isStock) {
            addStandby(key, quantity);
            stockRecords.merge(key, quantity, Long::sum);
            events.set(events.size() - 1, events.getLast().andThen((sums, _) -> {
                sums.addRetained(key, quantity);
                sums.addStandbyChange(key, quantity);
                sums.addStockChange(key, quantity);
                sums.markDelivered(key);
            }));
        }
    }

    void logIntent(long key, long amount) {
        Intent.Builder intent = Intent.newBuilder()
                .setPosition(events.size() + 1)
                .setEpoch(epoch)
                .setKey(key)
                .setAmount(amount);
        events.add((_, report) -> report.addIntents(intent));
    }

    void logCharge(SupplierCharge.Builder charge) {
        charge.setPosition(events.size() + 1).setSequence(events.size() + 1);
        events.add((_, report) -> report.addSupplierCharges(charge));
    }

    void expireLease() {
        mode = SessionMode.SESSION_MODE_PARTITIONED;
        waitingSales.clear();
    }

    /** Forgets all but the log's position, as a store does that adopts a restart point. */
    void restartInEpoch(long restartEpoch) {
        expireLease();
        List.of(slices, standbyParts, stockRecords, foundUsage, foundLimits).forEach(Map::clear);
        epoch = restartEpoch;
        appliedDirective = 0;
        catalogSize = 0;
    }

    void beginRecovery() {
        if (isPartitioned()) {
            epoch++;
            mode = SessionMode.SESSION_MODE_RECOVERY;
            soldOutKeys.clear();
        }
    }

    /** Returns a report of at most {@code maxEventCount} events, which is partial if more remain. */
    Report createReport(int maxEventCount) {
        int end = (int) Math.min(events.size(), (long) cursor + maxEventCount);
        KeySumsBuilder sums = new KeySumsBuilder();
        Report.Builder report = Report.newBuilder()
                .setStore(number)
                .setShard(1)
                .setFormatVersion(FormatVersion.CURRENT)
                .setEpoch(epoch)
                .setStartPosition(cursor)
                .setEndPosition(end)
                .setIsPartial(end < events.size())
                .setAppliedDirective(appliedDirective)
                .setCatalogSize(catalogSize);
        events.subList(cursor, end).forEach(event -> event.accept(sums, report));
        waitingSales.forEach((key, quantity) ->
                report.addBorrows(Borrow.newBuilder().setKey(key).setQuantity(quantity)));
        return report.setSums(sums.build()).build();
    }

    void applyReply(Reply reply) {
        cursor = Math.max(cursor, (int) reply.getCursor());
        if (reply.getEpoch() != epoch || isPartitioned()) {
            return;
        }
        for (Directive directive : reply.getDirectivesList()) {
            if (directive.getNumber() == appliedDirective + 1) {
                appliedDirective++;
                applyDirective(CatalogSegments.expandDirective(directive, number));
            }
        }
        if (reply.getMode() == SessionMode.SESSION_MODE_PARTITIONED) {
            expireLease();
        } else if (reply.getMode() == SessionMode.SESSION_MODE_CONNECTED) {
            mode = reply.getMode();
        }
    }

    private void applyDirective(Directive directive) {
        forEachEntry(directive.getGrant(), (key, quantity) -> {
            slices.merge(key, quantity, Long::sum);
            soldOutKeys.remove(key);
        });
        forEachEntry(directive.getStandbyGrant(), this::addStandby);
        forEachEntry(directive.getPromotion(), (key, quantity) -> {
            raiseStandby(key, -standbyParts.merge(key, -quantity, Long::sum));
            soldOutKeys.remove(key);
        });
        waitingSales.entrySet().removeIf(sale -> spend(sale.getKey(), sale.getValue()));
        forEachEntry(directive.getRecall(), this::release);
        forEachEntry(directive.getDemotion(), (key, quantity) -> raiseStandby(key, getExclusive(key) - quantity));
        forEachEntry(directive.getDenial(), (key, quantity) -> {
            denials.put(key, quantity);
            causes.put(key, directive.getCause());
            waitingSales.remove(key);
        });
        applyCorrections(directive.getRecordCorrections());
        for (int i = 0; i < directive.getFoundLimits().getLimitsCount(); i++) {
            foundLimits.put(
                    (long) directive.getFoundLimits().getFirstIndex() + i,
                    directive.getFoundLimits().getLimits(i));
        }
        directive.getSoldOut().getKeysList().forEach(key -> causes.put(key, directive.getCause()));
        soldOutKeys.addAll(directive.getSoldOut().getKeysList());
        directive.getSoldOut().getKeysList().forEach(waitingSales::remove);
        directive.getLiftSoldOut().getKeysList().forEach(soldOutKeys::remove);
        for (long slice : directive.getCatalogPage().getSlicesList()) {
            slices.put((long) catalogSize++, slice);
        }
        if (directive.hasBlockedItems()) {
            blockedKeys = directive.getBlockedItems().getKeysList();
        }
        blockedKeys = Stream.concat(blockedKeys.stream(), directive.getBlock().getKeysList().stream())
                .filter(key -> !directive.getUnblock().getKeysList().contains(key))
                .toList();
        if (directive.hasDecision()) {
            decisions.add(directive.getDecision().getResult());
        }
        if (directive.hasRetirement()) {
            List.copyOf(slices.keySet()).forEach(key -> release(key, 0));
        }
    }

    private void release(long key, long keptQuantity) {
        long quantity = getSlice(key) - keptQuantity;
        if (quantity > 0) {
            slices.put(key, keptQuantity);
            long standbyChange = -Math.min(quantity, standbyParts.getOrDefault(key, 0L));
            standbyParts.merge(key, standbyChange, Long::sum);
            events.add((sums, _) -> {
                sums.addReleased(key, quantity);
                sums.addStandbyChange(key, standbyChange);
            });
        }
    }

    private void applyCorrections(RecordCorrections corrections) {
        for (int i = 0; i < corrections.getKeysCount(); i++) {
            long key = corrections.getKeys(i);
            if (countPositions.getOrDefault(key, 0) <= corrections.getPosition()) {
                stockRecords.merge(key, corrections.getStockChanges(i), Long::sum);
            }
            foundUsage.merge(key, corrections.getFoundChanges(i), Long::sum);
        }
    }

    /** Lowers the exclusive part first, and returns the change of the standby part. */
    private long lowerSlice(long key, long quantity) {
        long standbyChange = Math.min(0, getExclusive(key) - quantity);
        slices.merge(key, -quantity, Long::sum);
        standbyParts.merge(key, standbyChange, Long::sum);
        return standbyChange;
    }

    private void addStandby(long key, long quantity) {
        slices.merge(key, quantity, Long::sum);
        standbyParts.merge(key, quantity, Long::sum);
    }

    private void raiseStandby(long key, long quantity) {
        if (quantity > 0) {
            standbyParts.merge(key, quantity, Long::sum);
            events.add((sums, _) -> sums.addStandbyChange(key, quantity));
        }
    }

    private static void forEachEntry(KeyQuantities entries, BiConsumer<Long, Long> consumer) {
        for (int i = 0; i < entries.getKeysCount(); i++) {
            consumer.accept(entries.getKeys(i), entries.getQuantities(i));
        }
    }
}
