package com.valmere.escrow.hub.audit;

import com.valmere.escrow.protocol.SliceDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of comparing one hub's ledger with its own archive, as the API returns it.
 *
 * @param error why the hub could not be audited, in which case all counts are 0
 * @param pendingGiftCardCount cards that were not compared, because their issue is not archived yet
 * @param differences the first few of {@code differenceCount}
 * @param unbookedStores rebuilt stores whose lost operations may explain differences
 * @param forkedStores the stores whose history differs between the hubs; each counts in {@code differenceCount}
 * @param unreportedStores the stores that were retired by force, and whose last operations the hubs may lack
 * @param salvagedStores the stores of which a salvage has left a gap, an unconfirmed operation or an uncertain item
 * @param slices what each store should hold; a session with a directive in flight is omitted
 */
public record HubAudit(
        int hub,
        @Nullable String error,
        long operationCount,
        long itemCount,
        long accountCount,
        long giftCardCount,
        long pendingGiftCardCount,
        long differenceCount,
        List<Difference> differences,
        List<Integer> unbookedStores,
        List<Integer> forkedStores,
        List<Integer> unreportedStores,
        List<Integer> salvagedStores,
        List<SliceDigest> slices) {
    /**
     * @param kind "item", "account" or "gift_card"
     * @param name the sku, the account or the gift card's key in hexadecimal
     * @param field "balance", "sold", "unlocated", "found", "drawn", "gain" or "loss"
     * @param ledgerValue null if the ledger lacks the key
     */
    public record Difference(
            String kind,
            String name,
            String field,
            @Nullable Long ledgerValue,
            long historyValue) {}

    public HubAudit withoutSlices() {
        return copyWith(differenceCount, forkedStores, unreportedStores, List.of());
    }

    HubAudit withForkedStores(List<Integer> stores) {
        return copyWith(differenceCount + stores.size(), stores, unreportedStores, slices);
    }

    HubAudit withUnreportedStores(List<Integer> stores) {
        return copyWith(differenceCount, forkedStores, stores, slices);
    }

    private HubAudit copyWith(
            long newDifferenceCount,
            List<Integer> newForkedStores,
            List<Integer> newUnreportedStores,
            List<SliceDigest> newSlices) {
        return new HubAudit(
                hub,
                error,
                operationCount,
                itemCount,
                accountCount,
                giftCardCount,
                pendingGiftCardCount,
                newDifferenceCount,
                differences,
                unbookedStores,
                newForkedStores,
                newUnreportedStores,
                salvagedStores,
                newSlices);
    }

    static HubAudit ofError(int hub, String error) {
        return new HubAudit(
                hub, error, 0, 0, 0, 0, 0, 0, List.of(), List.of(), List.of(), List.of(), List.of(), List.of());
    }
}
