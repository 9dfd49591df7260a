package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.UnitOrigin;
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

    /** A void belongs to the connected part if the origin of its units does. It stays unsettled only if it is in a cut itself. */
    void addVoidedUnits(KeySumsBuilder sums, LogRecord record, UnitOrigin units) {
        boolean isInCut = isInCut(record);
        if (units.getIsConnected() == isInCut) {
            long change = isInCut ? -units.getQuantity() : units.getQuantity();
            sums.addConnectedSpent(units.getKey(), change);
            sums.addSettledSpent(units.getKey(), -change);
        }
    }

    private static boolean isInCut(LogRecord record) {
        return record.getOutcome().getMode() == SessionMode.SESSION_MODE_PARTITIONED;
    }

    void addEffect(KeySumsBuilder sums, LogRecord record, Effects.Sum sum, long key, long quantity) {
        boolean isSpent = sum == Effects.Sum.SPENT || sum == Effects.Sum.SPENT_STOCK || sum == Effects.Sum.OVERDRAFT;
        boolean isInCut = isInCut(record);
        if ((isSpent || sum == Effects.Sum.UNSOLD) && Keys.isItem(key)) {
            long sold = isSpent ? quantity : -quantity;
            if (!isInCut) {
                sums.addConnectedSpent(key, sold);
            } else if (record.getPosition() <= settledPosition) {
                sums.addSettledSpent(key, sold);
            }
        }
        if (isInCut && record.getPosition() > Math.max(settledPosition, compensatedPositionByKey.get(key))) {
            if (isSpent) {
                sums.addUnsettledDebit(key, quantity);
            } else if (sum == Effects.Sum.CREDITED) {
                sums.addUnsettledDebit(key, -quantity);
            }
        }
    }
}
