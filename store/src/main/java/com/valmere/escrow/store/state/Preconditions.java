package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.store.log.Column;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.Refusal;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds the refusals that depend on neither the partition rule nor a slice. Changes nothing. */
record Preconditions(
        StoreState state,
        Attempt attempt,
        EncodedRequest request,
        @Nullable Orders orders) {
    Refusal.@Nullable Builder findRefusal(Operation operation, Identity identity) {
        if (state.isRetired()) {
            return Refusals.of(Refusal.Code.CODE_STORE_RETIRED);
        }
        if (Reversals.isVoid(state.getLog().findLastReversal(identity))
                || state.getLog().hasEarlyVoid(identity)
                || state.isVoidedByRestartPoint(identity)) {
            return Refusals.of(Refusal.Code.CODE_VOIDED);
        }
        if (attempt.getUnknownSkusCount() > 0 && !canDeferUnknownSkus()) {
            return Refusals.of(Refusal.Code.CODE_UNKNOWN_ITEM).addAllSkus(attempt.getUnknownSkusList());
        }
        return switch (operation) {
            case Operation.Sale sale -> checkSale(sale);
            case BalanceOperation change -> state.getBlockedBalances().checkBalanceOperation(change, attempt);
            default -> null;
        };
    }

    private Refusal.@Nullable Builder checkSale(Operation.Sale sale) {
        Refusal.Builder refusal = checkBlockedItems();
        if (refusal == null && orders != null) {
            refusal = orders.findRefusal();
        }
        return refusal == null ? state.getBlockedBalances().checkSale(sale) : refusal;
    }

    /** A store that is not connected cannot tell a wrong sku from that of an item which was created during the cut. */
    private boolean canDeferUnknownSkus() {
        return request.getPendingLinesCount() > 0
                && !request.getIsFound()
                && state.getMode() != Mode.CONNECTED
                && state.getPendingDeliveries().hasCapacityFor(request);
    }

    private Refusal.@Nullable Builder checkBlockedItems() {
        Column keys = new Column(request.getItemKeys());
        while (keys.hasValue()) {
            if (state.isBlocked(keys.readValue())) {
                return Refusals.of(Refusal.Code.CODE_ITEM_BLOCKED)
                        .addAllSkus(LongStream.of(new Column(request.getItemKeys()).readAllValues())
                                .distinct()
                                .filter(state::isBlocked)
                                .mapToObj(state.getCatalog()::getSku)
                                .toList());
            }
        }
        return null;
    }
}
