package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StockObservation;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Adds what stores report of an item to its sums. */
final class StockMerger {
    /** What one command has merged of an item. The reports of a backlog must have the effect of one. */
    private static final class MergeTotals {
        long netDebit;
        long spent;
        long numberedCount;
        /** The finds that the shard has cancelled since the store's last count. */
        long cancelled;
    }

    private final Balances balances;
    private final StockRecords stockRecords;
    private final StockRows rows;
    private final Decreases decreases;
    private Long2ObjectMap<MergeTotals> totalsByKey = new Long2ObjectOpenHashMap<>();
    private long totalsLedgerIndex;
    private long reportStartPosition;
    private boolean isRestored;
    private boolean isSalvaged;

    StockMerger(Balances balances, StockRecords stockRecords, StockRows rows, Decreases decreases) {
        this.balances = balances;
        this.stockRecords = stockRecords;
        this.rows = rows;
        this.decreases = decreases;
    }

    void beginReport(Report report, boolean mayLackOperations, boolean isFinalReport) {
        isSalvaged = isFinalReport;
        reportStartPosition = report.getStartPosition();
        isRestored = mayLackOperations;
    }

    Stock.CountChange applySum(Item item, Session session, KeySum sum, boolean isBacklog) {
        Balances.checkConservation(item);
        ItemSums sums = item.getSums();
        long oldUnlocated = item.getUnlocated();
        long oldBalance = item.getBalance();
        long oldCancelled = sums.getCancelledFound();
        long oldDrawn = sums.getNetDrawn();
        long oldReserved = sums.get(Field.RESERVED);
        boolean hadProvisionalLoss = sums.getProvisionalLoss() > 0;
        boolean hadOpenFinds = sums.get(Field.OPEN_FOUND) > 0;
        long spent = sum.spent + sum.overdraft;
        long moved = sum.credited - spent;
        long sold = spent + sum.found - sum.unsold;
        sums.add(Field.MOVED, moved);
        item.addSold(sold);
        addReportedTotals(sums, sum);
        long bookedFound = getBookedFound(sum);
        // An operation of format version 1 changes no record, and one report can span the upgrade.
        long unrecorded = moved - sum.stockChange - bookedFound;
        if (unrecorded != 0) {
            balances.periods().addOpeningUnlocated(item, unrecorded);
        }
        boolean hasUndo = !sum.revisions.isEmpty() || sum.withdrawn > 0;
        long oldRevealed = hasUndo ? decreases.sumRevealedOverruns(item) : 0;
        boolean hasCount = !sum.differences.isEmpty() || sum.countTotal > 0 || sum.isCounted;
        if (hasCount || sum.credited > 0 || sum.unsold > 0) {
            long gain = sum.differences.isEmpty()
                    ? 0
                    : sum.differences.stream()
                            .mapToLong(CountDifference::getGain)
                            .reduce(0, Quantities::add);
            balances.recentMerges()
                    .addUndoable(item, session.getStore(), reportStartPosition, Quantities.add(sum.credited, gain));
        }
        CountMerger counts = hasCount || hasUndo || session.isRetired()
                ? new CountMerger(
                        balances,
                        stockRecords,
                        item,
                        session,
                        sum,
                        new CountMerger.ReportContext(reportStartPosition, isBacklog, isRestored, isSalvaged))
                : null;
        List<CountDifference> differences = sum.isCarried ? applyToRecord(item, session, sum) : List.of();
        hasCount |= !differences.isEmpty();
        long closedFound = Math.max(0, bookedFound - sum.openFound);
        long counted = 0;
        if (counts != null) {
            counted = counts.mergeDifferences(differences, closedFound);
            // The balance already has the finds that a count closes as new stock.
            counted -= Math.min(closedFound, counts.getClearedStock());
            rows.addImportedRows(item, differences);
        }
        if (hadOpenFinds) {
            long drawnChange = sums.getNetDrawn() - oldDrawn;
            sums.addGrantedDrawn(isBacklog ? Math.min(0, drawnChange) : drawnChange);
            if (sum.found > 0) {
                sums.limitGrantedDrawn();
            }
        }
        if (spent > 0) {
            addDraws(item, session, sum, differences, sums.getNetDrawn() - oldDrawn, isBacklog);
        }
        if (sum.delivered != 0 || sum.isDelivered || !differences.isEmpty()) {
            sums.add(Field.DELIVERED, sum.delivered + (sum.isDelivered && sum.delivered == 0 ? 1 : 0));
            balances.updateStocking(item);
            balances.refills().rebalancer().markRestocked(item);
        }
        if (sum.delivered > 0 && sums.get(Field.RESERVED) > 0) {
            balances.recentMerges().addDelivery(item, session.getStore(), sum.delivered);
            if (!isBacklog) {
                balances.recentMerges().updateReleasedUnits(item);
            }
        }
        numberDebits(item, sum, -counted - moved);
        if (counts != null && hasCount && sum.found > 0) {
            // A find that a count of the same report has closed as new stock is not cancelled.
            long cancelled =
                    sums.getCancelledFound() - oldCancelled + Math.max(0, closedFound - counts.getClearedStock());
            balances.bookDerived(
                    item,
                    session.getStore(),
                    Balances.CANCELLED_FIND_REASON,
                    -Math.clamp(cancelled, 0, Math.max(0, bookedFound)));
        }
        long recordChange = 0;
        for (CountDifference difference : differences) {
            recordChange = Quantities.add(recordChange, difference.getGain() - difference.getLoss());
        }
        balances.updateBalance(
                item,
                session.getStore(),
                hasCount || sums.get(Field.RESERVED) != oldReserved
                        ? Balances.COUNT_REASON
                        : Balances.CANCELLED_FIND_REASON,
                sold,
                balances.peaks().createSource(session, sum, recordChange, oldUnlocated));
        // Credits and new stock lower the claim for the debits, so they must not offset the other decreases too.
        long credits = Math.max(0, sum.credited - Math.min(0, sumVoidedChange(sum))) + Math.max(0, counted);
        long decrease = oldBalance - item.getBalance() - spent + credits;
        // A loss beyond the balance uses up other stores' goods, even if the report's credits cover it. An undone gain
        // is no loss.
        long loss = counted < 0 ? Math.min(-counted, sumLosses(differences)) : 0;
        long excessLoss = loss > Math.max(0, oldBalance) ? loss : 0;
        // A find's shortfall must not renew the limit for the next find.
        long raisedLimit = excessLoss + Math.max(0, bookedFound);
        long undone = counts == null ? 0 : counts.getUndone();
        if (hasUndo) {
            sums.addUndone(-undone);
            decreases.addUndo(item, session, decrease, raisedLimit, oldRevealed);
        } else {
            decreases.add(item, session, decrease, raisedLimit);
        }
        if (hasCount) {
            balances.missingUnits().updateExtraFoundLimit(item, excessLoss);
            balances.refills().rebalancer().markRestocked(item);
            balances.refills().requestPassIfPlanned(item);
            stockRecords.listNegativeRecordsIfLocated(item, oldUnlocated);
        }
        if (!hadProvisionalLoss && sums.getProvisionalLoss() > 0) {
            stockRecords.listSellers(item);
        }
        stockRecords.listIfNegative(item, session);
        if ((sum.found | sum.coveredFound) != 0) {
            stockRecords.listIfFound(item, session);
        }
        return new Stock.CountChange(recordChange, -counted, undone);
    }

