package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import org.jspecify.annotations.Nullable;

/** Finds without a commit that a sale must borrow. Such an attempt would record nothing, so it needs no consensus. */
public final class ShortagePreview {
    private ShortagePreview() {}

    /** Returns null if {@code attempt} should be committed instead. Changes nothing. */
    public static Result.@Nullable NeedsBorrow findShortage(StoreState state, int store, Attempt attempt) {
        EncodedRequest request = attempt.getRequest();
        // Other balance operations may be rejected before their borrow. A night's expiries are the ones that are many.
        boolean isExpiry = request.hasBalanceOperation()
                && RequestCodec.decodeBalanceOperation(request).kind() == BalanceOperation.Kind.EXPIRY;
        if ((request.getType() != EncodedRequest.Type.TYPE_SALE && !isExpiry) || RequestCodec.isReplacement(request)) {
            return null;
        }
        try {
            Coverage coverage = new Coverage(state, attempt);
            return coverage.isCovered() ? null : new Evaluation(state, store, attempt).findShortage(coverage);
        } catch (CorruptStateException _) {
            // The committed attempt reads the same file, and the replica then repairs it.
            return null;
        }
    }
}
