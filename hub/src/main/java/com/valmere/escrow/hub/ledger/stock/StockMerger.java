package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.MergedCredit;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StockObservation;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds what stores report of an item to its sums. */
final class StockMerger {
    /** What one command has merged of an item. The reports of a backlog must have the effect of one. */
    private static final class MergeTotals {
        long netDebit;
        long spent;
        long numberedCount;
        long coveredOverrun;
        /** The finds that the shard has cancelled since the store's last count. */
        long cancelled;
    }

    /** What one report's new counts have added, as opposed to its revisions of earlier counts. */
    private static final class NewCounts {
        long reservations;
        long created;
        long cleared;
    }

    private final Balances balances;
    private final StockRecords stockRecords;
    private final StockRows rows;
    private final Decreases decreases;
    private Long2ObjectMap<MergeTotals> totalsByKey = new Long2ObjectOpenHashMap<>();
    private long totalsLedgerIndex;
    private long reportStartPosition;
    private long reportEndPosition;

    StockMerger(Balances balances, StockRecords stockRecords, StockRows rows, Decreases decreases) {
        this.balances = balances;
        this.stockRecords = stockRecords;
        this.rows = rows;
        this.decreases = decreases;
    }

    void beginReport(Report report) {
        reportStartPosition = report.getStartPosition();
        reportEndPosition = report.getEndPosition();
    }

    Stock.CountChange applySum(Item item, Session session, KeySum sum, boolean isBacklog) {
        Balances.checkConservation(item);
        ItemSums sums = item.getSums();
        long oldUnlocated = item.getUnlocated();
        long oldBalance = item.getBalance();
        long moved = sum.credited - sum.spent - sum.overdraft;
        long sold = sum.spent + sum.overdraft + sum.found - sum.unsold;
        sums.add(Field.MOVED, moved);
        item.addSold(sold);
        addReportedTotals(sums, sum);
        long bookedFound = getBookedFound(sum);
        // An operation of format version 1 changes no record, and one report can span the upgrade.
        long unrecorded = moved - sum.stockChange - bookedFound;
        if (unrecorded != 0) {
            balances.periods().addOpeningUnlocated(item, unrecorded);
        }
        List<CountDifference> differences = List.of();
        long recordChange = 0;
        long loss = 0;
        long cleared = 0;
        if (sum.isCarried) {
            long voided = sum.unsold - sum.writtenOff;
            boolean undoesDraws = voided > 0 && sum.delivered <= 0 && stockRecords.isBookAtMinimum(item, session);
            differences = applyToRecord(item, session, sum);
            if (undoesDraws) {
                stockRecords.undoDraws(item, session, voided);
            }
            for (CountDifference difference : differences) {
                recordChange = Quantities.add(recordChange, difference.getGain() - difference.getLoss());
                loss = Quantities.add(loss, difference.getLoss());
                cleared = Quantities.add(cleared, getClearedGain(difference));
            }
        }
        long unabsorbedLoss = 0;
        long newStock = 0;
        BackorderReserve.Undo undo = null;
        if (!differences.isEmpty() || sum.withdrawn > 0) {
            Periods.Totals before = balances.computeCountTotals(item);
            NewCounts counts = new NewCounts();
            undo = addDifferences(item, session, sum, differences, isBacklog, counts);
            Periods.Totals after = balances.computeCountTotals(item);
            // A reservation is no loss, and must not hide that a loss has released the reserve.
            unabsorbedLoss = clampTowardZero(after.removed() - before.removed() - counts.reservations, loss);
            // A revision that lowers an earlier cleared gain must not turn a new count's cleared gain into goods.
            newStock = Quantities.add(
                    computeNewStock(after.created() - before.created() - counts.created, cleared - counts.cleared),
                    computeNewStock(counts.created, counts.cleared));
            rows.addImportedRows(item, differences);
        } else if (sum.credited > 0) {
            addCredit(item, session, sum.credited);
        }
        if (sum.delivered != 0 || sum.isDelivered || !differences.isEmpty()) {
            sums.add(Field.DELIVERED, sum.delivered + (sum.isDelivered && sum.delivered == 0 ? 1 : 0));
            balances.updateStocking(item);
            balances.refills().rebalancer().markRestocked(item);
        }
        long countDebit = Quantities.add(unabsorbedLoss, -newStock);
        numberDebits(item, sum, countDebit - moved);
        boolean hasCount = !differences.isEmpty() || sum.countTotal > 0 || sum.isCounted;
        balances.updateBalance(
                item,
                session.getStore(),
                hasCount ? Balances.COUNT_REASON : Balances.CANCELLED_FIND_REASON,
                sold,
                balances.peaks().createSource(session, sum, recordChange, oldUnlocated));
        // Credits and new stock lower the claim for the debits, so they must not offset the other decreases too.
        long credits = Math.max(0, sum.credited - Math.min(0, sumVoidedChange(sum))) + Math.max(0, newStock);
        long decrease = oldBalance - item.getBalance() - sum.spent - sum.overdraft + credits;
        if (undo == null) {
            decreases.add(item, session.getStore(), decrease, 0);
        } else {
            balances.reserve().claimUndo(item, session.getStore(), undo, decrease, sum.withdrawn);
        }
        if (hasCount) {
            // A loss beyond the balance may repeat other stores' negative records, even if the report's credits cover
            // it.
            long excessLoss = loss > Math.max(0, oldBalance) ? loss : 0;
            balances.missingUnits().updateExtraFoundLimit(item, excessLoss);
            decreases.addRaisedLimit(item, excessLoss);
            balances.refills().rebalancer().markRestocked(item);
            balances.refills().requestPassIfPlanned(item);
            stockRecords.listNegativeRecordsIfLocated(item, oldUnlocated);
        }
        stockRecords.listIfNegative(item, session);
        if ((sum.found | sum.coveredFound) != 0) {
            stockRecords.listIfFound(item, session);
        }
        return new Stock.CountChange(recordChange, countDebit);
    }

