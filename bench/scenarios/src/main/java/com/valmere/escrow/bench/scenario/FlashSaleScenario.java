package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.HubWork;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.bench.load.Pacing;
import com.valmere.escrow.bench.load.Restocking;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.hub.archive.transfer.SourcePositions.Source;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.BasketModel;
import com.valmere.escrow.traffic.Members;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.SalesPlan;
import com.valmere.escrow.traffic.StoreSizes;
import com.valmere.escrow.traffic.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The chain sells {@code unitCount} units of one new item, to more customers than it has units. Demand is Zipf 0.8 over
 * the stores, and constant for {@code duration}.
 *
 * @param timeBeforeCut how long the allocation policy sees the sale before a cut; an even split is cut at once
 * @param schedule if present, there is one round, and an external tool cuts and heals the stores
 */
public record FlashSaleScenario(
        long seed,
        long unitCount,
        Duration duration,
        Duration timeBeforeCut,
        List<Round> rounds,
        @Nullable Schedule schedule) {
    private static final double ZIPF_EXPONENT = 0.8;

    /**
     * The sale starts at {@code startNs}. The stores must be cut {@code timeBeforeCut} later, or for an even split between
     * the launch of the item and the start, and healed a few seconds after the end.
     */
    public record Schedule(long startNs, List<Integer> cutStores) {}

    /** Each round has an item of its own. Unless it is a connected one, a sixth of the stores are cut off until the end. */
    public enum Round {
        CONNECTED(3),
        CONNECTED_10X(30),
        BUSY(3),
        /** No customer comes to the stores that are cut off. */
        DESERTED(3),
        /** Customers come to those stores until the cut, and then no more. */
        EMPTIED(3),
        /** All units are first split evenly over the stores. */
        BUSY_EVEN(3),
        DESERTED_EVEN(3),
        /** Each store books a delivery of an equal part of the units. */
        CONNECTED_DELIVERED(3),
        BUSY_DELIVERED(3),
        DESERTED_DELIVERED(3);

        private final int attemptsPerUnit;

        Round(int attemptsPerUnit) {
            this.attemptsPerUnit = attemptsPerUnit;
        }

        private boolean hasCut() {
            return this != CONNECTED && this != CONNECTED_10X && this != CONNECTED_DELIVERED;
        }

        private boolean isDeserted() {
            return this == DESERTED || this == EMPTIED || this == DESERTED_EVEN || this == DESERTED_DELIVERED;
        }

        private boolean isEvenSplit() {
            return this == BUSY_EVEN || this == DESERTED_EVEN || isDelivered();
        }

        private boolean isDelivered() {
            return this == CONNECTED_DELIVERED || this == BUSY_DELIVERED || this == DESERTED_DELIVERED;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private record OneUnitBaskets(String sku) implements BasketModel {
        @Override
        public List<Product> getProducts() {
            return List.of(new Product(sku, false, 0, true));
        }

        /** Customers ask for the item whatever is on the shelf. */
        @Override
        public void forEachExpectedQuantity(int store, SalesPlan plan, DemandConsumer consumer) {}

        @Override
        public Source createSource(int store, SplittableRandom random) {
            List<Line> basket = List.of(new Line(0, 1, Line.NO_PRICE));
            return _ -> basket;
        }
    }

    /** @param audits whether an audit follows the last round */
    public Figures run(Chain chain, boolean audits, Consumer<String> progress) {
        Figures figures = new Figures("flash-sale", seed, chain.getStoreCount());
        figures.putCount("units", unitCount);
        for (Round round : rounds) {
            progress.accept("Round " + round + ": " + round.attemptsPerUnit * unitCount + " attempts.");
            runRound(chain, round, figures, progress);
        }
        if (audits) {
            CheckedRun.runAudit(chain, figures);
        }
        return figures;
    }

    private void runRound(Chain chain, Round round, Figures figures, Consumer<String> progress) {
        HubApi hub = new HubApi(chain, 1);
        String sku = "flash-" + Long.toString(chain.getTimeNs(), Character.MAX_RADIX);
        launchItem(chain, sku, round);
        int storeCount = chain.getStoreCount();
        Traffic traffic = new Traffic(
                seed,
                new StoreSizes(storeCount, 0),
                new OneUnitBaskets(sku),
                new Members(0, storeCount),
                OperationMix.SALES_ONLY);
        CheckedRun run = new CheckedRun(chain, traffic, progress);
        StoreGroups groups = schedule == null
                ? StoreGroups.ofChain(storeCount)
                : StoreGroups.partitionStores(CheckedRun.listStores(chain), schedule.cutStores());
        List<Integer> cutStores = round.hasCut() ? groups.affected() : List.of();
        List<Integer> busyStores = round.isDeserted() ? groups.unaffected() : CheckedRun.listStores(chain);
        HubWork initialHubWork = HubWork.readCounters(hub);

        if (round.isEvenSplit()) {
            setCut(chain, cutStores, true);
        }
        Window window = createWindow(chain, progress);
        CompletableFuture<LoadResult> load =
                run.startLoad(busyStores, createDemand(round, busyStores, storeCount, 1), window, false);
        if (round == Round.EMPTIED) {
            Pacing earlyDemand =
                    createDemand(round, cutStores, storeCount, (double) cutStores.size() / busyStores.size());
            chain.await(run.startLoad(
                    cutStores, earlyDemand, Window.of(window.startNs(), Duration.ZERO, timeBeforeCut), false));
        }
        if (round.hasCut() && !round.isEvenSplit()) {
            chain.sleepUntil(window.startNs() + timeBeforeCut.toNanos());
            setCut(chain, cutStores, true);
        }
        LoadResult result = chain.await(load);
        long cutOffUnits = cutStores.stream()
                .mapToLong(chain.await(hub.readSlices(sku, "held"))::get)
                .sum();
        if (schedule != null && !hub.isInMode(cutStores, "partitioned")) {
            figures.getErrors()
                    .add("round " + round + ": not all of " + cutStores.size() + " stores were cut off at its end");
        }
        if (round.hasCut()) {
            setCut(chain, cutStores, false);
            hub.waitForMode(cutStores, "connected");
        }
        run.checkOperations(figures);

        JsonNode item = hub.execute(Call.ofGet("/v1/items/" + sku));
        long soldCount = item.required("sold").longValue();
        long oversoldCount = Math.max(0, soldCount - unitCount);
        if (oversoldCount > cutOffUnits
                || oversoldCount != item.required("compensated").longValue()) {
            figures.getErrors()
                    .add("round " + round + ": cut-off stores held " + cutOffUnits + " units, and now " + item);
        }
        figures.putCount(round + "_sold", soldCount);
        figures.putPercentage(round + "_oversold_pct", oversoldCount, unitCount);
        figures.putCount(round + "_cut_off_units", cutOffUnits);
        figures.putPercentage(
                round + "_left_at_false_refusal_pct",
                run.countFalseRefusals(result).maxRemainingStock(),
                unitCount);
        figures.putDecimal(round + "_p99_ms", result.measurements().getPercentileMs(Latency.SALE, 99));
        figures.putCount(
                round + "_hub_work",
                HubWork.readCounters(hub).minus(initialHubWork).getTotal());
    }

    private Window createWindow(Chain chain, Consumer<String> progress) {
        if (schedule == null) {
            return CheckedRun.createWindow(chain, Duration.ZERO, duration);
        }
        long remainingNs = schedule.startNs() - chain.getTimeNs();
        if (remainingNs < 0) {
            throw new CommandException("the start time passed before the item was launched; choose a later one");
        }
        progress.accept("Launched the item. Selling in %.1f s.".formatted(remainingNs / 1e9));
        return Window.of(schedule.startNs(), Duration.ZERO, duration);
    }

    private void setCut(Chain chain, List<Integer> stores, boolean isCut) {
        if (schedule == null) {
            chain.setCut(stores, isCut);
        }
    }

    private void launchItem(Chain chain, String sku, Round round) {
        HubApi hub = new HubApi(chain, 1);
        hub.execute(Call.ofJson("PUT", "/v1/items/" + sku, Map.of("name", sku)));
        if (round.isDelivered()) {
            hub.waitForPropagation();
            new Restocking(chain, new OneUnitBaskets(sku).getProducts())
                    .deliverStock(
                            CheckedRun.listStores(chain),
                            store -> List.of(
                                    new Line(0, (unitCount + store - 1) / chain.getStoreCount(), Line.NO_PRICE)));
            return;
        }
        Map<String, ?> adjustment = round.isEvenSplit()
                ? Map.of("quantity", unitCount, "reason", "flash sale", "allocation", "even")
                : Map.of("quantity", unitCount, "reason", "flash sale");
        hub.execute(Call.ofJson("POST", "/v1/items/" + sku + "/adjustments", adjustment)
                .withIdempotencyKey(sku));
        hub.waitForPropagation();
    }

    private Pacing createDemand(Round round, List<Integer> busyStores, int storeCount, double share) {
        List<Integer> ranking = new ArrayList<>(busyStores);
        Collections.shuffle(ranking, new SplittableRandom(seed));
        double[] weights = new double[storeCount + 1];
        double totalWeight = 0;
        for (int rank = 1; rank <= ranking.size(); rank++) {
            weights[ranking.get(rank - 1)] = StrictMath.pow(rank, -ZIPF_EXPONENT);
            totalWeight += weights[ranking.get(rank - 1)];
        }
        double ratePerWeight = share * 1e9 * round.attemptsPerUnit * unitCount / duration.toNanos() / totalWeight;
        return new Pacing.OpenLoop(store -> weights[store] * ratePerWeight);
    }
}
