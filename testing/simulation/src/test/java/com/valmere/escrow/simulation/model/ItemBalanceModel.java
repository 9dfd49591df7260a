package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.FeedEntry.AppliedImport.Subject;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import com.valmere.escrow.simulation.model.LedgerStep.StockRow;
import com.valmere.escrow.simulation.model.StockRecordModel.Difference;
import com.valmere.escrow.simulation.model.StockRecordModel.Sums;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes one item's exact balance and stock records after each command, by the rules of docs/stock.md. */
final class ItemBalanceModel {
    private static final long MAX_CLOCK_SKEW_MS = 60_000;

    private final Key item;
    private final Map<Integer, StockRecordModel> recordsByStore = new TreeMap<>();
    private final Set<Integer> storesWithRow = new HashSet<>();
    /** By the stamp at which a period starts. The product import is period 0. */
    private final NavigableMap<Long, Long> adjustedByPeriod = new TreeMap<>(Map.of(0L, 0L));

    /** The stamp of each adjustment that some step applies, by the index of the step in which it entered the log. */
    private final NavigableMap<Integer, Long> stampByRequestStep = new TreeMap<>(Map.of(-1, 0L));
    /** By idempotency key: the last stamp of the counts that were merged when the adjustment entered the log. */
    private final Map<String, Long> precedingCountStampByKey = new HashMap<>();

    /** By the ledger index of each merge that has added a count or changed a count's difference: the units that it added to losses. */
    private final IdentityHashMap<LedgerStep, List<Loss>> lossesByStep = new IdentityHashMap<>();

    /** By store and stamp: the stamp under which each difference was merged. It differs if the store's clock was far ahead. */
    private final Map<List<Long>, Long> mergedStamps = new HashMap<>();

    private long derivedTotal;

    ItemBalanceModel(Key item, List<LedgerStep> steps) {
        this.item = item;
        Map<String, Long> stampByKey = steps.stream()
                .flatMap(step -> step.listAdjustments(item).stream())
                .filter(adjustment -> !adjustment.hasDerivedTotal()
                        && adjustment.getReverses().isEmpty())
                .collect(Collectors.toMap(Adjustment::getIdempotencyKey, Adjustment::getEffectiveAtMs));
        for (int index = 0; index < steps.size(); index++) {
            Adjustment request = steps.get(index).requestedAdjustment();
            Long stampMs = request.getSku().equals(item.name()) ? stampByKey.remove(request.getIdempotencyKey()) : null;
            if (stampMs != null) {
                P1.check(
                        stampMs > stampByRequestStep.lastEntry().getValue(),
                        "%s has the stamp %d, but follows those of %s",
                        request,
                        stampMs,
                        stampByRequestStep);
                stampByRequestStep.put(index, stampMs);
            }
        }
        P1.check(stampByKey.isEmpty(), "no command requested the adjustments %s of %s", stampByKey, item);
    }

    void checkStep(LedgerStep previous, LedgerStep step, List<TillOperation> mergedOperations) {
        KeyState state = step.getState(item);
        if (step.hasImport(Subject.SUBJECT_PRODUCTS)) {
            adjustedByPeriod.merge(
                    0L, state.imported() - previous.getState(item).imported(), Long::sum);
        }
        if (step.requestedAdjustment().getSku().equals(item.name())) {
            precedingCountStampByKey.putIfAbsent(step.requestedAdjustment().getIdempotencyKey(), getLastCountStampMs());
        }
        applyOperations(step, mergedOperations);
        limitStamps(step.timeMs());
        step.listAdjustments(item).forEach(this::applyAdjustment);
        step.stockRows().stream()
                .filter(row -> row.sku().equals(item.name()))
                .forEach(row -> applyRow(row, previous.getSession(row.store())));
        for (int store = 1; store <= step.sessions().size(); store++) {
            P1.check(
                    Objects.equals(
                            state.getSlice(store).stock(), getRecord(store).getStock()),
                    "store %d should have %s of %s at index %d: %s",
                    store,
                    getRecord(store),
                    item,
                    step.ledgerIndex(),
                    state);
        }
        long maxBalance = computeBalance(sumRecords(Sums::drawn));
        long minBalance = computeBalance(sumRecords(Sums::openFound));
        long balance = state.balance() + state.reserved();
        P1.check(
                minBalance <= balance && balance <= maxBalance,
                "%s should have a balance of %d to %d at index %d, from %s and the adjustments %s: %s",
                item,
                minBalance,
                maxBalance,
                step.ledgerIndex(),
                recordsByStore,
                adjustedByPeriod,
                state);
        checkConnectedSales(previous, step, mergedOperations);
        checkReserve(previous, step, mergedOperations);
    }

