package com.valmere.escrow.store.state;

import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Refusal;

/** Builds the outcomes of refused operations. */
final class Refusals {
    private Refusals() {}

    static Refusal.Builder of(Refusal.Code code) {
        return Refusal.newBuilder().setCode(code);
    }

    /** Drops what a replay of the refusal does not need: the basket, and the code of a card that was never issued. */
    static Outcome.Builder convertToRefusal(Outcome.Builder outcome, Refusal.Builder refusal) {
        EncodedRequest.Builder request = outcome.getRequest().toBuilder()
                .clearItemKeys()
                .clearQuantities()
                .clearUnitPrices()
                .clearPendingLines()
                .clearGiftCard();
        return outcome.setRequest(request)
                .setRefusal(refusal)
                .clearGiftCardCode()
                .clearFound()
                .clearFinalFound();
    }
}