    private static long sumLosses(List<CountDifference> differences) {
        return differences.stream()
                .mapToLong(difference -> Math.max(0, difference.getLoss()))
                .reduce(0, Quantities::add);
    }

    /** Records the sales of {@code sum} beyond the store's record, given the {@code change} of the item's drawn units. */
    private void addDraws(
            Item item, Session session, KeySum sum, List<CountDifference> differences, long change, boolean isBacklog) {
        ItemSums sums = item.getSums();
        long cleared = differences.isEmpty()
                ? 0
                : differences.stream().mapToLong(CountDifference::getCleared).reduce(0, Quantities::add);
        long quantity = change + cleared;
        if (quantity <= 0 || sums.getNetDrawn() + cleared <= sums.get(Field.PERIOD_UNLOCATED)) {
            return;
        }
        // Without its time, the draw is taken to follow every merged count.
        long nowMs = balances.clock().getWallTimeMs();
        long timeMs = sum.lastDrawMs > 0 ? Math.min(sum.lastDrawMs, nowMs) : nowMs;
        boolean isRepeated = isRestored && isBacklog;
        boolean isScarce = balances.recentMerges().isScarce(item);
        if (isRepeated || isScarce) {
            balances.recentMerges().addDraw(item, session.getStore(), quantity, timeMs);
        }
        if (isRepeated || (isBacklog && sum.lastDrawMs > 0)) {
            // No loss is certainly the handover of a cut's sale, so none hides its overrun.
            long doubtful = isRepeated ? Math.clamp(sum.unsettledDebit, 0, quantity) : quantity;
            balances.reserve().reviseDrawn(item, session.getStore(), 0, timeMs, Long.MAX_VALUE, quantity, doubtful);
        }
        if (isScarce && !isRepeated) {
            long rowStampMs = balances.periods().get(item).getLastUnrecordedStamp();
            // A count below its row can now be the handover of these units, and need not correct the row.
            if (rowStampMs > 0 && balances.clock().getWallTimeMs() - rowStampMs <= Limits.CORRECTION_WINDOW_MS) {
                stockRecords.announceSaleOfRows(item, rowStampMs);
            }
        }
    }