    /** The reserve holds only gains and losses, and no sale, return or delivery changes it. The stock oracle checks its value. */
    private void checkReserve(LedgerStep previous, LedgerStep step, List<TillOperation> mergedOperations) {
        long reserved = step.getState(item).reserved();
        long gains = listDifferences().stream()
                .mapToLong(difference -> Math.max(0, difference.quantity()))
                .sum();
        long losses = recordsByStore.values().stream()
                .mapToLong(StockRecordModel::sumLosses)
                .sum();
        P1.check(-losses <= reserved && reserved <= gains, "%s reserves %d after %s", item, reserved, recordsByStore);
        P1.check(
                reserved == previous.getState(item).reserved()
                        || mergedOperations.stream()
                                .anyMatch(operation -> operation.type == TillOperation.OperationKind.COUNT
                                        || operation.undoesMovement()
                                        || operation.rebooked != null)
                        || !step.stockRows().isEmpty()
                        || step.listAdjustments(item).stream().anyMatch(adjustment -> !adjustment.hasDerivedTotal())
                        || step.compensations().size()
                                > previous.compensations().size(),
                "the reserve of %s has changed to %d by %s",
                item,
                reserved,
                mergedOperations);
    }

    /** A new difference that is far after both {@code nowMs} and the item's other stamps is merged as the latest one. */
    private void limitStamps(long nowMs) {
        long lastStampMs = Math.max(
                adjustedByPeriod.lastKey(), mergedStamps.values().stream().reduce(0L, Math::max));
        recordsByStore.forEach((store, record) -> record.getSums().differences().stream()
                .filter(difference -> difference.quantity() != 0)
                .map(Difference::stampMs)
                .forEach(stampMs -> mergedStamps.putIfAbsent(
                        List.of((long) store, stampMs),
                        stampMs > Math.max(nowMs + MAX_CLOCK_SKEW_MS, lastStampMs)
                                ? Math.max(nowMs, lastStampMs)
                                : stampMs)));
    }

    /** What {@code operation} has added to the losses of counts. It may be 0. */
    record Loss(TillOperation operation, long quantity) {}

    /** Returns an element for each operation of {@code step}, or none if it has changed no count. */
    List<Loss> listLosses(LedgerStep step) {
        return lossesByStep.getOrDefault(step, List.of());
    }

    private void applyOperations(LedgerStep step, List<TillOperation> operations) {
        List<Difference> oldDifferences = streamDifferences().toList();
        List<Loss> losses = new ArrayList<>();
        for (TillOperation operation : operations) {
            StockRecordModel record = getRecord(operation.store);
            long oldLoss = record.sumLosses();
            record.applyOperation(operation);
            losses.add(new Loss(operation, Math.max(0, record.sumLosses() - oldLoss)));
        }
        if (!streamDifferences().toList().equals(oldDifferences)) {
            lossesByStep.put(step, losses);
        }
    }