    private static long getClearedGain(CountDifference difference) {
        return Math.min(difference.getCleared() - difference.getUnfilled(), Math.max(0, difference.getGain()));
    }

    /** Returns the part of {@code created} that shows goods. */
    private static long computeNewStock(long created, long clearedGain) {
        return clampTowardZero(created - clearedGain, created);
    }

    /** Returns the value between 0 and {@code bound} that is nearest to {@code value}. */
    private static long clampTowardZero(long value, long bound) {
        return Math.clamp(value, Math.min(0, bound), Math.max(0, bound));
    }

    /** Adds the revisions of earlier counts, and then the new counts. Returns null unless {@code sum} undoes a mistake. */
    private BackorderReserve.@Nullable Undo addDifferences(
            Item item,
            Session session,
            KeySum sum,
            List<CountDifference> differences,
            boolean isBacklog,
            NewCounts newCounts) {
        BackorderReserve reserve = balances.reserve();
        int revisionCount = countRevisions(item, session, sum, differences);
        List<CountDifference> counts = differences.subList(revisionCount, differences.size());
        long voidedChange = sumVoidedChange(sum);
        BackorderReserve.Undo undo = revisionCount > 0 || sum.withdrawn > 0
                ? reserve.addRevisions(
                        item, session, differences.subList(0, revisionCount), voidedChange, listVoids(sum))
                : null;
        long credits = Math.max(0, sum.credited - voidedChange);
        // A cleared gain shows the quantity of its count, so the record shows the credits that have followed it.
        long laterCredits = counts.isEmpty() || counts.getLast().getCleared() <= 0
                ? 0
                : Math.clamp(
                        item.getStock(session)
                                - counts.getLast().getGain()
                                + counts.getLast().getCleared(),
                        0,
                        credits);
        addCredit(item, session, credits - laterCredits);
        if (counts.isEmpty()) {
            return undo;
        }
        MergeTotals totals = getTotals(item);
        long closedFound = Math.max(0, getBookedFound(sum) - sum.openFound);
        long laterChange = 0;
        for (CountDifference count : counts) {
            laterChange = Quantities.add(laterChange, count.getGain() - count.getLoss());
        }
        for (CountDifference count : counts) {
            long cleared = Math.max(0, count.getCleared() - closedFound);
            closedFound -= Math.clamp(count.getCleared(), 0, closedFound);
            laterChange = Quantities.add(laterChange, count.getLoss() - count.getGain());
            BackorderReserve.AddedCount added = reserve.addCount(
                    item, session, count, cleared, laterChange, sum.spent + sum.overdraft, totals.coveredOverrun);
            totals.coveredOverrun =
                    Quantities.add(Math.max(0, totals.coveredOverrun - count.getLoss()), added.coveredOverrun());
            newCounts.reservations = Quantities.add(newCounts.reservations, added.reservation());
            newCounts.created = Quantities.add(newCounts.created, added.created());
            newCounts.cleared = Quantities.add(newCounts.cleared, getClearedGain(count));
        }
        addCredit(item, session, laterCredits);
        decreases.setCoveredOverrun(item, session, isBacklog ? totals.coveredOverrun : 0);
        // A count can also cover the overrun that an undo in the same report has revealed.
        decreases.addUncoveredGain(
                item, session.getStore(), !isBacklog && sum.withdrawn > 0 ? totals.coveredOverrun : 0);
        return undo;
    }

