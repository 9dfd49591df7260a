package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.StoredDifference;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.CountDifference;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/** Merges the counts and the undos in one report's sum of one item. Create it before the sum changes the stock record. Used once. */
final class CountMerger {
    /**
     * @param startPosition of the report
     * @param isRestored whether the shard was restored, and may still lack stores' operations
     * @param isSalvaged whether the hubs have derived the sums from a history, so that they name no revisions
     */
    record ReportContext(long startPosition, boolean isBacklog, boolean isRestored, boolean isSalvaged) {}

    private final Balances balances;
    private final StockRecords stockRecords;
    private final Item item;
    private final Session session;
    private final KeySum sum;
    private final ReportContext report;
    private final List<BookRevision> revisions;
    private final long oldDrawn;
    private final long oldCoveredDrawn;
    private final long oldOpenFound;
    private final long oldFinalFound;
    private final long oldInHand;
    private long undone;
    private long clearedStock;

    CountMerger(
            Balances balances,
            StockRecords stockRecords,
            Item item,
            Session session,
            KeySum sum,
            ReportContext report) {
        this.balances = balances;
        this.stockRecords = stockRecords;
        this.item = item;
        this.session = session;
        this.sum = sum;
        this.report = report;
        revisions = sum.revisions.isEmpty()
                ? List.of()
                : sum.revisions.stream()
                        .filter(revision -> revision.getPosition() <= report.startPosition())
                        .toList();
        oldDrawn = stockRecords.getDrawn(item, session);
        oldCoveredDrawn = stockRecords.getCoveredDrawn(item, session);
        oldOpenFound = stockRecords.getOpenFound(item, session);
        oldFinalFound = stockRecords.getFoundStock(item, session).getKept();
        long inHand = item.getSums().getDrawnInHand(session);
        // The report's sales may have reached the depth of a voided sale in hand again, without the flag.
        oldInHand = Math.max(
                inHand - Math.clamp(inHand - oldDrawn, 0, Math.max(0, sum.spent + sum.overdraft)), oldOpenFound);
    }

    /** Returns the new stock of the gains that have only raised a negative record. */
    long getClearedStock() {
        return clearedStock;
    }

    /** Returns what the undos of earlier reports' operations have added to the balance. */
    long getUndone() {
        return undone;
    }

    /** Returns what the counts have added to the balance. The stock record already includes {@code differences}. */
    long mergeDifferences(List<CountDifference> differences, long closedFound) {
        int revisionCount = countRevisions(differences);
        long change = mergeUndos(differences.subList(0, revisionCount), closedFound);
        undone = revisions.isEmpty()
                ? change
                : revisions.stream()
                        .filter(revision -> !revision.getIsCount())
                        .mapToLong(BookRevision::getChange)
                        .reduce(change, Quantities::add);
        List<CountDifference> counts = differences.subList(revisionCount, differences.size());
        if (counts.isEmpty()
                && hasNewCount()
                && (oldDrawn
                                | item.getSums().getNetDrawn()
                                | item.getSums().get(Field.RESERVED)
                                | item.getSums().getDoubtful())
                        != 0) {
            // No report names a count without a difference, although it ends its store's draws, and an undo can revise
            // it.
            counts = List.of(CountDifference.newBuilder()
                    .setStampMs(balances.clock().getWallTimeMs())
                    .build());
        }
        long inHand = hasNewCount() ? takeDrawnInHand(closedFound) : 0;
        long foundLimit = getRemainingFoundLimit(closedFound);
        for (int index = 0; index < counts.size(); index++) {
            CountDifference count = counts.get(index);
            long cleared = count.getCleared() - count.getUnfilled();
            long countInHand = index == counts.size() - 1 ? inHand : Math.clamp(cleared, 0, inHand);
            inHand -= countInHand;
            StoredDifference.Builder entry = createEntry(count)
                    .setCleared(cleared)
                    .setInHand(countInHand)
                    .setFoundLimit(foundLimit);
            if (count.getIsRow() && item.getCompensated() == 0 && item.getBalance() >= 0) {
                // A row is the store's initial stock, so its earlier sales were of its own unrecorded goods.
                entry.setInHand(Math.max(countInHand, cleared)).setFoundLimit(Math.max(foundLimit, cleared));
            }
            // Only a merged count renews the limit.
            foundLimit = Math.max(0, foundLimit - countInHand);
            long effect = balances.reserve().addCount(item, report.startPosition(), count, entry);
            clearedStock += Math.clamp(effect, 0, Math.max(0, count.getCleared()));
            change = Quantities.add(change, effect);
        }
        return change;
    }

