package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.wire.BookGaps;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.ShardAudit;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.hub.wire.SumPage;
import com.valmere.escrow.hub.wire.SumPage.Kind;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.SliceDigest;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.Optional;

/** Compares one shard's frozen ledger with the sums of the history that it has merged. Runs on any thread. */
final class LedgerComparison {
    private static final int MAX_LISTED_DIFFERENCE_COUNT = 50;

    private final ShardAudit.Builder audit = ShardAudit.newBuilder();
    private final Long2LongMap sold;
    private final Long2LongMap changes;
    private final Long2LongMap issues;
    private final Long2LongMap laterIssues;

    private final HistorySums unexplainedSums = new HistorySums();
    private final RebuildsImage rebuilds;
    private final HistorySums sums;
    private final LongSet skippedKeys;

    /** Compares at once, and consumes {@code sums}. */
    LedgerComparison(LedgerView ledger, HistorySums sums, List<Compensation> compensations, LongSet skippedKeys) {
        this.skippedKeys = skippedKeys;
        rebuilds = ledger.getRebuilds();
        sold = sums.getSums(Kind.KIND_SOLD);
        changes = sums.getSums(Kind.KIND_CHANGE);
        issues = sums.getSums(Kind.KIND_ISSUE);
        laterIssues = sums.getSums(Kind.KIND_LATER_ISSUE);
        this.sums = sums;
        addBookedSums(sums);
        addSalvageSums(sums);
        ledger.forEach(this::compareKey);
        ledger.forEachItemStock(this::compareStock);
        ledger.forEachItemSums(this::compareStockSums);
        Long2LongMap compensatedByKey = new Long2LongOpenHashMap();
        compensations.forEach(compensation ->
                compensatedByKey.mergeLong(compensation.getKey(), compensation.getQuantity(), Long::sum));
        ledger.forEachItemDebt(
                item -> compareDebt(item, compensatedByKey.get(item.key())).ifPresent(this::addDifference));
        ledger.forEachUncountedShortfall(
                (key, quantity) -> compareShortfall(key, quantity, sums).ifPresent(this::addDifference));
        reportKeysMissingFromLedger();
        reportMissingBlocks(ledger);
        listUnbookedRebuilds().stream()
                .filter(rebuild -> hasSealedGap(rebuild) || audit.getPendingGiftCardCount() > 0)
                .forEach(rebuild -> audit.addUnbookedStores(rebuild.getStore()));
        for (SliceDigest digest : ledger.computeSliceDigests()) {
            audit.addSlicesBuilder()
                    .setStore(digest.store())
                    .setPosition(digest.position())
                    .setAppliedDirective(digest.appliedDirective())
                    .setDigest(digest.digest());
        }
    }

    ShardAudit getResult() {
        return audit.build();
    }

    /** Returns the command that attributes the differences to the sealed gaps, as far as those can cause any. */
    BookGaps createBooking() {
        boolean hasSealedGap = listUnbookedRebuilds().stream().anyMatch(this::hasSealedGap);
        return BookGaps.newBuilder()
                .setFirstIndex(rebuilds.getBookedCount())
                .setEndIndex(rebuilds.getRebuildsCount())
                .addAllSums(unexplainedSums.createPages().stream()
                        .filter(page -> hasSealedGap || page.getKind() == Kind.KIND_LATER_ISSUE)
                        .toList())
                .build();
    }

    private List<StoreRebuild> listUnbookedRebuilds() {
        return rebuilds.getRebuildsList().subList(rebuilds.getBookedCount(), rebuilds.getRebuildsCount());
    }

    /** Returns whether the shard may have merged operations that the history lacks, and whose sums it does not know. */
    private boolean hasSealedGap(StoreRebuild rebuild) {
        // A rebuild from before format version 4 has left no confirmed position.
        return rebuild.getChangesGaps()
                || (rebuild.getReportedPosition() > rebuild.getRestartPoint().getArchivedPosition()
                        && rebuilds.getMergedHistoriesList().stream()
                                .filter(history -> history.getStore() == rebuild.getStore())
                                .flatMap(history -> history.getRangesList().stream())
                                .noneMatch(MergedRange::hasConfirmedPosition));
    }

    private void addSalvageSums(HistorySums historySums) {
        for (MergedHistory history : rebuilds.getMergedHistoriesList()) {
            historySums.addKeySums(history.getReplaySums());
            history.getRangesList().forEach(range -> historySums.addKeySums(range.getGapSums()));
            if (history.getUnconfirmedOperationsCount() + history.getUncertainItemsCount() > 0
                    || history.getRangesList().stream().anyMatch(range -> range.getGapHashesCount() > 0)) {
                audit.addSalvagedStores(history.getStore());
            }
        }
    }

    private void addBookedSums(HistorySums sums) {
        for (SumPage page : rebuilds.getBookedSumsList()) {
            if (page.getKind() != Kind.KIND_LATER_ISSUE) {
                sums.addPage(page);
                continue;
            }
            // The card may have been another store's, whose issue was merely late.
            for (int row = 0; row < page.getKeysCount(); row++) {
                if (!hasIssue(page.getKeys(row))) {
                    laterIssues.put(page.getKeys(row), page.getValues(row));
                }
            }
        }
    }

    private boolean hasIssue(long giftCardKey) {
        return issues.containsKey(giftCardKey) || laterIssues.containsKey(giftCardKey);
    }