    private static List<BookRevision> listVoids(KeySum sum) {
        return sum.revisions.stream().filter(revision -> !revision.getIsCount()).toList();
    }

    /** Returns what the voids of earlier reports' deliveries and write-offs have added to {@code sum.credited}. */
    private static long sumVoidedChange(KeySum sum) {
        List<BookRevision> voids = sum.revisions.isEmpty() ? List.of() : listVoids(sum);
        return voids.isEmpty()
                ? Math.min(0, sum.credited)
                : voids.stream().mapToLong(BookRevision::getChange).reduce(0, Quantities::add);
    }

    private void addCredit(Item item, Session session, long quantity) {
        balances.reserve()
                .recentCounts()
                .addCredit(
                        item,
                        MergedCredit.newBuilder()
                                .setStore(session.getStore())
                                .setAfterPosition(reportStartPosition)
                                .setLastPosition(reportEndPosition)
                                .setQuantity(quantity));
    }

    /** Returns how many of {@code differences}, which are in stamp order, belong to counts of earlier reports. */
    private int countRevisions(Item item, Session session, KeySum sum, List<CountDifference> differences) {
        if (sum.countTotal <= 0 && !sum.isCounted) {
            return differences.size();
        }
        int revisionCount = 0;
        for (int index = 0; index < differences.size(); index++) {
            CountDifference difference = differences.get(index);
            boolean isRevision =
                    (difference.getGain() | difference.getLoss() | difference.getCleared() | difference.getUnfilled())
                                    < 0
                            || (index < differences.size() - 1
                                    && balances.reserve().hasCount(item, session, difference));
            revisionCount = isRevision ? index + 1 : revisionCount;
        }
        return revisionCount;
    }

    /** Returns the found units that are not final. Only they lower the book without a debit. */
    private static long getBookedFound(KeySum sum) {
        if (sum.found == 0) {
            return sum.coveredFound;
        }
        long found = sum.found - sumObservedFinds(sum);
        long undebited = sum.credited - sum.spent - sum.overdraft - sum.stockChange - sum.coveredFound;
        return sum.coveredFound + clampTowardZero(undebited, found);
    }

    private static long sumObservedFinds(KeySum sum) {
        long total = 0;
        for (StockObservation observation : sum.listObservations()) {
            total = Quantities.add(total, observation.getIsCount() ? 0 : observation.getQuantity());
        }
        return total;
    }

    private static void addReportedTotals(ItemSums sums, KeySum sum) {
        sums.add(Field.REPORTED_OPEN_FOUND, sum.openFound);
        sums.add(Field.REPORTED_DRAWN, sum.drawn);
        for (CountDifference difference : sum.differences) {
            sums.add(Field.REPORTED_GAIN, difference.getGain());
            sums.add(Field.REPORTED_LOSS, difference.getLoss());
        }
    }

