package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.bench.availability.AvailabilityLoad;
import com.valmere.escrow.bench.availability.ReadWorkload;
import com.valmere.escrow.bench.chain.AuditResult;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.HubProcesses;
import com.valmere.escrow.bench.chain.NewCatalog;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.emulation.Drivers;
import com.valmere.escrow.bench.emulation.EmulatedStore;
import com.valmere.escrow.bench.emulation.EmulatedStores;
import com.valmere.escrow.bench.statements.StatementLoad;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Inventory;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One driver's part of a {@link HubScenario}. Its figures are of its own stores, and of all hubs. */
final class HubRun {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    /** Longer than the session timeout and the reclaim delay together. */
    private static final Duration MIN_CUT_DURATION = Duration.ofSeconds(16);

    private interface Phase {
        void run() throws IOException;
    }

    private final HubScenario scenario;
    private final ProcessChain chain;
    private final Drivers drivers;
    private final Traffic traffic;
    private final EmulatedStores stores;
    private final Consumer<String> progress;
    private final HubApi hub;
    private final HubProcesses processes;
    private final Figures figures;
    private int accountCount;
    private @Nullable AvailabilityLoad reads;
    private @Nullable StatementLoad statements;

    HubRun(
            HubScenario scenario,
            ProcessChain chain,
            Drivers drivers,
            Traffic traffic,
            EmulatedStores stores,
            Consumer<String> progress) {
        this.scenario = scenario;
        this.chain = chain;
        this.drivers = drivers;
        this.traffic = traffic;
        this.stores = stores;
        this.progress = progress;
        this.accountCount = traffic.members().accountCount();
        this.hub = new HubApi(chain, 1);
        this.processes = new HubProcesses(chain.getDirectory());
        this.figures = new Figures("hub", traffic.seed(), traffic.stores().getStoreCount());
    }

    Figures runPhases(@Nullable NewCatalog newCatalog) throws IOException {
        figures.putCount("shards", chain.getShardCount());
        if (scenario.statementsPerSecond() > 0) {
            statements = new StatementLoad(chain, traffic.members(), traffic.seed(), figures.getErrors());
        }
        waitForStores(stores.getAll(), "connected", EmulatedStore::isConnected);
        if (scenario.fetchesImport()) {
            EmulatedStores.runOnEach(stores.getAll(), EmulatedStore::subscribeToAllowances);
        }
        measurePhase("import_", this::importCatalog);
        measurePhase("stock_", this::importStock);
        if (!scenario.fetchesImport()) {
            EmulatedStores.runOnEach(stores.getAll(), EmulatedStore::subscribeToAllowances);
        }
        reads = scenario.readsPerSecond() == 0 ? null : createReads();
        stores.startSelling(hub);
        progress.accept(
                "Selling %.0f baskets a second.".formatted(traffic.stores().getSalesPerSecond()));
        measurePhase("warmup_", () -> chain.sleep(scenario.warmup()));
        measurePhase("", () -> chain.sleep(scenario.duration()));
        if (reads != null) {
            measureReads(reads);
            reads.startReads(ReadWorkload.BASKET_STALE);
        }
        if (newCatalog != null) {
            importWhileSelling(newCatalog);
        }
        for (int storm = 1; storm <= scenario.storms().count(); storm++) {
            runStorm(storm);
        }
        if (reads != null) {
            reads.stopReads();
        }
        if (statements != null) {
            measureStatements(statements);
        }
        checkTotals();
        return figures;
    }

    private void measureStatements(StatementLoad load) throws IOException {
        progress.accept("Waiting for the statement index, and then reading statements.");
        long startTimeNs = chain.getTimeNs();
        load.waitForIndex(stores.getAll().stream().map(EmulatedStore::getStore).toList());
        figures.putCount("index_catch_up_ms", getElapsedMs(startTimeNs));
        load.runReads(scenario.statementsPerSecond(), scenario.warmup(), false, (_, _) -> {});
        for (boolean isStale : List.of(false, true)) {
            String prefix = isStale ? "stale_statement_" : "statement_";
            measurePhase(
                    prefix,
                    () -> load.runReads(
                            scenario.statementsPerSecond(),
                            scenario.duration(),
                            isStale,
                            (key, value) -> figures.putCount(prefix + key, value)));
        }
    }

    private AvailabilityLoad createReads() {
        Inventory inventory = traffic.inventory();
        if (inventory == null) {
            throw new CommandException("--reads needs stock on the stores' shelves");
        }
        return new AvailabilityLoad(chain, traffic, inventory, scenario.readsPerSecond(), figures.getErrors());
    }

