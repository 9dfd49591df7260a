package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.state.CompensationLog;
import com.valmere.escrow.store.wire.LogRecord;

/** Adds the sums by which a restored shard tells the debits that its lost ledger had handled from those that can be a new overrun. */
record RestoredBacklogSums(long settledPosition, long maxMergedPosition) {
    RestoredBacklogSums(CompensationLog log) {
        this(log.getSettledPosition(), log.getMaxMergedPosition());
    }

    void addEffect(KeySumsBuilder sums, LogRecord record, Effects.Sum sum, long key, long quantity) {
        boolean isSpent = sum == Effects.Sum.SPENT || sum == Effects.Sum.SPENT_STOCK;
        boolean isInCut = record.getOutcome().getMode() == SessionMode.SESSION_MODE_PARTITIONED;
        if ((isSpent || sum == Effects.Sum.UNSOLD) && Keys.isItem(key)) {
            long sold = isSpent ? quantity : -quantity;
            if (!isInCut) {
                sums.addConnectedSpent(key, sold);
            } else if (record.getPosition() <= settledPosition) {
                sums.addSettledSpent(key, sold);
            }
        }
        if (isInCut && record.getPosition() > maxMergedPosition) {
            if (isSpent || sum == Effects.Sum.OVERDRAFT) {
                sums.addUnmergedDebit(key, quantity);
            } else if (sum == Effects.Sum.CREDITED) {
                sums.addUnmergedDebit(key, -quantity);
            }
        }
    }
}
