package com.valmere.escrow.bench.distributed;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.StockEvents;
import com.valmere.escrow.bench.check.StockEvents.FalseRefusals;
import com.valmere.escrow.bench.check.TotalsChecksum;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.TimeSeries;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.PeakScenario;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Product;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The collected files of a {@link DistributedRun}. Reading them needs no chain. */
public final class RunResults {
    private final ResultFiles files;
    private final List<GeneratorResult> generators;
    private final Set<Integer> loadedStores = new HashSet<>();
    private final List<Product> products;
    private final LedgerState initialState;

    public RunResults(ResultFiles files) throws IOException {
        this.files = files;
        generators = files.readFiles(DistributedRun.LOAD_FILE_PREFIX, GeneratorResult.class);
        if (generators.isEmpty()) {
            throw new CommandException(files.directory() + " holds no result of 'load'");
        }
        generators.forEach(this::addGenerator);
        if (Set.copyOf(files.readFiles(DistributedRun.STOCK_FILE_PREFIX, Long.class))
                        .size()
                > 1) {
            throw new CommandException(
                    "'prepare' and 'load' computed different stock; give them the same --stock, --stocked-s, --backlog, --rate and --items");
        }
        products =
                generators.getFirst().settings().createTraffic(OperationMix.ALL).getProducts();
        initialState = files.readFile(DistributedRun.INITIAL_STATE_FILE, LedgerState.class);
    }

    public Figures createFigures(String scenario) {
        return new Figures(scenario, generators.getFirst().settings().seed(), loadedStores.size());
    }

    public Window getWindow() {
        return generators.getFirst().window();
    }

    /** Returns the sum of the results whose stores pass {@code storeFilter}. */
    public Measurements sumMeasurements(IntPredicate storeFilter) {
        Measurements sum = new Measurements();
        selectGenerators(storeFilter).forEach(generator -> sum.addAll(generator.measurements()));
        return sum;
    }

    /** Counts the false refusals of the stores that pass {@code storeFilter}, given the stock changes of all. */
    public FalseRefusals countFalseRefusals(IntPredicate storeFilter) {
        StockEvents events = new StockEvents();
        generators.forEach(
                generator -> events.changes().addAll(generator.stockEvents().changes()));
        selectGenerators(storeFilter)
                .forEach(generator ->
                        events.refusals().addAll(generator.stockEvents().refusals()));
        return events.countFalseRefusals(initialState.toItemTotals(products), products);
    }

    /** Counts the leases that the stores that pass {@code storeFilter} lost between 'prepare' and 'check'. */
    public long countLostLeases(IntPredicate storeFilter) throws IOException {
        long initialEpochCount = HubApi.sumEpochs(initialState.epochsByStore(), storeFilter);
        return files.readFiles(DistributedRun.FINAL_STATE_FILE, LedgerState.class).stream()
                .mapToLong(state -> HubApi.sumEpochs(state.epochsByStore(), storeFilter) - initialEpochCount)
                .sum();
    }

    /** Returns the figures of {@link PeakScenario}, and writes the tables. */
    public Figures reportPeak() throws IOException {
        Figures figures = createFigures("peak");
        Measurements total = sumMeasurements(_ -> true);
        PeakScenario.putLoadFigures(
                figures, "", total, countFalseRefusals(_ -> true), getWindow().toMeasuredDuration());
        figures.putCount("lost_leases", countLostLeases(_ -> true));
        checkResults(figures, 0, TotalsChecksum.ZERO);
        writeTables(Map.of("all", total), getWindow().measuredFromNs());
        return figures;
    }