    /** Returns the value between 0 and {@code bound} that is nearest to {@code value}. */
    private static long clampTowardZero(long value, long bound) {
        return Math.clamp(value, Math.min(0, bound), Math.max(0, bound));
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
        long voided = sum.unsold - sum.writtenOff;
        long oldDrawn = stockRecords.getDrawn(item, session);
        // A voided sale has no handover, so its draws must not absorb another store's later loss.
        boolean undoesDraws = voided > 0 && sum.delivered <= 0 && stockRecords.isBookAtMinimum(item, session);
        if (voided > 0) {
            item.getSums()
                    .addDoubtful(
                            Math.min(Math.min(voided, oldDrawn), item.getSums().getProvisionalLoss()));
        }
        List<CountDifference> differences = addRecordChanges(item, session, sum);
        long reportedDrawn = stockRecords.getDrawn(item, session);
        if (undoesDraws) {
            stockRecords.undoDraws(item, session, voided);
        } else if (sum.unfilled < 0 && sum.countTotal <= 0 && sum.revisions.isEmpty()) {
            // Credits have replaced the goods that open orders lacked, which no store had sold.
            stockRecords.undoDraws(item, session, -sum.unfilled);
        }
        // The draws that a correction has ended may be those in hand. The goods of a voided sale in hand stay in the
        // store, which
        // reports neither that depth nor its flag again.
        boolean reportsFlags = session.getFormatVersion() >= FormatVersion.V5;
        long remainingDrawn = reportsFlags ? reportedDrawn : stockRecords.getDrawn(item, session);
        if (sum.countTotal <= 0 && remainingDrawn < oldDrawn) {
            item.getSums().addDrawnInHand(session, remainingDrawn - oldDrawn);
        }
        // The sale that reaches a voided depth again may lack the flag, and the voided one may have been mistyped.
        long redrawn = reportedDrawn - oldDrawn - Math.max(0, sum.drawn);
        if (reportsFlags && sum.countTotal <= 0 && redrawn > 0) {
            item.getSums().addDrawnInHand(session, -redrawn);
        }
        long drawnInHand = sum.drawnInHand;
        if (!reportsFlags) {
            // Such a store does not report the flag. Its release reserved only the units that the chain lacked.
            drawnInHand = Math.max(
                    0,
                    stockRecords.getDrawn(item, session)
                            - oldDrawn
                            + Math.min(0, item.getSums().computeBalance()));
        }
        if (sumObservedFinds(sum) > 0) {
            // Below format version 4, only a find shows that the store has sold goods in hand.
            drawnInHand = Math.max(
                    drawnInHand,
                    stockRecords.getDrawn(item, session) - item.getSums().getDrawnInHand(session));
        }
        if (drawnInHand != 0 && sum.countTotal <= 0) {
            item.getSums().addDrawnInHand(session, drawnInHand);
        }
        return differences;
    }

    private List<CountDifference> addRecordChanges(Item item, Session session, KeySum sum) {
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
        long nowMs = balances.clock().getWallTimeMs();
        differences.replaceAll(
                difference -> balances.periods().limitStamp(item, session.getStore(), difference, nowMs));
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
