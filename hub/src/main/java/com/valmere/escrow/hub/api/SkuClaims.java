package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.SkuList;
import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes concurrent requests that create one UPC agree on its form, which a {@link SkuLookup} alone cannot. The constructor
 * may run off the event loop.
 */
final class SkuClaims {
    private final Map<Integer, List<String>> skusByShard;

    /** A sku that looks altered claims nothing, because it creates no item. */
    SkuClaims(Stream<String> unknownSkus, int shardCount) {
        skusByShard = unknownSkus
                .filter(sku -> SkuLookup.hasOtherForms(sku)
                        && Identifiers.findDefect(sku).isEmpty())
                .collect(Collectors.groupingBy(sku -> Skus.getShard(Skus.getPrimarySku(sku), shardCount)));
    }

    /** Returns the forms under which the items must be created. */
    CompletableFuture<List<String>> submitClaims(Shards shards) {
        return Futures.awaitAll(skusByShard.entrySet().stream()
                        .map(entry -> shards.submit(
                                entry.getKey(),
                                LedgerCommand.newBuilder()
                                        .setClaimSkus(SkuList.newBuilder().addAllSkus(entry.getValue())))))
                .thenApply(results -> results.stream()
                        .flatMap(result -> result.getClaimedSkusList().stream())
                        .toList());
    }
}
