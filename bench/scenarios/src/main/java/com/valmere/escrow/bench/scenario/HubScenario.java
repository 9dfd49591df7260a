package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.availability.ReadWorkload;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.NewCatalog;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.emulation.Drivers;
import com.valmere.escrow.bench.emulation.EmulatedStores;
import com.valmere.escrow.traffic.Members;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.SalesPlan;
import com.valmere.escrow.traffic.StoreSizes;
import com.valmere.escrow.traffic.SyntheticBaskets;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Loads real hubs with emulated stores: first at the chain's rate, and then with storms, in each of which another sixth
 * of the stores reconnects with a backlog.
 *
 * @param loadDivisor divides the sales, items, assortments and accounts, so that one shard gets the load of one of so many
 * @param fetchesImport whether the stores fetch the allowances of the imported accounts, or only their later changes
 * @param importsAtPeak whether a {@link NewCatalog} is imported and delivered while the stores sell
 * @param readsPerSecond the rate of availability reads, which run after the peak and in the storms; 0 for none
 * @param statementsPerSecond the rate of statement reads, which run after the storms; 0 for none
 */
public record HubScenario(
        TrafficSettings settings,
        int loadDivisor,
        boolean fetchesImport,
        boolean importsAtPeak,
        int readsPerSecond,
        int statementsPerSecond,
        Duration warmup,
        Duration duration,
        Storms storms) {
    public static final int MAX_STORM_COUNT = 6;
    private static final int CONCURRENT_REQUEST_COUNT = 64;

    /** The time for which the shelves are stocked for each storm, in which the backlogs are generated and merged. */
    private static final Duration STORM_DURATION = Duration.ofMinutes(2);

    /**
     * @param killDelay the time from a heal to the kill of a shard leader; zero kills nothing
     * @param healPeriod if not zero, each heal is at a multiple of it in Unix time, so that a fault can be scheduled
     */
    public record Storms(int count, int backlogSaleCount, Duration killDelay, Duration healPeriod) {}

    public Figures run(ProcessChain chain, Drivers drivers, Consumer<String> progress) throws IOException {
        if (chain.getStoreCount() < chain.getShardCount() || chain.getStoreCount() > settings.storeCount()) {
            throw new CommandException("the deployment must have from %d stores, one for each shard, to %d, but has %d"
                    .formatted(chain.getShardCount(), settings.storeCount(), chain.getStoreCount()));
        }
        HubApi hub = new HubApi(chain, 1);
        if (hub.execute(Call.ofGet("/v1/summary")).required("item_count").asLong() > 0) {
            throw new CommandException("this scenario needs a new chain, whose store nodes have never run");
        }
        Traffic traffic = createTraffic();
        List<Integer> ownStores = drivers.listOwnStores(settings.storeCount());
        hub.runAll(
                ownStores.size(),
                CONCURRENT_REQUEST_COUNT,
                index -> hub.send(Call.ofJson("PUT", "/v1/stores/" + ownStores.get(index), Map.of())));
        NewCatalog newCatalog = importsAtPeak
                ? new NewCatalog(
                        settings.storeCount(),
                        NewCatalog.ITEM_COUNT,
                        settings.storeCount() * Members.ACCOUNTS_PER_STORE,
                        loadDivisor)
                : null;
        List<Product> newProducts = newCatalog == null ? List.of() : newCatalog.getProducts();
        try (EmulatedStores stores = new EmulatedStores(
                chain.getDirectory(),
                ownStores,
                traffic,
                newProducts,
                chain.getClients().size())) {
            return new HubRun(this, chain, drivers, traffic, stores, progress).runPhases(newCatalog);
        }
    }

    int getBacklogSaleCount() {
        return storms.backlogSaleCount() / loadDivisor;
    }

    /** Returns the number of the storm that would cut {@code store} off, from 1. */
    int getStorm(int store) {
        return 1 + (store - 1) / Math.ceilDiv(settings.storeCount(), MAX_STORM_COUNT);
    }

    private Traffic createTraffic() throws IOException {
        Traffic traffic = loadDivisor == 1 ? settings.createTraffic(OperationMix.SALES_ONLY) : createDividedTraffic();
        if (settings.stocking() != TrafficSettings.Stocking.SHELVES) {
            return traffic;
        }
        Duration sellingTime = warmup.plus(duration)
                .multipliedBy((readsPerSecond == 0 ? 1 : ReadWorkload.values().length + 2)
                        + (statementsPerSecond == 0 ? 0 : 3))
                .plus(STORM_DURATION.multipliedBy(storms.count()))
                .plus(importsAtPeak ? NewCatalog.EXPECTED_DURATION : Duration.ZERO);
        return traffic.withShelves(store -> new SalesPlan(
                traffic.stores().getSalesPerSecond(store) * (double) sellingTime.toSeconds()
                        + (getStorm(store) <= storms.count() ? getBacklogSaleCount() : 0),
                Duration.ZERO));
    }

    private Traffic createDividedTraffic() {
        if (settings.basketsFile() != null || settings.itemCount() / loadDivisor < SyntheticBaskets.MIN_ITEM_COUNT) {
            throw new CommandException("a divided load needs a synthetic catalog of at least "
                    + (long) SyntheticBaskets.MIN_ITEM_COUNT * loadDivisor + " items");
        }
        StoreSizes sizes = new StoreSizes(settings.storeCount(), settings.salesPerSecond() / loadDivisor);
        return new Traffic(
                settings.seed(),
                sizes,
                new SyntheticBaskets(sizes, settings.itemCount() / loadDivisor, loadDivisor),
                new Members(settings.accountCount() / loadDivisor, settings.storeCount()),
                OperationMix.SALES_ONLY);
    }
}