    private void compareKey(long key, long balance, long hubCredits, long ledgerSold, boolean isIssued) {
        boolean isIssuePending = isIssued && !hasIssue(key);
        long historySold = sold.get(key);
        // The booked amount of a cancelled card no longer counts.
        long laterIssue = !isIssued || issues.containsKey(key) ? 0 : laterIssues.get(key);
        long historyBalance = hubCredits + removeBalanceChange(key) + laterIssue;
        if (isIssuePending) {
            audit.setPendingGiftCardCount(audit.getPendingGiftCardCount() + 1);
            unexplainedSums.getSums(Kind.KIND_LATER_ISSUE).put(key, balance - historyBalance);
            return;
        }
        countKey(key);
        if (balance == historyBalance && ledgerSold == historySold) {
            return;
        }
        addDifference(
                balance != historyBalance
                        ? createDifference(key, historyBalance).setLedgerValue(balance)
                        : createDifference(key, historySold).setField("sold").setLedgerValue(ledgerSold));
        unexplainedSums.getSums(Kind.KIND_SOLD).put(key, ledgerSold - historySold);
        unexplainedSums.getSums(Kind.KIND_CHANGE).put(key, balance - historyBalance + ledgerSold - historySold);
    }

    private void compareStock(long key, long balance, long unlocated, long recordedStock) {
        if (unlocated != balance - recordedStock) {
            addDifference(createDifference(key, balance - recordedStock)
                    .setField("unlocated")
                    .setLedgerValue(unlocated));
        }
    }

    /** Each missing unit of a settled item is shortfall, or debt for which a compensation is listed. */
    static Optional<ShardAudit.Difference.Builder> compareDebt(LedgerView.ItemDebt item, long listedUnits) {
        if (item.compensated() != listedUnits) {
            return Optional.of(createDifference(item.key(), listedUnits)
                    .setField("compensated")
                    .setLedgerValue(item.compensated()));
        }
        long expectedDebt = Math.max(0, -item.balance()) - item.shortfall();
        long compensatedDebt = Math.min(item.debt(), listedUnits);
        return item.isSettled() && compensatedDebt != expectedDebt
                ? Optional.of(createDifference(item.key(), expectedDebt)
                        .setField("compensated debt")
                        .setLedgerValue(compensatedDebt))
                : Optional.empty();
    }

    /** A shortfall beyond the counts' losses needs as many units of other causes in the history. Otherwise it is an overrun. */
    static Optional<ShardAudit.Difference.Builder> compareShortfall(long key, long quantity, HistorySums sums) {
        long causes = sums.getSums(Kind.KIND_SHORTFALL_CAUSE).get(key);
        return quantity > causes
                ? Optional.of(createDifference(key, causes)
                        .setField("uncounted shortfall")
                        .setLedgerValue(quantity))
                : Optional.empty();
    }

    private void compareStockSums(long key, ItemSums ledgerSums) {
        compareStockSum(key, "found", Kind.KIND_FOUND, ledgerSums.get(ItemSums.Field.REPORTED_OPEN_FOUND));
        compareStockSum(key, "drawn", Kind.KIND_DRAWN, ledgerSums.get(ItemSums.Field.REPORTED_DRAWN));
        compareStockSum(key, "gain", Kind.KIND_GAIN, ledgerSums.get(ItemSums.Field.REPORTED_GAIN));
        compareStockSum(key, "loss", Kind.KIND_LOSS, ledgerSums.get(ItemSums.Field.REPORTED_LOSS));
    }

    private void compareStockSum(long key, String field, Kind kind, long ledgerValue) {
        long historyValue = sums.getSums(kind).get(key);
        if (ledgerValue != historyValue) {
            addDifference(createDifference(key, historyValue).setField(field).setLedgerValue(ledgerValue));
            unexplainedSums.getSums(kind).put(key, ledgerValue - historyValue);
        }
    }

    private void reportKeysMissingFromLedger() {
        LongSortedSet keys = new LongAVLTreeSet(sold.keySet());
        keys.addAll(changes.keySet());
        keys.addAll(issues.keySet());
        keys.forEach(key -> addDifference(createDifference(key, removeBalanceChange(key))));
    }

    /** The converse is no difference, because a lost store's block stays in force without its history. */
    private void reportMissingBlocks(LedgerView ledger) {
        LongSortedSet keys = new LongAVLTreeSet(sums.getSums(Kind.KIND_BLOCK).keySet());
        ledger.forEachBlockedBalance(keys::remove);
        keys.forEach(key -> addDifference(createDifference(key, 1).setField("blocked")));
    }

    private long removeBalanceChange(long key) {
        return issues.remove(key) + changes.remove(key) - sold.remove(key);
    }

    private void countKey(long key) {
        if (Keys.isItem(key)) {
            audit.setItemCount(audit.getItemCount() + 1);
        } else if (Keys.isAccount(key)) {
            audit.setAccountCount(audit.getAccountCount() + 1);
        } else {
            audit.setGiftCardCount(audit.getGiftCardCount() + 1);
        }
    }

    private static ShardAudit.Difference.Builder createDifference(long key, long historyValue) {
        return ShardAudit.Difference.newBuilder()
                .setKey(key)
                .setField("balance")
                .setHistoryValue(historyValue);
    }

    private void addDifference(ShardAudit.Difference.Builder difference) {
        if (!skippedKeys.contains(difference.getKey())) {
            addDifference(audit, difference);
        }
    }

    static void addDifference(ShardAudit.Builder audit, ShardAudit.Difference.Builder difference) {
        audit.setDifferenceCount(audit.getDifferenceCount() + 1);
        if (audit.getDifferencesCount() < MAX_LISTED_DIFFERENCE_COUNT) {
            audit.addDifferences(difference);
        }
    }
}