    /** A shortfall raises the limit only for finds. */
    private long getRemainingFoundLimit(long closedFound) {
        long baseLimit = balances.foundLimits().getLimit(item) - item.getSums().get(Field.EXTRA_FOUND_LIMIT);
        return Math.max(closedFound, baseLimit - oldFinalFound);
    }

    private boolean hasNewCount() {
        return sum.countTotal > 0 || sum.isCounted;
    }

    /** Returns the units that were drawn in hand before the report's counts, and leaves the store those that followed them. */
    private long takeDrawnInHand(long closedFound) {
        ItemSums sums = item.getSums();
        long later = Math.clamp(
                sum.drawnInHand - Math.max(0, closedFound - oldOpenFound), 0, stockRecords.getDrawn(item, session));
        sums.addDrawnInHand(session, later - sums.getDrawnInHand(session));
        return Math.max(Math.max(closedFound, oldInHand), oldInHand + sum.drawnInHand - later);
    }

    private StoredDifference.Builder createEntry(CountDifference count) {
        RecentMerges recentMerges = balances.recentMerges();
        StoredDifference.Builder entry = stockRecords.createEntry(item, session);
        if (report.isBacklog() || report.isRestored()) {
            entry.setLaterDrawn(recentMerges.sumDrawsAfter(item, session.getStore(), count.getStampMs()));
            // A cut-off store need not have heard of a sale.
            long unknown = report.isRestored() ? 0 : recentMerges.sumDrawsInCut(item, session, count.getStampMs());
            entry.setDoubtfulDrawn(Quantities.add(entry.getDoubtfulDrawn(), unknown));
        }
        // A release must not hide the overrun of a backlog, which is known only after its last report.
        return entry.setBackordered(report.isBacklog() ? Quantities.LIMIT : recentMerges.sumBackorders(item));
    }

    /** Returns how many of {@code differences}, which are in stamp order, belong to counts of earlier reports. */
    private int countRevisions(List<CountDifference> differences) {
        if (!hasNewCount()) {
            return differences.size();
        }
        long[] positions = listRevisedCountPositions();
        int revisionCount = Math.min(positions.length, Math.min(1, differences.size()));
        for (int index = 0; index < differences.size(); index++) {
            CountDifference difference = differences.get(index);
            if ((difference.getGain() | difference.getLoss() | difference.getCleared() | difference.getUnfilled())
                    < 0) {
                revisionCount = index + 1;
            }
        }
        // Counts with one stamp share a difference, so the revisions can have fewer differences than positions.
        long remaining = 0;
        for (long position : positions) {
            remaining = Quantities.add(remaining, sumRevisions(position));
        }
        int index = 0;
        while (index < revisionCount || (remaining != 0 && index < Math.min(positions.length, differences.size()))) {
            remaining -=
                    differences.get(index).getGain() - differences.get(index).getLoss();
            index++;
        }
        return index;
    }

    private long[] listRevisedCountPositions() {
        // A stock import merges 65 million counts without a revision, and an empty stream is not free.
        if (revisions.isEmpty()) {
            return LongArrays.EMPTY_ARRAY;
        }
        return revisions.stream()
                .filter(BookRevision::getIsCount)
                .mapToLong(BookRevision::getPosition)
                .distinct()
                .sorted()
                .filter(position -> sumRevisions(position) != 0)
                .toArray();
    }

    private long sumRevisions(long position) {
        return revisions.stream()
                .filter(revision -> revision.getPosition() == position)
                .mapToLong(BookRevision::getChange)
                .reduce(0, Quantities::add);
    }

