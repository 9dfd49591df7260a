package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.emulation.EmulatedStore;
import com.valmere.escrow.bench.emulation.EmulatedStores;
import com.valmere.escrow.bench.emulation.Observations;
import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.cluster.config.DeploymentDirectory;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/**
 * Loads real hubs with emulated stores: first at the chain's rate, and then with storms, in each of which another sixth
 * of the stores reconnects with a backlog. It measures the ledger alone, because an emulated store has no history.
 */
public record HubScenario(
        TrafficSettings settings, Duration warmup, Duration duration, int stormCount, int backlogSaleCount) {
    public static final int MAX_STORM_COUNT = 6;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    /** Longer than the session timeout and the reclaim delay together. */
    private static final Duration MIN_CUT_DURATION = Duration.ofSeconds(16);

    public Figures run(Chain chain, DeploymentDirectory directory, Consumer<String> progress) throws IOException {
        HubApi hub = new HubApi(chain, 1);
        requireUnusedChain(hub);
        Traffic traffic = settings.createTraffic(OperationMix.ALL);
        Figures figures = new Figures("hub", settings.seed(), chain.getStoreCount());
        figures.putCount("shards", chain.getShardCount());
        try (EmulatedStores stores =
                new EmulatedStores(directory, traffic, chain.getClients().size())) {
            waitUntilConnected(hub, stores.getAll());
            ChainImport.importTraffic(chain, traffic, progress);

            progress.accept("Reporting %.0f sales/s.".formatted(settings.salesPerSecond()));
            EmulatedStores.runOnEach(stores.getAll(), store -> store.setSelling(true));
            chain.sleep(warmup);
            measurePhase(figures, "", stores.getObservations(), () -> chain.sleep(duration));
            for (int storm = 1; storm <= stormCount; storm++) {
                progress.accept(figures.toString());
                runStorm(chain, stores, storm, figures, progress);
            }
            EmulatedStores.runOnEach(stores.getAll(), store -> store.setSelling(false));
            checkTotals(hub, traffic, stores.countSoldUnits(), figures);
        }
        return figures;
    }

    private void runStorm(Chain chain, EmulatedStores stores, int storm, Figures figures, Consumer<String> progress) {
        int sixth = Math.ceilDiv(stores.getAll().size(), MAX_STORM_COUNT);
        List<EmulatedStore> cutStores =
                stores.getAll().stream().skip((storm - 1L) * sixth).limit(sixth).toList();
        progress.accept("Selling a backlog at %d stores.".formatted(cutStores.size()));
        long cutTimeNs = chain.getTimeNs();
        EmulatedStores.runOnEach(cutStores, EmulatedStore::cutLink);
        cutStores.parallelStream().forEach(store -> store.sellBacklog(backlogSaleCount));
        chain.sleepUntil(Math.max(chain.getTimeNs(), cutTimeNs + MIN_CUT_DURATION.toNanos()));

        progress.accept("Healing them.");
        String prefix = "storm" + storm + "_";
        measurePhase(figures, prefix, stores.getObservations(), () -> {
            long healTimeNs = chain.getTimeNs();
            EmulatedStores.runOnEach(cutStores, EmulatedStore::healLink);
            waitUntilConnected(new HubApi(chain, 1), cutStores);
            figures.putCount(
                    prefix + "balances_ms",
                    Duration.ofNanos(chain.getTimeNs() - healTimeNs).toMillis());
        });
    }

    private static void measurePhase(Figures figures, String prefix, Observations observations, Runnable phase) {
        observations.borrowTimesMs().reset();
        observations.leaseAgesMs().reset();
        observations.expiryCount().reset();
        phase.run();
        Histogram borrowTimesMs = observations.borrowTimesMs().getIntervalHistogram();
        figures.putCount(prefix + "borrows", borrowTimesMs.getTotalCount());
        figures.putCount(prefix + "borrow_p50_ms", borrowTimesMs.getValueAtPercentile(50));
        figures.putCount(prefix + "borrow_p99_ms", borrowTimesMs.getValueAtPercentile(99));
        figures.putCount(
                prefix + "oldest_lease_ms",
                observations.leaseAgesMs().getIntervalHistogram().getMaxValue());
        figures.putCount(prefix + "expired_sessions", observations.expiryCount().sum());
    }

    private static void requireUnusedChain(HubApi hub) {
        if (hub.readList("/v1/stores", "stores").stream()
                .anyMatch(store -> store.required("merged_position").asLong() > 0)) {
            throw new CommandException("this scenario needs a new chain, whose store nodes have never run");
        }
    }

    private static void waitUntilConnected(HubApi hub, List<EmulatedStore> stores) {
        if (!hub.waitUntil(TIMEOUT, () -> EmulatedStores.areConnected(stores))) {
            throw new CommandException("stores are not connected after " + TIMEOUT.toMinutes() + " minutes");
        }
    }

    private static void checkTotals(HubApi hub, Traffic traffic, long[] soldUnits, Figures figures) {
        for (int index = 0; index < soldUnits.length; index++) {
            Call call =
                    Call.ofGet("/v1/items/" + traffic.getProducts().get(index).sku());
            long expected = soldUnits[index];
            if (!hub.waitUntil(
                    MIN_CUT_DURATION, () -> hub.execute(call).required("sold").asLong() == expected)) {
                figures.getErrors().add(call + ": sold is not " + expected);
                return;
            }
        }
    }
}
