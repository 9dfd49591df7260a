package com.valmere.escrow.hub.archive.query;

import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Maps item keys to skus as imported, from pages of the ledger's catalog. A key's sku never changes, so only a page
 * that was still growing is ever loaded again. Confined to the event loop.
 */
public final class SkuCache {
    /** A shard's leader lacks an item that the history names, as after a restore. */
    public static final class MissingItemException extends UnavailableException {
        private static final long serialVersionUID = 1;

        private final long firstMissingKey;
        private final int shardCount;

        private MissingItemException(long firstMissingKey, int shardCount) {
            super("the catalog lacks the item of key " + firstMissingKey
                    + "; after a restore without a repository, its store supplies it when it reconnects");
            this.firstMissingKey = firstMissingKey;
            this.shardCount = shardCount;
        }

        /** Returns whether {@code itemKey} is that item, or a later one of its shard. */
        public boolean coversItem(long itemKey) {
            return itemKey >= firstMissingKey
                    && Keys.getShard(itemKey, shardCount) == Keys.getShard(firstMissingKey, shardCount);
        }
    }

    private static final int PAGE_SIZE = 1_000;

    private final LedgerClient ledger;
    private final int shardCount;
    /** By the key of the page's first item. */
    private final Long2ObjectOpenHashMap<CompletableFuture<List<String>>> pages = new Long2ObjectOpenHashMap<>();

    public SkuCache(LedgerClient ledger, int shardCount) {
        this.ledger = ledger;
        this.shardCount = shardCount;
    }

    /** Returns a thread-safe function that is defined for {@code itemKeys}. */
    public CompletableFuture<LongFunction<String>> loadSkus(LongCollection itemKeys) {
        Long2ObjectOpenHashMap<CompletableFuture<List<String>>> usedPages = new Long2ObjectOpenHashMap<>();
        Long2IntOpenHashMap minSizeByPage = new Long2IntOpenHashMap();
        itemKeys.forEach(key -> minSizeByPage.mergeInt(getPageKey(key), getIndexInPage(key) + 1, Math::max));
        minSizeByPage.keySet().forEach(pageKey -> usedPages.put(pageKey, getPage(pageKey, minSizeByPage.get(pageKey))));
        return CompletableFuture.allOf(usedPages.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> key -> usedPages.get(getPageKey(key)).resultNow().get(getIndexInPage(key)));
    }

    private CompletableFuture<List<String>> getPage(long pageKey, int minSize) {
        CompletableFuture<List<String>> cached =
                pages.getOrDefault(pageKey, CompletableFuture.completedFuture(List.of()));
        // This hub's replica usually has the page. It may be down, or lag behind the store that sold the item.
        CompletableFuture<List<String>> page = reloadIfShort(
                        reloadIfShort(cached, pageKey, minSize, true), pageKey, minSize, false)
                .thenApply(skus -> {
                    if (skus.size() < minSize) {
                        throw new MissingItemException(pageKey + (long) skus.size() * shardCount, shardCount);
                    }
                    return skus;
                });
        pages.put(pageKey, page);
        return page;
    }

    private CompletableFuture<List<String>> reloadIfShort(
            CompletableFuture<List<String>> page, long pageKey, int minSize, boolean allowStale) {
        return page.exceptionally(_ -> List.of())
                .thenCompose(skus -> skus.size() >= minSize
                        ? CompletableFuture.completedFuture(skus)
                        : queryPage(pageKey, allowStale));
    }

    private CompletableFuture<List<String>> queryPage(long pageKey, boolean allowStale) {
        Page.Builder page = Page.newBuilder()
                .setAfter(Keys.getItemIndex(pageKey, shardCount))
                .setLimit(PAGE_SIZE);
        LedgerQuery query = LedgerQuery.newBuilder().setListSkus(page).build();
        return ledger.query(Keys.getShard(pageKey, shardCount), query, allowStale)
                .thenApply(result -> List.copyOf(result.getCatalogPage().getSkusList()));
    }

    private long getPageKey(long itemKey) {
        return itemKey - (long) getIndexInPage(itemKey) * shardCount;
    }

    private int getIndexInPage(long itemKey) {
        return Keys.getItemIndex(itemKey, shardCount) % PAGE_SIZE;
    }
}