    /** Returns what a salvage withdraws of earlier reports' credits and counts. Its sums net the undo of any other mistake. */
    private long getUnnamedWithdrawal() {
        if (!report.isSalvaged() || !sum.revisions.isEmpty()) {
            return 0;
        }
        long decrease = sum.differences.stream()
                .mapToLong(difference -> Math.max(0, difference.getLoss() - difference.getGain()))
                .reduce(Math.max(0, -sum.credited), Quantities::add);
        return Math.clamp(sum.withdrawn, 0, decrease);
    }

    /** Returns what the revisions of earlier counts, and of the reserve, have added to the balance. */
    private long mergeUndos(List<CountDifference> differences, long closedFound) {
        if (differences.isEmpty() && revisions.isEmpty() && getUnnamedWithdrawal() == 0) {
            return 0;
        }
        RecentMerges recentMerges = balances.recentMerges();
        int store = session.getStore();
        long firstStamp =
                differences.isEmpty() ? Long.MAX_VALUE : differences.getFirst().getStampMs();
        long firstPosition =
                revisions.stream().mapToLong(BookRevision::getPosition).min().orElse(0);
        long bookChange = 0;
        for (BookRevision revision : revisions) {
            bookChange = Quantities.add(bookChange, revision.getChange());
            recentMerges.addDelivery(item, store, Math.min(0, revision.getChange()));
            if (!revision.getIsCount()) {
                recentMerges.reviseBalances(item, store, revision.getPosition(), _ -> revision.getChange());
                firstStamp = revision.getStampMs() > 0 ? Math.min(firstStamp, revision.getStampMs()) : firstStamp;
            }
        }
        long[] positions = listRevisedCountPositions();
        ItemSums sums = item.getSums();
        long oldReserved = sums.get(Field.RESERVED);
        long netCreated = 0;
        // A salvaged sale in hand can precede a merged count.
        long inHand = report.isSalvaged() && !hasNewCount()
                ? Math.max(closedFound, sum.drawnInHand - Math.max(0, sum.drawn))
                : 0;
        for (int index = 0; index < differences.size(); index++) {
            CountDifference difference = differences.get(index);
            long reserved = sums.get(Field.RESERVED);
            long cleared = difference.getCleared() - difference.getUnfilled();
            long position = index < positions.length ? positions[index] : 0;
            StoredDifference.Builder entry = createEntry(difference).setCleared(cleared);
            if (inHand > 0 && cleared > 0) {
                entry.setInHand(Math.min(inHand, cleared)).setFoundLimit(getRemainingFoundLimit(closedFound));
                inHand -= entry.getInHand();
                sums.addDrawnInHand(session, -Math.clamp(sum.drawnInHand, 0, entry.getInHand()));
            }
            long effect = balances.reserve().reviseCount(item, position, difference, entry);
            netCreated = Quantities.add(netCreated, effect + sums.get(Field.RESERVED) - reserved);
            balances.reserve().reviseDrawn(item, store, firstPosition, firstStamp, difference.getStampMs(), cleared, 0);
        }
        if (getUnnamedWithdrawal() > 0) {
            // A salvage names no position, so the mistake is taken to precede every entry.
            recentMerges.reviseBalances(item, store, 0, _ -> -getUnnamedWithdrawal());
        }
        if (!hasNewCount()) {
            long drawnChange = stockRecords.getDrawn(item, session) - oldDrawn;
            long drawn = bookChange < 0
                    ? Math.clamp(drawnChange - sum.spent - sum.overdraft, 0, -bookChange)
                    : Math.clamp(drawnChange, -bookChange, 0);
            long coveredChange = stockRecords.getCoveredDrawn(item, session) - oldCoveredDrawn;
            long covered = Math.clamp(coveredChange, Math.min(0, bookChange), Math.max(0, bookChange));
            balances.reserve().reviseDrawn(item, store, firstPosition, firstStamp, Long.MAX_VALUE, drawn, covered);
        }
        recentMerges.updateReleasedUnits(item);
        return Quantities.add(netCreated, oldReserved - sums.get(Field.RESERVED));
    }
}