    /** Adds every error to {@code figures}. The arguments are of the operations that no load has sent. */
    public void checkResults(Figures figures, long otherOperationCount, TotalsChecksum otherTotals) throws IOException {
        Errors errors = figures.getErrors();
        errors.addAll(initialState.errors());
        int storeCount = generators.getFirst().settings().storeCount();
        if (loadedStores.size() != storeCount) {
            errors.add("only " + loadedStores.size() + " of " + storeCount + " stores have a result of 'load'");
        }
        long operationCount = otherOperationCount;
        TotalsChecksum expectedTotals = initialState.totals().plus(otherTotals);
        long maxMergeMs = 0;
        for (GeneratorResult generator : generators) {
            errors.addAll(generator.errors());
            operationCount += generator.operationCount();
            expectedTotals = expectedTotals.plus(generator.totals());
            if (generator.mergeMs() == null) {
                errors.add("the history check of stores " + generator.stores() + " did not finish");
            } else {
                maxMergeMs = Math.max(maxMergeMs, generator.mergeMs());
            }
        }
        figures.putCount("merge_ms", maxMergeMs);
        figures.putCount("checked_operations", operationCount);

        List<LedgerState> finalStates = files.readFiles(DistributedRun.FINAL_STATE_FILE, LedgerState.class);
        if (finalStates.isEmpty()) {
            errors.add("the totals and the audit are unchecked, because there is no result of 'check'");
        }
        for (LedgerState finalState : finalStates) {
            checkFinalState(finalState, operationCount, expectedTotals, errors);
        }
    }

    /** Writes each group's latency by second from {@code originNs}, and each generator's over the measured window. */
    public void writeTables(Map<String, Measurements> groups, long originNs) throws IOException {
        String columns =
                "sales,p50_ms,p99_ms,max_ms,refusals,borrows,mean_send_delay_ms,max_send_delay_ms,covered_p99_ms";
        List<String> seconds = new ArrayList<>(List.of("group,second," + columns));
        long originSecond = TimeUnit.NANOSECONDS.toSeconds(originNs);
        new TreeMap<>(groups)
                .forEach((group, measurements) -> new TreeMap<>(
                                measurements.series().seconds())
                        .forEach((second, interval) ->
                                seconds.add(group + "," + (second - originSecond) + "," + formatInterval(interval))));
        files.writeTable("seconds", seconds);

        List<String> rows = new ArrayList<>(List.of("first_store," + columns));
        for (GeneratorResult generator : generators) {
            TimeSeries.Interval interval = generator
                    .measurements()
                    .series()
                    .sumInterval(getWindow().measuredFromNs(), getWindow().endNs());
            rows.add(generator.stores().getFirst() + "," + formatInterval(interval));
        }
        files.writeTable("generators", rows);
    }

    private void checkFinalState(LedgerState state, long operationCount, TotalsChecksum expectedTotals, Errors errors) {
        errors.addAll(state.errors());
        if (!state.totals().equals(expectedTotals)) {
            errors.add("the ledger's item totals have " + state.totals() + "; the acknowledged operations give "
                    + expectedTotals);
        }
        List<Long> expectedCounts = initialState.operationCounts().stream()
                .map(count -> count + operationCount)
                .toList();
        if (!state.operationCounts().equals(expectedCounts)) {
            errors.add("the hubs archived " + state.operationCounts() + " operations, expected " + expectedCounts);
        }
    }

    private void addGenerator(GeneratorResult generator) {
        GeneratorResult first = generators.getFirst();
        if (!generator.settings().equals(first.settings())
                || !generator.window().equals(first.window())) {
            throw new CommandException("the results are of different runs: " + first.settings() + " in "
                    + first.window() + ", and " + generator.settings() + " in " + generator.window());
        }
        for (int store : generator.stores()) {
            if (!loadedStores.add(store)) {
                throw new CommandException("two results include store " + store);
            }
        }
    }

    private Stream<GeneratorResult> selectGenerators(IntPredicate storeFilter) {
        return generators.stream()
                .filter(generator -> storeFilter.test(generator.stores().getFirst()));
    }

    private static String formatInterval(TimeSeries.Interval interval) {
        return String.format(
                Locale.ROOT,
                "%d,%.1f,%.1f,%.1f,%d,%d,%.2f,%.1f,%.1f",
                interval.countSales(),
                interval.getPercentileMs(50),
                interval.getPercentileMs(99),
                interval.getPercentileMs(100),
                interval.getRefusalCount(),
                interval.getBorrowCount(),
                interval.computeMeanSendDelayMs(),
                interval.getMaxSendDelayUs() / 1_000.0,
                interval.getCoveredPercentileMs(99));
    }
}
