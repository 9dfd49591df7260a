package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.ReturnedTotals;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a void or a return against the original that it names at this store, so that together they never undo more
 * than the original did. Each method returns a refusal code, or completes the outcome and returns null.
 */
final class Reversals {
    private final StoreState state;
    private final Identity identity;
    private final @Nullable LogRecord original;
    private final @Nullable LogRecord lastReversal;

    Reversals(StoreState state, Identity originalIdentity) {
        this.state = state;
        this.identity = originalIdentity;
        this.original = state.getLog().findOutcome(originalIdentity);
        this.lastReversal = state.getLog().findLastReversal(originalIdentity);
    }

    /** A void of a refused or unseen sale succeeds and undoes nothing: the till does not know the sale's outcome. */
    Refusal.@Nullable Code prepareVoid(Outcome.Builder outcome) {
        if (lastReversal != null) {
            return isVoided() ? Refusal.Code.CODE_ALREADY_VOIDED : Refusal.Code.CODE_EXCEEDS_ORIGINAL;
        }
        if (isOtherOperation()) {
            return Refusal.Code.CODE_NOT_A_SALE;
        }
        if (original == null) {
            return state.getLog().isExpired(identity) ? Refusal.Code.CODE_ORIGINAL_EXPIRED : null;
        }
        if (!original.getOutcome().hasRefusal()) {
            EncodedRequest sale = original.getOutcome().getRequest();
            outcome.setVoidedSale(sale).setOverdraft(original.getOutcome().getOverdraft());
            restoreAllowance(sale, original.getPosition());
        }
        return null;
    }

    /** A return whose original is unseen or has expired is accepted, and the hub checks it against the archive. */
    Refusal.@Nullable Code prepareReturn(Operation.Return saleReturn, Outcome.Builder outcome) {
        if (isOtherOperation()) {
            return Refusal.Code.CODE_NOT_A_SALE;
        }
        if (isVoided() || (original != null && original.getOutcome().hasRefusal())) {
            return Refusal.Code.CODE_EXCEEDS_ORIGINAL;
        }
        if (original == null) {
            return null;
        }
        ReturnedTotals earlier = lastReversal == null
                ? ReturnedTotals.getDefaultInstance()
                : lastReversal.getOutcome().getReturnedTotals();
        ReturnedTotals totals = addReturn(earlier, saleReturn);
        EncodedRequest sale = original.getOutcome().getRequest();
        boolean isOtherAccount = saleReturn.reversePoints() > 0 && saleReturn.accountKey() != sale.getAccountKey();
        if (isOtherAccount || exceedsSale(totals, sale)) {
            return Refusal.Code.CODE_EXCEEDS_ORIGINAL;
        }
        outcome.setReturnedTotals(totals);
        return null;
    }

    private boolean isVoided() {
        return lastReversal != null && !lastReversal.getOutcome().hasReturnedTotals();
    }

    private boolean isOtherOperation() {
        return original == null
                ? state.getIntents().findIntent(identity) != null
                : original.getOutcome().getRequest().getType() != EncodedRequest.Type.TYPE_SALE;
    }

    private void restoreAllowance(EncodedRequest sale, long salePosition) {
        int shard = state.getShard(sale.getAccountKey());
        if (sale.getRedeemPoints() > 0 && salePosition > state.getSession(shard).getMergedPosition()) {
            state.getSpending(shard).removeSpending(sale.getAccountKey(), sale.getRedeemPoints());
        }
    }

    private static ReturnedTotals addReturn(ReturnedTotals earlier, Operation.Return saleReturn) {
        Long2LongLinkedOpenHashMap quantities = new Long2LongLinkedOpenHashMap();
        for (int i = 0; i < earlier.getItems().getKeysCount(); i++) {
            quantities.put(earlier.getItems().getKeys(i), earlier.getItems().getQuantities(i));
        }
        for (Line line : saleReturn.lines()) {
            quantities.addTo(line.itemKey(), line.quantity());
        }
        return ReturnedTotals.newBuilder()
                .setItems(KeyQuantities.newBuilder()
                        .addAllKeys(quantities.keySet())
                        .addAllQuantities(quantities.values()))
                .setPoints(Math.addExact(earlier.getPoints(), saleReturn.reversePoints()))
                .build();
    }

    private static boolean exceedsSale(ReturnedTotals totals, EncodedRequest sale) {
        Long2LongMap sold = Coverage.sumDebits(sale);
        KeyQuantities returned = totals.getItems();
        for (int i = 0; i < returned.getKeysCount(); i++) {
            if (returned.getQuantities(i) > sold.get(returned.getKeys(i))) {
                return true;
            }
        }
        return totals.getPoints() > sale.getEarnPoints();
    }
}
