package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.ReturnedTotals;
import java.util.List;
import java.util.stream.IntStream;

/** Sums a sale's refunds for each of its gift cards, so that no card gets more than it paid. */
final class GiftCardRefunds {
    private GiftCardRefunds() {}

    static boolean namesOtherCard(Operation.Return saleReturn, EncodedRequest sale) {
        List<Operation.GiftCardAmount> payments = RequestCodec.decodeGiftCards(sale);
        return saleReturn.giftCards().stream().anyMatch(refund -> getAmount(payments, refund.key()) == 0);
    }

    /** Returns totals that have only the gift-card amounts of {@code earlier} plus those of {@code saleReturn}. */
    static ReturnedTotals.Builder addRefunds(ReturnedTotals earlier, Operation.Return saleReturn, EncodedRequest sale) {
        ReturnedTotals.Builder totals = ReturnedTotals.newBuilder()
                .setGiftCardAmount(earlier.getGiftCardAmount()
                        + getAmount(saleReturn.giftCards(), sale.getGiftCard().getKey()));
        for (int i = 0; i < sale.getFurtherGiftCardsCount(); i++) {
            long earlierAmount =
                    i < earlier.getFurtherGiftCardAmountsCount() ? earlier.getFurtherGiftCardAmounts(i) : 0;
            totals.addFurtherGiftCardAmounts(earlierAmount
                    + getAmount(
                            saleReturn.giftCards(), sale.getFurtherGiftCards(i).getKey()));
        }
        return totals;
    }

    /** @param totals has the result of {@link #addRefunds} */
    static boolean exceedsPayment(ReturnedTotals totals, EncodedRequest sale) {
        return totals.getGiftCardAmount() > sale.getGiftCard().getAmount()
                || IntStream.range(0, sale.getFurtherGiftCardsCount())
                        .anyMatch(i -> totals.getFurtherGiftCardAmounts(i)
                                > sale.getFurtherGiftCards(i).getAmount());
    }

    private static long getAmount(List<Operation.GiftCardAmount> giftCards, long key) {
        return giftCards.stream()
                .filter(card -> card.key() == key)
                .mapToLong(Operation.GiftCardAmount::amount)
                .sum();
    }
}
