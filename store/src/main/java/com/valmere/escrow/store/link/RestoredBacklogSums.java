package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.state.CompensationLog;
import com.valmere.escrow.store.wire.LogRecord;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Adds the sums by which a restored shard tells the debits that its lost ledger had handled from those that can be a new overrun.
 *
 * @param compensatedPositionByKey the merged position of the store's last compensation of each key
 */
record RestoredBacklogSums(long settledPosition, Long2LongMap compensatedPositionByKey) {
    RestoredBacklogSums(CompensationLog log) {
        this(log.getSettledPosition(), new Long2LongOpenHashMap());
        log.listCopiesFrom(log.getSettledPosition())
                .forEach(
                        copy -> compensatedPositionByKey.mergeLong(copy.getKey(), copy.getMergedPosition(), Math::max));
    }

    static boolean voidsConnectedSale(LogRecord record) {
        return record.getOutcome().hasVoidedSaleMode()
                && record.getOutcome().getVoidedSaleMode() != SessionMode.SESSION_MODE_PARTITIONED;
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
            // A void belongs to the connected part if its sale does. It stays unsettled only if it is in a cut itself.
            if (record.getOutcome().hasVoidedSaleMode() && voidsConnectedSale(record) == isInCut) {
                sums.addConnectedSpent(key, isInCut ? sold : -sold);
                sums.addSettledSpent(key, isInCut ? -sold : sold);
            }
        }
        if (isInCut && record.getPosition() > Math.max(settledPosition, compensatedPositionByKey.get(key))) {
            if (isSpent || sum == Effects.Sum.OVERDRAFT) {
                sums.addUnsettledDebit(key, quantity);
            } else if (sum == Effects.Sum.CREDITED) {
                sums.addUnsettledDebit(key, -quantity);
            }
        }
    }
}
