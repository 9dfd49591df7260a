package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.Shortage;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;

/** Builds the outcomes of refused operations. */
final class Refusals {
    private Refusals() {}

    static Refusal.Builder of(Refusal.Code code) {
        return Refusal.newBuilder().setCode(code);
    }

    /** Names the card {@code key} in {@code refusal}, if it is one of several. */
    static Refusal.Builder addGiftCardIndex(
            Refusal.Builder refusal, List<Operation.GiftCardAmount> giftCards, long key) {
        int index =
                giftCards.stream().map(Operation.GiftCardAmount::key).toList().indexOf(key);
        return giftCards.size() > 1 && index >= 0 ? refusal.setGiftCardIndex(index) : refusal;
    }

    /** Raises each shortage of {@code refusal} by the {@code credits} of the operation that the refused one replaces. */
    static Refusal.Builder addCredits(Refusal.Builder refusal, Long2LongMap credits) {
        for (Shortage.Builder shortage : refusal.getShortagesBuilderList()) {
            long credit = credits.get(shortage.getKey());
            shortage.setRequested(shortage.getRequested() + credit).setAvailable(shortage.getAvailable() + credit);
        }
        return refusal;
    }

    /** Drops what a replay of the refusal does not need: the basket, and the code of a card that was never issued. */
    static Outcome.Builder convertToRefusal(Outcome.Builder outcome, Refusal.Builder refusal) {
        EncodedRequest.Builder request = outcome.getRequest().toBuilder()
                .clearItemKeys()
                .clearQuantities()
                .clearUnitPrices()
                .clearPendingLines()
                .clearGiftCard()
                .clearFurtherGiftCards();
        return outcome.setRequest(request)
                .setRefusal(refusal)
                .clearGiftCardCode()
                .clearFound()
                .clearUncovered()
                .clearFinalFound();
    }
}