    /** Returns the differences that it has added to the record. */
    private List<CountDifference> applyToRecord(Item item, Session session, KeySum sum) {
        if (sum.unfilled != 0) {
            stockRecords.addUnfilled(item, session, sum.unfilled);
        }
        boolean hasObservations = !sum.listObservations().isEmpty();
        if (!hasObservations
                && (sum.found | sum.coveredFound | sum.foundSinceCount | sum.countTotal) == 0
                && sum.differences.isEmpty()
                && !session.isRetired()) {
            stockRecords.addChanges(item, session, sum.stockChange, sum.openFound, sum.drawn);
            return List.of();
        }
        List<CountDifference> differences = new ArrayList<>();
        if (hasObservations) {
            applyObservations(item, session, sum, differences);
        }
        differences.addAll(sum.differences);
        stockRecords.addChanges(item, session, sum.getBookChange(), sum.openFound, sum.drawn);
        if (sum.countTotal > 0) {
            if (!item.isCountedBy(session)) {
                // No adjustment was announced to the store while its first count was unmerged.
                long stampMs = balances.periods().listPeriods(item).getLast().getStamp();
                StockRecords.sendAdjustmentStamp(item, session, stampMs);
            }
            stockRecords.recordCount(item, session);
        }
        long finalFound = sum.found - sumObservedFinds(sum) - getBookedFound(sum);
        stockRecords.addFinds(item, session, sum.foundSinceCount, finalFound);
        rows.clearRecordAgain(item, session).ifPresent(differences::add);
        return differences;
    }

    /**
     * Derives the differences of the counts that a store has logged below format version 4, and cancels its finds as far as
     * its record or undrawn unlocated stock includes them.
     */
    private void applyObservations(Item item, Session session, KeySum sum, List<CountDifference> differences) {
        MergeTotals totals = getTotals(item);

        for (StockObservation observation : sum.listObservations()) {
            long record = Quantities.add(item.getStock(session), observation.getPriorStockChange());
            long quantity = observation.getQuantity();
            if (observation.getIsCount()) {
                long stamp = observation.getRecordedAtMs() > 0
                        ? observation.getRecordedAtMs()
                        : balances.clock().getWallTimeMs();
                stockRecords.addChanges(item, session, Quantities.add(quantity, -record), 0, 0);
                if (quantity != record) {
                    differences.add(
                            StockRows.createDifference(stamp, record, quantity).build());
                }
                long booked = stockRecords.getFoundStock(item, session).getBooked();
                if (booked > 0) {
                    // The store adds this command's corrections to its record, although the count has included them.
                    StockRecords.sendCorrection(item, session, totals.cancelled, -booked);
                    totals.cancelled = 0;
                }
                stockRecords.addFinds(item, session, -booked, 0);
                stockRecords.recordCount(item, session);
            } else {
                long undrawn = item.getUnlocated()
                        + item.getNegativeStock()
                        - Math.min(0, item.getStock(session))
                        + Math.min(0, record);
                long covered = Math.min(
                        Math.max(0, record) + Math.max(0, undrawn),
                        item.getSums().computeBalance() + observation.getPriorStockChange());
                long cancelled = StockRecords.logsDifferences(session) ? 0 : Math.clamp(covered, 0, quantity);
                if (cancelled > 0) {
                    stockRecords.correctBook(item, session, -cancelled);
                    totals.cancelled += cancelled;
                }
                stockRecords.addFinds(item, session, quantity, quantity - cancelled);
            }
        }
    }

    /** Numbers the spent units that no credit of the same merge has replaced. Numbers matter only after a settled unit. */
    private void numberDebits(Item item, KeySum sum, long netDebit) {
        if (balances.missingUnits().hasSettledUnits(item)) {
            MergeTotals totals = getTotals(item);
            totals.netDebit = Quantities.add(totals.netDebit, netDebit);
            totals.spent = Quantities.add(totals.spent, sum.spent + sum.overdraft);
            long count = Math.clamp(totals.netDebit, 0, Math.max(0, totals.spent));
            item.getSums().add(Field.DEBIT_COUNT, count - totals.numberedCount);
            totals.numberedCount = count;
        }
    }

    private MergeTotals getTotals(Item item) {
        if (totalsLedgerIndex != balances.clock().getLedgerIndex()) {
            totalsLedgerIndex = balances.clock().getLedgerIndex();
            // Clearing costs the capacity, which the largest report so far has set.
            totalsByKey = new Long2ObjectOpenHashMap<>();
        }
        return totalsByKey.computeIfAbsent(item.getKey(), _ -> new MergeTotals());
    }
}
