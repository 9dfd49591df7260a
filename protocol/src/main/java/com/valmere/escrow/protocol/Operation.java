package com.valmere.escrow.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a till asks its store to do, with items, accounts and gift cards resolved to {@link Keys}. */
public sealed interface Operation {
    /** The value of an {@code accountKey} when the request names no account. */
    long NO_ACCOUNT = 0;

    record Sale(
            List<Line> lines,
            long accountKey,
            long earnPoints,
            long redeemPoints,
            @Nullable GiftCardAmount giftCard) implements Operation {}

    record VoidSale(Identity original) implements Operation {}

    record Return(
            List<Line> lines,
            long accountKey,
            long reversePoints,
            boolean restock,
            @Nullable OriginalSale original) implements Operation {}

    /** {@code isFound} marks goods that were on the shelf but not in the ledger. */
    record Delivery(List<Line> lines, boolean isFound) implements Operation {}

    record WriteOff(List<Line> lines) implements Operation {}

    record AccountSignup(long accountKey) implements Operation {}

    record GiftCardIssue(GiftCardAmount giftCard) implements Operation {}

    record SupplierCharge(String supplier, long amount) implements Operation {}

    /** {@code codeSuffix} is the last four characters of the code: all that history shows of it. */
    record GiftCardAmount(long key, String codeSuffix, long amount) {}

    record OriginalSale(int store, Identity identity) {}
}
