package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.audit.HistorySums;
import com.valmere.escrow.hub.wire.SumPage;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockSums;
import com.valmere.escrow.protocol.wire.KeySums;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * The net effect of some operations and reports of one store on one shard's keys. It omits the slices, which a rebuild drops. Not
 * thread-safe.
 */
final class NetSums {
    private final LongPredicate isOwnKey;
    private final KeySumsBuilder sums = new KeySumsBuilder();

    /** Only of accounts and gift cards. */
    private final HistorySums balanceSums = new HistorySums();

    NetSums(LongPredicate isOwnKey) {
        this.isOwnKey = isOwnKey;
    }

    static KeySums subtractSums(KeySums minuend, KeySums subtrahend) {
        NetSums difference = new NetSums(_ -> true);
        difference.addSums(minuend);
        difference.sums.subtractAll(subtrahend);
        return difference.build();
    }

    void addOperation(RecordedOperation recorded) {
        StockSums.addOperation(sums, recorded);
        balanceSums.addOperation(recorded, key -> !Keys.isItem(key));
    }

    void addSums(KeySums added) {
        sums.addAll(added);
    }

    void addEffect(StockEffect effect) {
        sums.addEffect(effect);
    }

    /** Returns a row for each key with an effect. No debit or credit in it is negative. */
    KeySums build() {
        return buildRows(_ -> false);
    }

    /**
     * Like {@link #build}, with a row also for each account or gift card whose changes cancel out. A shard that lacks it then creates
     * its unregistered row, as it does for the store's own report.
     */
    KeySums buildWithAllBalances() {
        return buildRows(key -> !Keys.isItem(key));
    }

    private KeySums buildRows(LongPredicate isKeptWithoutEffect) {
        KeySumsBuilder total = new KeySumsBuilder();
        total.addAll(sums.build());
        balanceSums.getSums(SumPage.Kind.KIND_CHANGE).forEach(total::addCredited);
        KeySumsBuilder result = new KeySumsBuilder();
        KeySumsReader.forEach(total.build(), sum -> {
            KeySum net = createNetSum(sum);
            if (isOwnKey.test(sum.key) && (hasEffect(net) || isKeptWithoutEffect.test(sum.key))) {
                result.addSum(net);
            }
        });
        return result.build();
    }

    private static KeySum createNetSum(KeySum sum) {
        KeySum net = new KeySum();
        long debit = sum.spent + sum.overdraft;
        long sold = Keys.isItem(sum.key) ? debit - sum.unsold : 0;
        long otherChange = sum.credited - debit + sold;
        net.key = sum.key;
        net.spent = Math.max(0, sold) + Math.max(0, -otherChange);
        net.credited = Math.max(0, -sold) + Math.max(0, otherChange);
        net.unsold = Keys.isItem(sum.key) ? net.spent - sold : 0;
        net.isCarried = Keys.isItem(sum.key);
        net.isDelivered = sum.isDelivered;
        net.stockChange = sum.stockChange;
        net.found = sum.found;
        net.foundSinceCount = sum.foundSinceCount;
        net.openFound = sum.openFound;
        net.drawn = sum.drawn;
        net.lastDrawMs = sum.lastDrawMs;
        net.drawnInHand = sum.drawnInHand;
        net.unfilled = sum.unfilled;
        net.delivered = sum.delivered;
        net.withdrawn = sum.withdrawn;
        net.coveredFound = sum.coveredFound;
        net.countTotal = sum.countTotal;
        net.differences = sum.differences;
        return net;
    }

    private static boolean hasEffect(KeySum net) {
        return !net.differences.isEmpty()
                || LongStream.of(
                                net.spent,
                                net.credited,
                                net.stockChange,
                                net.found,
                                net.foundSinceCount,
                                net.openFound,
                                net.drawn,
                                net.unfilled,
                                net.delivered,
                                net.withdrawn,
                                net.coveredFound,
                                net.countTotal)
                        .anyMatch(value -> value != 0);
    }
}