    /** The last phase has no reads, like the one before them, so the two show the drift of the borrows' latency. */
    private void measureReads(AvailabilityLoad load) throws IOException {
        for (ReadWorkload workload : ReadWorkload.values()) {
            load.startReads(workload);
            chain.sleep(scenario.warmup());
            measurePhase(workload.getPrefix(), () -> chain.sleep(scenario.duration()));
            load.stopReads();
        }
        measurePhase("after_reads_", () -> chain.sleep(scenario.duration()));
    }

    private void importCatalog() {
        if (drivers.isFirst()) {
            hub.waitForMode(
                    IntStream.rangeClosed(1, traffic.stores().getStoreCount())
                            .boxed()
                            .toList(),
                    "connected");
            ChainImport.importTraffic(chain, traffic, progress);
        }
        awaitBarrier();
    }

    private void importStock() {
        Inventory inventory = traffic.inventory();
        if (inventory != null) {
            List<Integer> storeNumbers =
                    stores.getAll().stream().map(EmulatedStore::getStore).toList();
            progress.accept("Importing the stock of " + storeNumbers.size() + " stores.");
            ChainImport.importStock(chain, traffic.getProducts(), storeNumbers, inventory::drawStock);
        }
        awaitBarrier();
    }

    private void importWhileSelling(NewCatalog catalog) throws IOException {
        progress.accept("Importing a second catalog, its stock and a night's deliveries.");
        awaitBarrier();
        accountCount += catalog.getAccountCount();
        measurePhase("peak_import_", () -> {
            if (drivers.isFirst()) {
                catalog.importProductsAndAccounts(chain);
            }
            awaitBarrier();
        });
        measurePhase("peak_stock_", () -> {
            catalog.importStock(
                    chain, stores.getAll().stream().map(EmulatedStore::getStore).toList());
            awaitBarrier();
        });
        stores.loadItemKeys(hub);
        awaitBarrier();
        measurePhase("peak_delivery_", () -> {
            stores.deliverNewProducts(catalog::drawDeliveries);
            waitForStores(stores.getAll(), "merged", EmulatedStore::areDeliveriesMerged);
            hub.waitForReallocation();
            awaitBarrier();
        });
    }

