package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.session.DirectiveQueue;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockHistory;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.ItemBlock;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.RecordCorrections;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.Reset;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.StockRecordPage;
import com.valmere.escrow.protocol.wire.StockRows;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The store's side of the session protocol, in memory, for a ledger with one shard. */
final class ModelStore {
    private static final long CORRECTION_WINDOW_MS = 3_600_000;

    private record CorrectableCount(Identity identity, long recordedAtMs) {}

    final int number;
    final Map<Long, Long> slices = new TreeMap<>();
    final Map<Long, Long> standbyParts = new TreeMap<>();

    final Map<Long, Long> foundUsage = new TreeMap<>();
    final Map<Long, Long> foundLimits = new TreeMap<>();
    final Map<Long, ShortageCause> causes = new TreeMap<>();
    final Map<Long, Long> balanceChanges = new TreeMap<>();
    final Map<Long, Long> waitingSales = new TreeMap<>();
    final Map<Long, Long> denials = new TreeMap<>();
    final Set<Long> soldOutKeys = new HashSet<>();
    final List<Decision.Result> decisions = new ArrayList<>();
    final Map<Long, ItemBlock> blocks = new TreeMap<>();
    final Set<Long> blockedKeys = blocks.keySet();
    SessionMode mode = SessionMode.SESSION_MODE_PARTITIONED;
    /** Below version 4, the store reports its counts and finds as observations. */
    final Set<Long> blockedBalanceKeys = new HashSet<>();

    int formatVersion = FormatVersion.CURRENT;
    /** The wall clock that stamps counts. */
    long timeMs;

    long incarnation;

