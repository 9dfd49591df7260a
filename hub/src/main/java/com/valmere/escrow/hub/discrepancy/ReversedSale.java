package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.Operation.GiftCardAmount;
import com.valmere.escrow.protocol.Operation.OriginalSale;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sale and its distinct reversals.
 *
 * @param sale null if the archive has no sale with the identity of {@code original}
 */
record ReversedSale(OriginalSale original, Operation.@Nullable Sale sale, List<Reversal> reversals) {
    /** What the reversals undid, minus what the sale did. */
    private record Totals(
            Long2LongMap quantityByItem,
            Long2LongMap reversedByAccount,
            Long2LongMap restoredByAccount,
            Long2LongMap refundedByCard) {}

    static Identity getOriginalIdentity(Reversal reversal) {
        return new Identity(reversal.getOriginalTill(), reversal.getOriginalSequence());
    }

    /** Returns the id of the {@link ExcessReturn} of {@code original}: a positive 62-bit hash. */
    static long computeId(OriginalSale original) {
        long hash = HashCommon.murmurHash3(HashCommon.murmurHash3((long) original.store())
                + original.identity().sequence());
        for (char character : original.identity().till().toCharArray()) {
            hash = HashCommon.murmurHash3(hash + character);
        }
        return (hash >>> 2) + 1;
    }

    /** Returns this sale with only the unchecked returns that refund points or a gift card. */
    ReversedSale retainRefunds() {
        return new ReversedSale(
                original,
                sale,
                reversals.stream()
                        .filter(reversal -> !reversal.getIsVoid()
                                && !reversal.getIsRefundChecked()
                                && reversal.getRestoredPoints() + reversal.getGiftCardAmount() > 0)
                        .toList());
    }

    /** Returns what these reversals have left of the sale, with {@code nextReversals} in their place. */
    ReversedSale withNextReversals(List<Reversal> nextReversals) {
        if (sale == null) {
            return new ReversedSale(original, null, nextReversals);
        }
        Totals excess = computeTotals();
        List<Line> lines = excess.quantityByItem().long2LongEntrySet().stream()
                .filter(entry -> entry.getLongValue() < 0)
                .map(entry -> new Line(entry.getLongKey(), -entry.getLongValue(), Line.NO_PRICE))
                .toList();
        List<GiftCardAmount> cards = sale.giftCards().stream()
                .map(card -> new GiftCardAmount(
                        card.key(), card.codeSuffix(), getRemainder(excess.refundedByCard(), card.key())))
                .toList();
        Operation.Sale remainder = new Operation.Sale(
                lines,
                sale.accountKey(),
                getRemainder(excess.reversedByAccount(), sale.accountKey()),
                getRemainder(excess.restoredByAccount(), sale.accountKey()),
                cards,
                false,
                Fulfillment.DEFAULT);
        return new ReversedSale(original, remainder, nextReversals);
    }

    /** Returns what the reversals undid beyond the sale, or null if that is nothing. */
    @Nullable
    ExcessReturn computeExcess() {
        Totals totals = computeTotals();
        Long2LongMap excessByItem = totals.quantityByItem();
        excessByItem.values().removeIf(quantity -> quantity <= 0);
        long reversedPoints = sumPositiveValues(totals.reversedByAccount());
        long restoredPoints = sumPositiveValues(totals.restoredByAccount());
        long giftCardAmount = sumPositiveValues(totals.refundedByCard());
        if (excessByItem.isEmpty() && reversedPoints + restoredPoints + giftCardAmount == 0) {
            return null;
        }
        return ExcessReturn.newBuilder()
                .setId(computeId(original))
                .setIsOriginalFound(sale != null)
                .addAllReversals(reversals)
                .addAllItemKeys(excessByItem.keySet())
                .addAllQuantities(excessByItem.values())
                .setPoints(reversedPoints)
                .setRestoredPoints(restoredPoints)
                .setGiftCardAmount(giftCardAmount)
                .build();
    }

    private Totals computeTotals() {
        Long2LongAVLTreeMap excessByItem = new Long2LongAVLTreeMap();
        Long2LongAVLTreeMap reversedByAccount = new Long2LongAVLTreeMap();
        Long2LongAVLTreeMap restoredByAccount = new Long2LongAVLTreeMap();
        Long2LongAVLTreeMap refundedByCard = new Long2LongAVLTreeMap();
        for (Reversal reversal : reversals) {
            for (int i = 0; i < reversal.getItemKeysCount(); i++) {
                excessByItem.addTo(reversal.getItemKeys(i), reversal.getQuantities(i));
            }
            reversedByAccount.addTo(reversal.getAccountKey(), reversal.getReversedPoints());
            restoredByAccount.addTo(reversal.getAccountKey(), reversal.getRestoredPoints());
            refundedByCard.addTo(reversal.getGiftCardKey(), reversal.getGiftCardAmount());
            for (int i = 0; i < reversal.getFurtherGiftCardKeysCount(); i++) {
                refundedByCard.addTo(reversal.getFurtherGiftCardKeys(i), reversal.getFurtherGiftCardAmounts(i));
            }
        }
        if (sale != null) {
            sale.lines().forEach(line -> excessByItem.addTo(line.itemKey(), -line.quantity()));
            reversedByAccount.addTo(sale.accountKey(), -sale.earnPoints());
            restoredByAccount.addTo(sale.accountKey(), -sale.redeemPoints());
            sale.giftCards().forEach(card -> refundedByCard.addTo(card.key(), -card.amount()));
        }
        return new Totals(excessByItem, reversedByAccount, restoredByAccount, refundedByCard);
    }

    private static long getRemainder(Long2LongMap excessByKey, long key) {
        return Math.max(0, -excessByKey.get(key));
    }

    private static long sumPositiveValues(Long2LongMap quantityByKey) {
        return quantityByKey
                .values()
                .longStream()
                .filter(quantity -> quantity > 0)
                .sum();
    }
}
