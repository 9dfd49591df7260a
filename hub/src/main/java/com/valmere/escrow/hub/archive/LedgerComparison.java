package com.valmere.escrow.hub.archive;

import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.wire.ShardAudit;
import com.valmere.escrow.hub.wire.SumPage.Kind;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.SliceDigest;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/** Compares one shard's frozen ledger with the sums of the history that it has merged. Runs on any thread. */
final class LedgerComparison {
    private static final int MAX_LISTED_DIFFERENCE_COUNT = 50;

    private final ShardAudit.Builder audit = ShardAudit.newBuilder();
    private final Long2LongMap sold;
    private final Long2LongMap changes;
    private final Long2LongMap issues;
    private final Long2LongMap laterIssues;

    private LedgerComparison(HistorySums sums) {
        sold = sums.getSums(Kind.KIND_SOLD);
        changes = sums.getSums(Kind.KIND_CHANGE);
        issues = sums.getSums(Kind.KIND_ISSUE);
        laterIssues = sums.getSums(Kind.KIND_LATER_ISSUE);
    }

    /** Consumes {@code sums}. */
    static ShardAudit compareLedger(LedgerView ledger, HistorySums sums) {
        LedgerComparison comparison = new LedgerComparison(sums);
        ledger.forEach(comparison::compareKey);
        comparison.reportKeysMissingFromLedger();
        for (SliceDigest digest : ledger.computeSliceDigests()) {
            comparison
                    .audit
                    .addSlicesBuilder()
                    .setStore(digest.store())
                    .setPosition(digest.position())
                    .setAppliedDirective(digest.appliedDirective())
                    .setDigest(digest.digest());
        }
        return comparison.audit.build();
    }

    private void compareKey(long key, long balance, long hubCredits, long ledgerSold) {
        boolean isIssuePending = Keys.isGiftCard(key) && !issues.containsKey(key) && !laterIssues.containsKey(key);
        long historySold = sold.get(key);
        long historyBalance = hubCredits + removeBalanceChange(key) + laterIssues.get(key);
        if (isIssuePending) {
            audit.setPendingGiftCardCount(audit.getPendingGiftCardCount() + 1);
            return;
        }
        countKey(key);
        if (balance != historyBalance) {
            addDifference(createDifference(key, historyBalance).setLedgerValue(balance));
        } else if (ledgerSold != historySold) {
            addDifference(createDifference(key, historySold).setIsSold(true).setLedgerValue(ledgerSold));
        }
    }

    private void reportKeysMissingFromLedger() {
        LongSortedSet keys = new LongAVLTreeSet(sold.keySet());
        keys.addAll(changes.keySet());
        keys.addAll(issues.keySet());
        keys.forEach(key -> addDifference(createDifference(key, removeBalanceChange(key))));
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
        return ShardAudit.Difference.newBuilder().setKey(key).setHistoryValue(historyValue);
    }

    private void addDifference(ShardAudit.Difference.Builder difference) {
        audit.setDifferenceCount(audit.getDifferenceCount() + 1);
        if (audit.getDifferencesCount() < MAX_LISTED_DIFFERENCE_COUNT) {
            audit.addDifferences(difference);
        }
    }
}
