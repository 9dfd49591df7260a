package com.valmere.escrow.admin.importing;

import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Skus;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The stores and items to which the rows of a file may refer.
 *
 * @param isKnownSku takes a canonical sku
 */
public record ChainKeys(IntPredicate isKnownStore, Predicate<String> isKnownSku, GiftCardHasher giftCardHasher) {
    /** For validation without a hub. */
    public static final ChainKeys ANY = new ChainKeys(_ -> true, _ -> true);

    public ChainKeys(IntPredicate isKnownStore, Predicate<String> isKnownSku) {
        this(isKnownStore, isKnownSku, GiftCardHasher.createInsecure());
    }

    public static ChainKeys ofGiftCardSecret(byte[] secret) {
        return new ChainKeys(ANY.isKnownStore, ANY.isKnownSku, new GiftCardHasher(secret));
    }

    /** Fetches the keys that an import of {@code subject} checks. Demand needs the skus only to match their spellings. */
    public static ChainKeys fetchKeys(HubClient hubs, CsvImport.Subject subject) {
        return switch (subject) {
            case PRODUCTS -> ANY;
            case GIFT_CARDS ->
                throw new IllegalArgumentException("no hub has the secret that subject " + subject + " needs");
            case DEMAND -> new ChainKeys(ANY.isKnownStore, fetchSkus(hubs)::contains);
            case ACCOUNTS -> new ChainKeys(fetchStores(hubs)::contains, ANY.isKnownSku);
            case STOCK -> new ChainKeys(fetchStores(hubs)::contains, fetchSkus(hubs)::contains);
        };
    }

    private static Set<Integer> fetchStores(HubClient hubs) {
        return hubs.listStores().stream().map(HubClient.Store::store).collect(Collectors.toSet());
    }

    private static Set<String> fetchSkus(HubClient hubs) {
        return hubs.streamList("/v1/items", "items", QueryParameters.MAX_LIMIT)
                .map(item -> Skus.canonicalize(item.required("sku").asString()))
                .collect(Collectors.toSet());
    }
}