    private void runStorm(int storm) throws IOException {
        List<EmulatedStore> cutStores = stores.getAll().stream()
                .filter(store -> scenario.getStorm(store.getStore()) == storm)
                .toList();
        progress.accept("Selling a backlog at %d stores.".formatted(cutStores.size()));
        long cutTimeNs = chain.getTimeNs();
        EmulatedStores.runOnEach(cutStores, EmulatedStore::cutLink);
        // Half the cores stay free for the stores that are not cut off.
        try (ForkJoinPool pool =
                new ForkJoinPool(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2))) {
            pool.submit(() -> cutStores.parallelStream()
                            .forEach(store -> store.sellBacklog(scenario.getBacklogSaleCount())))
                    .join();
        }
        chain.sleepUntil(Math.max(chain.getTimeNs(), cutTimeNs + MIN_CUT_DURATION.toNanos()));
        List<NodeId> killedNodes =
                drivers.isFirst() && scenario.storms().killDelay().isPositive()
                        ? List.of(chain.findLeader(NodeId.ofHub(1, 1)))
                        : List.of();
        List<ProcessHandle> killedProcesses = chain.findProcesses(killedNodes);
        // The poll interval grows during a long wait, so only a second barrier releases all drivers at nearly the same
        // time.
        awaitBarrier();
        awaitBarrier();
        long periodNs = scenario.storms().healPeriod().toNanos();
        if (periodNs > 0) {
            long healTimeNs = Math.ceilDiv(chain.getTimeNs() + periodNs / 2, periodNs) * periodNs;
            progress.accept(
                    "The heal is at Unix time " + Duration.ofNanos(healTimeNs).toSeconds() + ".");
            chain.sleepUntil(healTimeNs);
        }
        String prefix = "storm" + storm + "_";
        measurePhase(prefix, () -> {
            chain.getClients()
                    .getFirst()
                    .schedule(
                            scenario.storms().killDelay().toNanos(),
                            () -> killedProcesses.forEach(ProcessHandle::destroyForcibly));
            healStores(prefix, cutStores);
        });
        if (!killedNodes.isEmpty()) {
            // The killed process may have run several nodes.
            chain.getLocalCluster()
                    .startNodes(chain.getDeployment().getNodes(NodeId.Role.HUB).stream()
                            .map(NodePlacement::id)
                            .toList());
        }
    }

    private void healStores(String prefix, List<EmulatedStore> cutStores) {
        progress.accept("Healing them.");
        Map<String, Predicate<EmulatedStore>> pendingConditions = new TreeMap<>(Map.of(
                "merged_ms", EmulatedStore::isBacklogMerged,
                "balances_ms", EmulatedStore::isConnected,
                "history_ms", EmulatedStore::isBacklogArchived));
        long healTimeNs = chain.getTimeNs();
        EmulatedStores.runOnEach(cutStores, EmulatedStore::healLink);
        boolean isRecovered = hub.waitUntil(TIMEOUT, () -> {
            Map.copyOf(pendingConditions).forEach((key, condition) -> {
                if (matchesAll(cutStores, condition)) {
                    figures.putCount(prefix + key, getElapsedMs(healTimeNs));
                    pendingConditions.remove(key);
                }
            });
            return pendingConditions.isEmpty();
        });
        if (!isRecovered) {
            throw new CommandException(pendingConditions.keySet() + " exceed " + TIMEOUT.toMinutes() + " minutes");
        }
        // A lease that is lost through the kill expires only some time after it.
        Duration minDuration = scenario.storms()
                .killDelay()
                .plusMillis(chain.getDeployment().settings().timeouts().sessionTimeoutMs());
        chain.sleepUntil(Math.max(chain.getTimeNs(), healTimeNs + minDuration.toNanos()));
    }

    /** The audit recomputes every balance from the archive, and the archive must hold exactly the accepted sales. */
    private void checkTotals() {
        progress.accept("Checking the totals.");
        EmulatedStores.runOnEach(stores.getAll(), store -> store.setSelling(false));
        waitForStores(stores.getAll(), "merged and archived", EmulatedStore::isSynchronized);
        if (reads != null) {
            reads.compareWithStockLists();
        }
        long ownOperationCount = EmulatedStores.readEach(stores.getAll(), EmulatedStore::getOperationCount).stream()
                .reduce(0L, Long::sum);
        long operationCount = drivers.sumAtBarrier(hub, accountCount, ownOperationCount);
        figures.putCount("checked_operations", operationCount);
        if (operationCount == 0) {
            figures.getErrors().add("no sale was accepted");
        }
        if (statements != null) {
            // The barrier has imported the drivers' counts as points.
            statements.checkAnswers(traffic.stores().getStoreCount(), operationCount, operationCount);
        }
        if (drivers.isFirst()) {
            AuditResult audit = chain.runAudit(false);
            audit.findings().forEach(figures.getErrors()::add);
            if (audit.operationCounts().stream().anyMatch(count -> count != operationCount)) {
                figures.getErrors()
                        .add("the archives hold " + audit.operationCounts() + " operations, expected "
                                + operationCount);
            }
        }
        awaitBarrier();
    }

    private void measurePhase(String prefix, Phase phase) throws IOException {
        processes.measureCores();
        drainFigures((_, _) -> {});
        long startTimeNs = chain.getTimeNs();
        phase.run();
        figures.putCount(prefix + "elapsed_ms", getElapsedMs(startTimeNs));
        drainFigures((key, value) -> figures.putCount(prefix + key, value));
        DoubleSummaryStatistics cores = processes.measureCores();
        figures.putDecimal(prefix + "hub_cores", cores.getAverage());
        figures.putDecimal(prefix + "max_hub_cores", cores.getMax());
        progress.accept("So far: " + figures);
    }

    private void drainFigures(ObjLongConsumer<String> consumer) {
        stores.getObservations().drainFigures(consumer);
        if (reads != null) {
            reads.drainFigures(consumer);
        }
    }

    private void awaitBarrier() {
        drivers.awaitBarrier(hub, accountCount);
    }

    private void waitForStores(List<EmulatedStore> selection, String state, Predicate<EmulatedStore> condition) {
        List<EmulatedStore> remaining = new ArrayList<>(selection);
        if (!hub.waitUntil(TIMEOUT, () -> {
            remaining.removeIf(store -> matchesAll(List.of(store), condition));
            return remaining.isEmpty();
        })) {
            throw new CommandException(
                    remaining.size() + " stores are not " + state + " after " + TIMEOUT.toMinutes() + " minutes");
        }
    }

    private long getElapsedMs(long startTimeNs) {
        return Duration.ofNanos(chain.getTimeNs() - startTimeNs).toMillis();
    }

    private static boolean matchesAll(List<EmulatedStore> selection, Predicate<EmulatedStore> condition) {
        return !EmulatedStores.readEach(selection, condition::test).contains(false);
    }
}