    private void applyAdjustment(Adjustment adjustment) {
        if (adjustment.hasDerivedTotal()) {
            derivedTotal += adjustment.getQuantity();
            P1.check(adjustment.getDerivedTotal() == derivedTotal, "%s should total %d", adjustment, derivedTotal);
        } else {
            long stampMs = adjustment.getEffectiveAtMs();
            P1.check(
                    adjustment.getReverses().isEmpty()
                            ? stampMs > precedingCountStampByKey.getOrDefault(adjustment.getIdempotencyKey(), 0L)
                            : adjustedByPeriod.containsKey(stampMs),
                    "%s has a wrong stamp, after %s",
                    adjustment,
                    recordsByStore);
            adjustedByPeriod.merge(stampMs, adjustment.getQuantity(), Long::sum);
        }
    }

    private long getLastCountStampMs() {
        return listDifferences().stream().mapToLong(Difference::stampMs).reduce(0, Math::max);
    }

    private void applyRow(StockRow row, SessionView session) {
        StockRecordModel record = getRecord(row.store());
        long stampMs = stampByRequestStep.lowerEntry(row.requestStep()).getValue();
        if (session.getIsRetired()) {
            if (row.stock() == 0) {
                record.applyRow(stampMs, 0);
            }
        } else if (!session.getIsRetiring() && !record.isCounted() && storesWithRow.add(row.store())) {
            if (session.getEpoch() == 0 || Generations.isFencedEpoch(session.getEpoch())) {
                record.applyRow(stampMs, row.stock());
            } else {
                record.recordSentRow();
            }
        }
    }

    /** Sales without a find that the shard has granted change the balance by exactly their quantity. */
    private void checkConnectedSales(LedgerStep previous, LedgerStep step, List<TillOperation> operations) {
        boolean hasOnlyConnectedSales = !operations.isEmpty()
                && operations.stream()
                        .allMatch(operation -> operation.type == TillOperation.OperationKind.SALE
                                && operation.replacedOrder == null
                                && operation.getFoundQuantity(item) == 0
                                && step.getSession(operation.store).getEpoch()
                                        == previous.getSession(operation.store).getEpoch());
        P1.check(
                !hasOnlyConnectedSales
                        || step.listAdjustments(item).stream().anyMatch(adjustment -> !adjustment.hasDerivedTotal())
                        || step.listAdjustments(item).stream()
                                .noneMatch(adjustment -> adjustment.getReason().equals("found_cancelled")),
                "the connected sales %s have changed the cancelled finds of %s",
                operations,
                item);
    }

    /** @param drawn the units that take unlocated stock before a find does. Voided draws, and connected ones after a find, do not. */
    private long computeBalance(long drawn) {
        List<Difference> differences = listDifferences();
        long unlocated = 0;
        for (Map.Entry<Long, Long> period : adjustedByPeriod.entrySet()) {
            long gain = 0;
            long loss = 0;
            for (Difference difference : differences) {
                if (period.getKey().equals(adjustedByPeriod.floorKey(difference.stampMs()))) {
                    gain += Math.max(0, difference.quantity());
                    loss += Math.max(0, -difference.quantity());
                }
            }
            unlocated += period.getValue();
            unlocated -= Math.clamp(unlocated, -loss, gain);
        }
        long found = sumRecords(Sums::openFound);
        long cancelled = Math.clamp(unlocated - (drawn - found), 0, found);
        return sumRecords(Sums::book) + found + unlocated - cancelled;
    }

    private List<Difference> listDifferences() {
        List<Difference> differences = new ArrayList<>();
        recordsByStore.forEach((store, record) -> record.getSums().differences().stream()
                .filter(difference -> difference.quantity() != 0)
                .forEach(difference -> differences.add(new Difference(
                        mergedStamps.getOrDefault(List.of((long) store, difference.stampMs()), difference.stampMs()),
                        difference.quantity()))));
        return differences;
    }

    private Stream<Difference> streamDifferences() {
        return recordsByStore.values().stream().flatMap(record -> record.getSums().differences().stream());
    }

    private long sumRecords(ToLongFunction<Sums> term) {
        return recordsByStore.values().stream()
                .map(StockRecordModel::getSums)
                .mapToLong(term)
                .sum();
    }

    StockRecordModel getRecord(int store) {
        return recordsByStore.computeIfAbsent(store, _ -> new StockRecordModel(item));
    }
}
