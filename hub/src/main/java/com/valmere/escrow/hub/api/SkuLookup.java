package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.SkuList;
import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.Problem;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the items that skus name. The forms of one UPC belong to different shards, so no shard can do that alone. Items
 * are never removed, so a result stays valid. The constructor may run off the event loop.
 */
final class SkuLookup {
    private final Map<String, List<String>> lookupSkusBySku = new LinkedHashMap<>();
    private final Map<Integer, List<String>> lookupSkusByShard;

    SkuLookup(Set<String> skus, int shardCount) {
        skus.forEach(sku -> lookupSkusBySku.put(sku, Skus.listLookupSkus(sku)));
        lookupSkusByShard = lookupSkusBySku.values().stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(sku -> Skus.getShard(sku, shardCount)));
    }

    static boolean hasOtherForms(String sku) {
        return Skus.listLookupSkus(sku).size() > 1;
    }

    /** Returns the sku with which a command or a query reaches the item {@code sku}, or {@code sku} if there is none. */
    static CompletableFuture<String> resolveSku(Shards shards, String sku, boolean allowsStale) {
        return hasOtherForms(sku)
                ? resolveInOrder(shards, sku, Skus.listLookupSkus(sku).iterator(), allowsStale)
                        .thenApply(knownSku -> knownSku.orElse(sku))
                : CompletableFuture.completedFuture(sku);
    }

    /** Like {@link #resolveSku}, but for an unknown item returns the form under which it must be created. */
    static CompletableFuture<String> resolveOrClaimSku(Shards shards, String sku) {
        if (!hasOtherForms(sku)) {
            return CompletableFuture.completedFuture(sku);
        }
        return resolveInOrder(shards, sku, Skus.listLookupSkus(sku).iterator(), false)
                .thenCompose(knownSku -> knownSku.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> new SkuClaims(Stream.of(sku), shards.count())
                                .submitClaims(shards)
                                .thenApply(claimedSkus -> claimedSkus.isEmpty() ? sku : claimedSkus.getFirst())));
    }

    /** Returns the refusal to create an item whose {@code sku} looks altered. */
    static Problem createAlteredSkuProblem(String field, String sku, String verbatimOption) {
        return Problem.ofInvalidField(
                field,
                "is " + Identifiers.describeIdentifier(sku) + "; to create exactly this sku, add " + verbatimOption);
    }

    /** Returns each shard's known skus, for {@link #resolveSkus}. */
    CompletableFuture<List<List<String>>> queryShards(Shards shards) {
        return Futures.awaitAll(lookupSkusByShard.entrySet().stream()
                .map(entry -> findKnownSkus(shards, entry.getKey(), entry.getValue(), false)));
    }

    /** Returns the skus that name no item in any form. Any thread may call it. */
    Stream<String> streamUnknownSkus(List<List<String>> knownSkusByShard) {
        Set<String> knownSkus = knownSkusByShard.stream().flatMap(List::stream).collect(Collectors.toSet());
        return lookupSkusBySku.entrySet().stream()
                .filter(entry -> entry.getValue().stream().noneMatch(knownSkus::contains))
                .map(Map.Entry::getKey);
    }

    /** Maps each sku that names an item to the sku with which a command reaches that item. Any thread may call it. */
    Map<String, String> resolveSkus(List<List<String>> knownSkusByShard) {
        return chooseKnownSkus(
                knownSkusByShard.stream().flatMap(List::stream).collect(Collectors.toCollection(HashSet::new)));
    }

    /** The first form of an unknown UPC counts as known for the later ones, so that one batch cannot create it twice. */
    private Map<String, String> chooseKnownSkus(Set<String> knownSkus) {
        Map<String, String> resolvedSkus = new HashMap<>();
        lookupSkusBySku.forEach((sku, lookupSkus) -> lookupSkus.stream()
                .filter(knownSkus::contains)
                .findFirst()
                .ifPresentOrElse(
                        knownSku -> resolvedSkus.put(sku, chooseSpelling(sku, knownSku)),
                        () -> knownSkus.add(lookupSkus.getFirst())));
        return resolvedSkus;
    }

    /** Asks one shard after another, so that an item under its own sku needs no other shard to be available. */
    private static CompletableFuture<Optional<String>> resolveInOrder(
            Shards shards, String sku, Iterator<String> lookupSkus, boolean allowsStale) {
        if (!lookupSkus.hasNext()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        String lookupSku = lookupSkus.next();
        return findKnownSkus(shards, Skus.getShard(lookupSku, shards.count()), List.of(lookupSku), allowsStale)
                .thenCompose(knownSkus -> knownSkus.isEmpty()
                        ? resolveInOrder(shards, sku, lookupSkus, allowsStale)
                        : CompletableFuture.completedFuture(Optional.of(chooseSpelling(sku, lookupSku))));
    }

    private static String chooseSpelling(String sku, String knownSku) {
        return Skus.canonicalize(sku).equals(knownSku) ? sku : knownSku;
    }

    private static CompletableFuture<List<String>> findKnownSkus(
            Shards shards, int shard, List<String> skus, boolean allowsStale) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setFindSkus(SkuList.newBuilder().addAllSkus(skus))
                .build();
        return shards.client().query(shard, query, allowsStale).thenApply(QueryResult::getKnownSkusList);
    }
}
