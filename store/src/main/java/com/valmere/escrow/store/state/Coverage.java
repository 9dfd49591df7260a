package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.store.log.Column;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.Shortage;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;

/** Compares the debits of a bounded operation with what the store may spend. Changes nothing. */
final class Coverage {
    private static final long NOT_DENIED = -1;

    private final StoreState state;
    private final Attempt attempt;
    private final List<Shortage> shortages = new ArrayList<>();

    Coverage(StoreState state, Attempt attempt) {
        this.state = state;
        this.attempt = attempt;
        sumDebits(attempt.getRequest())
                .long2LongEntrySet()
                .fastForEach(debit -> checkDebit(debit.getLongKey(), debit.getLongValue()));
    }

    boolean isCovered() {
        return shortages.isEmpty();
    }

    /** Returns the redeemed points that exceed the slice. For a covered operation, the allowance backs them. */
    long getOverdraft() {
        EncodedRequest request = attempt.getRequest();
        long points = request.getRedeemPoints();
        return points == 0 ? 0 : Math.max(0, points - state.getSlices().getSlice(request.getAccountKey()));
    }

    /** Returns the short debits for which a borrow has yet to say what the store could obtain. */
    Long2LongMap getBorrowableDebits() {
        Long2LongMap debits = new Long2LongLinkedOpenHashMap();
        for (Shortage shortage : shortages) {
            long key = shortage.getKey();
            if (state.getSessionOfKey(key).canBorrow(key) && findDenial(key) == NOT_DENIED) {
                debits.put(key, shortage.getRequested());
            }
        }
        return debits;
    }

    /** Items come first among the shortages, then points, then the gift card. The first one names the refusal. */
    Refusal.Builder createRefusal() {
        long key = shortages.getFirst().getKey();
        Refusal.Code balanceCode =
                Keys.isAccount(key) ? Refusal.Code.CODE_INSUFFICIENT_POINTS : Refusal.Code.CODE_INSUFFICIENT_FUNDS;
        return Refusals.of(Keys.isItem(key) ? Refusal.Code.CODE_INSUFFICIENT_STOCK : balanceCode)
                .addAllShortages(shortages);
    }

    private void checkDebit(long key, long quantity) {
        long spendable = state.getSlices().getSlice(key);
        if (spendable < quantity
                && Keys.isAccount(key)
                && !state.getSessionOfKey(key).isLive()) {
            spendable = state.getPartitionedPoints(key, attempt.getAllowance(), attempt.getDirectoryIndex());
        }
        if (spendable < quantity) {
            shortages.add(Shortage.newBuilder()
                    .setKey(key)
                    .setRequested(quantity)
                    .setAvailable(Math.max(spendable, findDenial(key)))
                    .build());
        }
    }

    private long findDenial(long key) {
        KeyQuantities denials = attempt.getDenials();
        for (int i = 0; i < denials.getKeysCount(); i++) {
            if (denials.getKeys(i) == key) {
                return denials.getQuantities(i);
            }
        }
        return NOT_DENIED;
    }

    static Long2LongLinkedOpenHashMap sumDebits(EncodedRequest request) {

        Column keys = new Column(request.getItemKeys());
        Column quantities = new Column(request.getQuantities());
        Long2LongLinkedOpenHashMap debits = new Long2LongLinkedOpenHashMap(quantities.countValues() + 2);
        while (keys.hasValue()) {
            debits.addTo(keys.readValue(), quantities.readValue());
        }
        if (request.getRedeemPoints() > 0) {
            debits.put(request.getAccountKey(), request.getRedeemPoints());
        }
        if (request.hasGiftCard()) {
            debits.put(request.getGiftCard().getKey(), request.getGiftCard().getAmount());
        }
        return debits;
    }
}
