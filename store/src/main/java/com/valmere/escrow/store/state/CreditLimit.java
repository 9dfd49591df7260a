package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.store.log.Column;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;

/**
 * Keeps every sum of credits far below 2^63, so that no sequence of valid requests can overflow a slice or a report and
 * halt all replicas. Only oversized credits count, so real traffic is never refused, even after the limit is reached.
 */
final class CreditLimit {
    private static final long OVERSIZED_CREDIT = 1L << 32;
    private static final long MAX_OVERSIZED_TOTAL = 1L << 56;

    private long oversizedTotal;

    CreditLimit(long oversizedTotal) {
        this.oversizedTotal = oversizedTotal;
    }

    long getOversizedTotal() {
        return oversizedTotal;
    }

    /**
     * Counts the quantities of {@code request}, or returns false if they would exceed the limit. A sale's debits count,
     * because its void credits them.
     */
    boolean admitRequest(EncodedRequest request) {
        long credit = request.getEarnPoints()
                + request.getRedeemPoints()
                + request.getReversePoints()
                + request.getRestorePoints()
                + request.getBalanceOperation().getAmount();
        for (Operation.GiftCardAmount card : RequestCodec.decodeGiftCards(request)) {
            credit += card.amount();
        }
        Column quantities = new Column(request.getQuantities());
        while (quantities.hasValue()) {
            credit = Math.addExact(credit, quantities.readValue());
        }
        for (int i = 0; i < request.getPendingLinesCount(); i++) {
            credit = Math.addExact(credit, request.getPendingLines(i).getQuantity());
        }
        if (credit < OVERSIZED_CREDIT) {
            return true;
        }
        if (credit > MAX_OVERSIZED_TOTAL - oversizedTotal) {
            return false;
        }
        oversizedTotal += credit;
        return true;
    }
}
