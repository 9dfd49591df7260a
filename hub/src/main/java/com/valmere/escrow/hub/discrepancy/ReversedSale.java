package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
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

    /** Returns what the reversals undid beyond the sale, or null if that is nothing. */
    @Nullable
    ExcessReturn computeExcess() {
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
        }
        if (sale != null) {
            sale.lines().forEach(line -> excessByItem.addTo(line.itemKey(), -line.quantity()));
            reversedByAccount.addTo(sale.accountKey(), -sale.earnPoints());
            restoredByAccount.addTo(sale.accountKey(), -sale.redeemPoints());
            if (sale.giftCard() != null) {
                refundedByCard.addTo(sale.giftCard().key(), -sale.giftCard().amount());
            }
        }
        excessByItem.values().removeIf(quantity -> quantity <= 0);
        long reversedPoints = sumPositiveValues(reversedByAccount);
        long restoredPoints = sumPositiveValues(restoredByAccount);
        long giftCardAmount = sumPositiveValues(refundedByCard);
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

    private static long sumPositiveValues(Long2LongMap quantityByKey) {
        return quantityByKey
                .values()
                .longStream()
                .filter(quantity -> quantity > 0)
                .sum();
    }
}
