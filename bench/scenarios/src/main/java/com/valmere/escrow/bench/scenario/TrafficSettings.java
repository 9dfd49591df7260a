package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.traffic.BasketFile;
import com.valmere.escrow.traffic.BasketHistory;
import com.valmere.escrow.traffic.BasketModel;
import com.valmere.escrow.traffic.Members;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.RecordedBaskets;
import com.valmere.escrow.traffic.SalesPlan;
import com.valmere.escrow.traffic.StoreSizes;
import com.valmere.escrow.traffic.SyntheticBaskets;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The arguments from which any process can create the same {@link Traffic}.
 *
 * @param basketsFile if present, replaces the synthetic catalog of {@code itemCount} items
 */
public record TrafficSettings(
        long seed,
        int storeCount,
        double salesPerSecond,
        int itemCount,
        int accountCount,
        @Nullable String basketsFile,
        Stocking stocking) {

    public enum Stocking {
        /** Each store has what a real one would, and points balances have a median of 400. */
        SHELVES,
        /** A week of demand, imported chain-wide, and balances of 5,000 points or more. No item or account runs short. */
        PLENTIFUL
    }

    /** Returns the traffic of a run in which every store sells at its rate for {@code duration}. */
    public Traffic createStockedTraffic(OperationMix mix, Duration duration) throws IOException {
        return createStockedTraffic(mix, planSales(duration));
    }

    public Traffic createStockedTraffic(OperationMix mix, IntFunction<SalesPlan> planOfStore) throws IOException {
        return stocking == Stocking.SHELVES ? createTraffic(mix).withShelves(planOfStore) : createTraffic(mix);
    }

    /** Returns what each store sells at its rate in {@code duration}. */
    public IntFunction<SalesPlan> planSales(Duration duration) {
        StoreSizes stores = new StoreSizes(storeCount, salesPerSecond);
        return store -> SalesPlan.ofRate(stores.getSalesPerSecond(store), duration);
    }

    /** Returns the traffic with plentiful stock, whatever {@code stocking} is. */
    public Traffic createTraffic(OperationMix mix) throws IOException {
        StoreSizes stores = new StoreSizes(storeCount, salesPerSecond);
        BasketModel baskets = basketsFile == null
                ? new SyntheticBaskets(stores, itemCount)
                : new RecordedBaskets(readBaskets(basketsFile), stores);
        return new Traffic(seed, stores, baskets, new Members(accountCount, storeCount), mix);
    }

    /** Reads a {@link BasketFile}, and names it in any error. */
    public static BasketHistory readBaskets(String basketsFile) throws IOException {
        try {
            return BasketFile.readHistory(Path.of(basketsFile));
        } catch (IllegalArgumentException e) {
            throw new CommandException(basketsFile + ": " + e.getMessage(), e);
        }
    }
}