    private final List<BiConsumer<KeySumsBuilder, Report.Builder>> events = new ArrayList<>();
    private final Map<Long, Integer> countPositions = new TreeMap<>();
    private final Map<Long, StockRecord> records = new TreeMap<>();
    private final Map<Long, CorrectableCount> correctableCounts = new TreeMap<>();
    private final Set<Long> countedKeys = new HashSet<>();
    private long adjustmentStampMs;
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
        return getRecord(key).getStock();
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
        List<StockEffect> effects = applyMovement(key, -quantity);
        logEvent(effects, sums -> {
            sums.addSpent(key, quantity);
            sums.addStandbyChange(key, standbyChange);
            if (Keys.isItem(key)) {
                sums.addStockChange(key, -quantity);
            }
        });
        return true;
    }

    /** Sells {@code quantity} units in a cut, and reports those beyond the slice as an overdraft. */
    void sellWithoutSlice(long key, long quantity) {
        long overdraft = Math.max(0, quantity - getSlice(key));
        spend(key, quantity - overdraft);
        logEvent(applyMovement(key, -overdraft), sums -> {
            sums.addOverdraft(key, overdraft);
            sums.addStockChange(key, -overdraft);
        });
    }

    /** Like {@link #sellWithoutSlice}, with goods in hand. */
    void sellInHandWithoutSlice(long key, long quantity) {
        long oldDrawn = getRecord(key).getDrawn();
        sellWithoutSlice(key, quantity);
        long drawn = getRecord(key).getDrawn() - oldDrawn;
        events.set(events.size() - 1, events.getLast().andThen((sums, _) -> sums.addDrawnInHand(key, drawn)));
    }

    /** Voids the sale of {@code quantity} units at {@code salePosition}, which an earlier report has covered. */
    void voidSale(long key, long quantity, long salePosition) {
        logEvent(applyMovement(key, quantity), sums -> {
            sums.addCredited(key, quantity);
            sums.addStockChange(key, quantity);
            sums.addUnsold(key, quantity);
            sums.addEarlierVoided(key, quantity, salePosition);
        });
    }

    boolean writeOff(long key, long quantity) {
        boolean isAccepted = spend(key, quantity);
        if (isAccepted) {
            events.set(events.size() - 1, events.getLast().andThen((sums, _) -> {
                sums.addUnsold(key, quantity);
                sums.addWrittenOff(key, formatVersion < FormatVersion.V4 ? 0 : quantity);
            }));
        }
        return isAccepted;
    }

    /** Voids a delivery of {@code quantity} that no count has followed. */
    void voidDelivery(long key, long quantity) {
        long released = Math.min(quantity, getSlice(key));
        long standbyChange = lowerSlice(key, released);
        balanceChanges.merge(key, -quantity, Long::sum);
        List<StockEffect> effects = applyMovement(key, -quantity);
        effects.add(new StockEffect(key, StockEffect.Kind.DELIVERED, -quantity));
        effects.add(new StockEffect(key, StockEffect.Kind.WITHDRAWN, quantity));
        logEvent(effects, sums -> {
            sums.addCredited(key, -quantity);
            sums.addStockChange(key, -quantity);
            sums.addReleased(key, released);
            sums.addStandbyChange(key, standbyChange);
        });
    }

    /** Logs a delivery, and returns the action that voids it. A later count absorbs that void. */
    Runnable logVoidableDelivery(long key, long quantity) {
        int position = events.size() + 1;
        List<StockEffect> effects =
                new ArrayList<>(List.of(new StockEffect(key, StockEffect.Kind.DELIVERED, quantity)));
        getRecord(key).applyVoidableMovement(position, quantity, effects::add);
        logEvent(effects, sums -> {
            sums.addCredited(key, quantity);
            sums.addStockChange(key, quantity);
        });
        long stampMs = timeMs;
        return () -> voidMovementAt(position, stampMs, key, quantity);
    }

    /** Like {@link #logVoidableDelivery}. The units beyond the slice are an overdraft. */
    Runnable logVoidableWriteOff(long key, long quantity) {
        int position = events.size() + 1;
        long spent = Math.min(quantity, getSlice(key));
        long standbyChange = lowerSlice(key, spent);
        List<StockEffect> effects = new ArrayList<>();
        getRecord(key).applyVoidableMovement(position, -quantity, effects::add);
        logEvent(effects, sums -> {
            sums.addSpent(key, spent);
            sums.addOverdraft(key, quantity - spent);
            sums.addStandbyChange(key, standbyChange);
            sums.addStockChange(key, -quantity);
            sums.addUnsold(key, quantity);
            sums.addWrittenOff(key, quantity);
        });
        long stampMs = timeMs;
        return () -> voidMovementAt(position, stampMs, key, -quantity);
    }

    /** @param quantity what the movement has added, which is negative for a write-off */
    private void voidMovementAt(int position, long stampMs, long key, long quantity) {
        long oldStock = getStock(key);
        List<StockEffect> effects = new ArrayList<>();
        List<BookRevision> revisions = getRecord(key).listRevisions(position, -quantity, false).stream()
                .map(revision -> revision.toBuilder()
                        .setStampMs(revision.getIsCount() ? 0 : stampMs)
                        .build())
                .toList();
        getRecord(key).applyEarlierChange(position, -quantity, effects::add);
        if (quantity > 0) {
            effects.add(new StockEffect(key, StockEffect.Kind.DELIVERED, -quantity));
            effects.add(new StockEffect(key, StockEffect.Kind.WITHDRAWN, quantity));
        }
        logEvent(effects, releaseLoss(key, oldStock).andThen(sums -> {
            sums.addCredited(key, -quantity);
            sums.addStockChange(key, -quantity);
        }));
        addRevisions(revisions);
    }

    /** Sells {@code quantity} units that are all booked as found, and none of which is final. */
    boolean sellFound(long key, long quantity) {
        return sellFound(key, quantity, 0);
    }

    boolean sellFound(long key, long quantity, long finalQuantity) {
        if (foundUsage.getOrDefault(key, 0L) + quantity > foundLimits.getOrDefault(key, 0L)) {
            return false;
        }
        foundUsage.merge(key, quantity, Long::sum);
        correctableCounts.remove(key);
        List<StockEffect> effects = new ArrayList<>();
        if (formatVersion < FormatVersion.V4) {
            logEvent(effects, sums -> {
                sums.addFound(key, quantity);
                sums.addStockChange(key, 0);
            });
        } else {
            long oldDrawn = getRecord(key).getDrawn();
            getRecord(key).applyFind(quantity, finalQuantity, effects::add);
            long drawn = getRecord(key).getDrawn() - oldDrawn;
            logEvent(effects, sums -> {
                sums.addFoundUnits(key, quantity);
                sums.addDrawnInHand(key, drawn);
            });
        }
        return true;
    }

    /** Logs a count that corrects none, and that only {@link #correctCount} corrects. */
    Identity count(long key, long stock) {
        return countWithOrders(key, stock, 0);
    }

    /** Logs a count of {@code quantity} units, while open orders hold {@code ordered}. */
    Identity countWithOrders(long key, long quantity, long ordered) {
        correctableCounts.remove(key);
        return logCount(key, quantity - ordered, "till", Math.max(timeMs, adjustmentStampMs), 0, ordered);
    }

    /** Logs a count under the one-hour rule, which compares the values of {@code recordedAtMs}. */
    Identity count(long key, long stock, long recordedAtMs) {
        CorrectableCount previous = correctableCounts.get(key);
        boolean isCorrection = previous != null && recordedAtMs - previous.recordedAtMs() <= CORRECTION_WINDOW_MS;
        Identity identity = isCorrection ? previous.identity() : count(key, stock);
        if (isCorrection) {
            correctCount(key, identity, stock);
        }
        correctableCounts.put(key, new CorrectableCount(identity, recordedAtMs));
        return identity;
    }

    void correctCount(long key, Identity original, long stock) {
        StockRecord record = getRecord(key);
        long oldStock = record.getStock();
        List<StockEffect> effects = new ArrayList<>();
        StockHistory.Count count = Objects.requireNonNull(record.findCount(original));
        List<BookRevision> revisions = record.listRevisions(count.position(), stock - count.quantity(), true);
        record.applyCorrection(count, stock, effects::add);
        logEvent(effects, releaseLoss(key, oldStock));
        addRevisions(revisions);
    }

    /** Returns the position of the last event. */
    long getPosition() {
        return events.size();
    }

    /** Voids the delivery or the write-off at {@code position}, which has added {@code change} and which no count has followed. */
    void voidMovement(long key, long position, long change) {
        if (change > 0) {
            voidDelivery(key, change);
        } else {
            balanceChanges.merge(key, -change, Long::sum);
            logEvent(applyMovement(key, -change), sums -> {
                sums.addCredited(key, -change);
                sums.addStockChange(key, -change);
            });
        }
        addRevisions(getRecord(key).listRevisions(position, -change, false));
    }

    private void addRevisions(List<BookRevision> revisions) {
        if (formatVersion >= FormatVersion.V4) {
            events.set(events.size() - 1, events.getLast().andThen((sums, _) -> revisions.forEach(sums::addRevision)));
        }
    }

    private Identity logCount(long key, long stock, String till, long stampMs, long laterChange, long ordered) {
        long oldStock = getStock(key);
        Identity identity = new Identity(till, events.size() + 1);
        List<StockEffect> effects = new ArrayList<>();
        getRecord(key)
                .applyCount(
                        new StockHistory.Count(events.size() + 1, identity, stampMs, stock, ordered),
                        laterChange,
                        effects::add);
        Consumer<KeySumsBuilder> release = releaseLoss(key, oldStock);
        if (formatVersion < FormatVersion.V4) {
            logEvent(
                    effects,
                    release.andThen(sums -> sums.addCount(StockObservation.newBuilder()
                            .setKey(key)
                            .setQuantity(stock)
                            .setRecordedAtMs(stampMs))));
        } else {
            foundUsage.remove(key);
            logEvent(effects, release);
        }
        countedKeys.add(key);
        countPositions.put(key, events.size());
        return identity;
    }

    /** Lowers the slice by what the record has lost of it, and returns the event's sums. */
    private Consumer<KeySumsBuilder> releaseLoss(long key, long oldStock) {
        long released = Math.max(0, Math.min(oldStock, getSlice(key)) - Math.max(0, getStock(key)));
        long standbyChange = lowerSlice(key, released);
        return sums -> {
            sums.addReleased(key, released);
            sums.addStandbyChange(key, standbyChange);
        };
    }

    private List<StockEffect> applyMovement(long key, long change) {
        List<StockEffect> effects = new ArrayList<>();
        if (Keys.isItem(key)) {
            correctableCounts.remove(key);
            getRecord(key).applyMovement(change, effects::add);
        }
        return effects;
    }

    private void logEvent(List<StockEffect> effects, Consumer<KeySumsBuilder> otherSums) {
        List<StockEffect> loggedEffects = formatVersion < FormatVersion.V4 ? List.of() : effects;
        events.add((sums, _) -> {
            otherSums.accept(sums);
            loggedEffects.forEach(sums::addEffect);
        });
    }

    private StockRecord getRecord(long key) {
        return records.computeIfAbsent(key, _ -> new StockRecord(key, 0, 0, 0, StockRecord.Details.EMPTY));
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
        if (!isStock) {
            events.add((sums, _) -> sums.addCredited(key, quantity));
            return;
        }
        addStandby(key, quantity);
        List<StockEffect> effects = applyMovement(key, quantity);
        effects.add(new StockEffect(key, StockEffect.Kind.DELIVERED, quantity));
        boolean marksDelivery = formatVersion < FormatVersion.V4;
        logEvent(effects, sums -> {
            sums.addCredited(key, quantity);
            sums.addRetained(key, quantity);
            sums.addStandbyChange(key, quantity);
            sums.addStockChange(key, quantity);
            if (marksDelivery) {
                sums.markDelivered(key);
            }
        });
    }

    void logBlock(long key) {
        Intent.Builder intent =
                Intent.newBuilder().setPosition(events.size() + 1).setKey(key).setIsBlock(true);
        events.add((_, report) -> report.addIntents(intent));
    }

    Intent.Builder logIntent(long key, long amount) {
        Intent.Builder intent = Intent.newBuilder()
                .setPosition(events.size() + 1)
                .setEpoch(epoch)
                .setKey(key)
                .setAmount(amount);
        events.add((_, report) -> report.addIntents(intent));
        return intent;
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
        List.of(slices, standbyParts, records, correctableCounts, foundUsage, foundLimits)
                .forEach(Map::clear);
        countedKeys.clear();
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
                .setFormatVersion(formatVersion)
                .setEpoch(epoch)
                .setIncarnation(incarnation)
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

    /** Adopts the incarnation of a restored shard, and returns the whole reset that answers {@code reply}. */
    Report createReset(Reply reply) {
        expireLease();
        incarnation = reply.getIncarnation();
        cursor = (int) reply.getMergedPosition();
        Map<Long, Long> openingSlices = new TreeMap<>(Long::compareUnsigned);
        openingSlices.putAll(slices);
        Map<Long, Long> openingStandby = new TreeMap<>(standbyParts);
        KeySumsReader.forEach(createReport(Integer.MAX_VALUE).getSums(), sum -> {
            openingSlices.merge(sum.key, sum.spent + sum.released - sum.retained, Long::sum);
            openingStandby.merge(sum.key, -sum.standbyChange, Long::sum);
        });
        cursor = (int) reply.getCursor();
        Report.Builder report = createReport(0).toBuilder().setIsPartial(true).clearBorrows();
        Reset.Builder reset = report.getResetBuilder().setMergedPosition(reply.getMergedPosition());
        reset.addAllBlocks(blocks.values()).getFragmentBuilder().setCount(1);
        openingSlices.forEach((key, slice) ->
                reset.addKeys(key).addSlices(slice).addStandbyParts(openingStandby.getOrDefault(key, 0L)));
        return report.build();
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
        applyStockDirective(directive);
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
        applyBlocks(directive);
        blockedBalanceKeys.addAll(directive.getBlockBalances().getKeysList());
        if (directive.hasDecision()) {
            decisions.add(directive.getDecision().getResult());
        }
        if (directive.hasRetirement()) {
            List.copyOf(slices.keySet()).forEach(key -> release(key, 0));
        }
    }

    private void applyBlocks(Directive directive) {
        if (directive.hasBlockedItems()) {
            blocks.clear();
        }
        for (long key : DirectiveQueue.getBlockedKeys(directive)) {
            ItemBlock.Builder block = ItemBlock.newBuilder().setKey(key);
            if (formatVersion >= FormatVersion.V4) {
                block.getVersionBuilder().setIncarnation(incarnation).setStamp(directive.getBlockStamp());
            }
            blocks.put(key, block.build());
        }
        directive.getUnblock().getKeysList().forEach(blocks::remove);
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

    private void applyStockDirective(Directive directive) {
        adjustmentStampMs = Math.max(adjustmentStampMs, directive.getAdjustmentStampMs());
        applyCorrections(directive.getRecordCorrections());
        StockRows rows = directive.getStockRows();
        for (int i = 0; i < rows.getKeysCount(); i++) {
            long key = rows.getKeys(i);
            if (!countedKeys.contains(key)) {
                long laterChange = getRecord(key).getBook() - rows.getBooks(i);
                Identity row =
                        logCount(key, rows.getQuantities(i), Identity.IMPORT_TILL, rows.getStampMs(), laterChange, 0);
                correctableCounts.put(key, new CorrectableCount(row, timeMs));
            }
        }
        StockRecordPage page = directive.getStockRecords();
        for (int i = 0; i < page.getKeysCount(); i++) {
            long key = page.getKeys(i);
            getRecord(key)
                    .addOpeningSums(
                            page.getBooks(i),
                            page.getDrawn(i),
                            page.getOpenFound(i),
                            page.getFoundSinceCount(i),
                            page.getUnfilled(i));
            foundUsage.put(key, page.getFoundSinceCount(i));
            if (page.getIsCounted(i)) {
                countedKeys.add(key);
            }
        }
    }

    private void applyCorrections(RecordCorrections corrections) {
        for (int i = 0; i < corrections.getKeysCount(); i++) {
            long key = corrections.getKeys(i);
            if (countPositions.getOrDefault(key, 0) <= corrections.getPosition()) {
                StockRecord old = getRecord(key);
                long book = old.getBook() + corrections.getStockChanges(i);
                records.put(key, new StockRecord(key, book, Math.min(0, book), old.getDrawn(), old.getDetails()));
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
