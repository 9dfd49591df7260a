package com.valmere.escrow.hub.availability;

import com.valmere.escrow.hub.ledger.LedgerStockReader;
import com.valmere.escrow.hub.ledger.LedgerStockReader.ItemStock;
import com.valmere.escrow.hub.ledger.LedgerStockReader.StoreState;
import com.valmere.escrow.hub.wire.AvailabilityQuery;
import com.valmere.escrow.hub.wire.AvailabilityResult;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers one query in steps that fit between two ledger commands. It reads the stores first, so that a store's records are
 * never older than its mode says.
 */
final class QueryExecution {
    private static final int MAX_CELLS_PER_STEP = 128;

    private final AvailabilityQuery query;
    private final LedgerStockReader reader;
    private final ToLongFunction<StoreState> silenceMs;
    private final AvailabilityResult.Builder result = AvailabilityResult.newBuilder();
    private @Nullable List<StoreState> stores;
    private int nextSkuIndex;
    private int nextStoreIndex;

    QueryExecution(AvailabilityQuery query, LedgerStockReader reader, ToLongFunction<StoreState> silenceMs) {
        this.query = query;
        this.reader = reader;
        this.silenceMs = silenceMs;
    }

    /** Returns the result, or null if a command has interrupted the reading. The next call continues from there. */
    AvailabilityResult.@Nullable Builder tryFinish() {
        if (stores == null) {
            stores = reader.tryReadStores(query.getStoresList(), query.getMaxStoreCount() + 1);
            if (stores == null) {
                return null;
            }
            if (stores.size() > query.getMaxStoreCount()) {
                return result.setTooManyStores(true);
            }
            stores.forEach(store ->
                    result.addStores(store.store()).addModes(store.mode()).addSilencesMs(silenceMs.applyAsLong(store)));
        }
        while (nextSkuIndex < query.getSkusCount()) {
            if (!tryReadCells(stores)) {
                return null;
            }
        }
        return result;
    }

    /** Reads several items at all stores, or one item at some of them. */
    private boolean tryReadCells(List<StoreState> allStores) {
        int skuCount = Math.max(1, MAX_CELLS_PER_STEP / Math.max(1, allStores.size()));
        int endSkuIndex = Math.min(query.getSkusCount(), nextSkuIndex + skuCount);
        int endStoreIndex = Math.min(allStores.size(), nextStoreIndex + MAX_CELLS_PER_STEP);
        List<StoreState> stepStores = allStores.subList(nextStoreIndex, endStoreIndex);
        List<Optional<ItemStock>> items =
                reader.tryReadItems(query.getSkusList().subList(nextSkuIndex, endSkuIndex), stepStores);
        if (items == null) {
            return false;
        }
        for (Optional<ItemStock> item : items) {
            if (nextStoreIndex == 0) {
                result.addFirstCells(item.isPresent() ? result.getStocksCount() : -1);
            }
            item.ifPresent(stock -> addCells(stock, stepStores));
        }
        boolean hasMoreStores =
                endStoreIndex < allStores.size() && items.getFirst().isPresent();
        nextStoreIndex = hasMoreStores ? endStoreIndex : 0;
        nextSkuIndex = hasMoreStores ? nextSkuIndex : endSkuIndex;
        return true;
    }

    private void addCells(ItemStock item, List<StoreState> stepStores) {
        for (int i = 0; i < stepStores.size(); i++) {
            boolean isCarried = item.stocks()[i] != LedgerStockReader.NOT_CARRIED;
            long stock = isCarried ? item.stocks()[i] : 0;
            boolean isSellable = !item.areBlocked()[i] && !stepStores.get(i).isRetiring();
            result.addStocks(stock)
                    .addAvailableQuantities(isSellable ? Math.max(0, Math.min(stock, item.balance())) : 0)
                    .addIsCarried(isCarried)
                    .addIsBlocked(item.areBlocked()[i]);
        }
    }
}
