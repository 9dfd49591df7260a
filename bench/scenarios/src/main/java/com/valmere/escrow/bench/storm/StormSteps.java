package com.valmere.escrow.bench.storm;

import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.bench.backlog.Backlog;
import com.valmere.escrow.bench.backlog.BacklogPlan;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.check.Acknowledgements;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.HistoryDigest;
import com.valmere.escrow.bench.check.HubCheck;
import com.valmere.escrow.bench.check.ItemTotals;
import com.valmere.escrow.bench.distributed.DistributedRun;
import com.valmere.escrow.bench.distributed.ResultFiles;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.StoreGroups;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Inventory;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.SalesPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The steps of a storm, in the order in which they run. Between {@link #stockPlantedItems} and {@link #writeBacklogs},
 * an external tool cuts the stores off; it heals them during {@link #runLoad} and {@link #watchRecovery}.
 */
public final class StormSteps {
    static final String BACKLOG_FILE_PREFIX = "backlog-";
    static final String SAMPLE_FILE_PREFIX = "samples-";
    static final String RECOVERY_FILE = "recovery";
    static final String COMPENSATIONS_FILE = "compensations";

    /** After a lease has lapsed, the time in which the change of mode reaches the logs of all replicas. */
    private static final Duration MODE_CHANGE_TIME = Duration.ofSeconds(2);

    /** How long before the kill the leaders are looked up: before the heal, while the hosts are not yet busy. */
    private static final Duration LEADER_PROBE_LEAD = Duration.ofSeconds(10);

    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    private static final int CONCURRENT_IMPORT_COUNT = 16;
    private static final int MAX_IMPORT_ATTEMPT_COUNT = 3;

    /** A slow seller is in about 10 of these baskets. */
    private static final int DEMAND_SAMPLE_SIZE = 200_000;

    private final DistributedRun run;
    private final ProcessChain chain;
    private final List<Integer> cutStores;
    private final PlantedOverruns overruns;

    /** How many things a step compared, and what differed. */
    record CheckResult(long checkedCount, Errors errors) {}

    /** The traffic of {@code run} must have the mix {@link OperationMix#CHECKOUT}, and a seed that is new to the chain. */
    public StormSteps(ProcessChain chain, DistributedRun run, List<Integer> cutStores) {
        this.run = run;
        this.chain = chain;
        this.cutStores = cutStores;
        this.overruns = new PlantedOverruns(chain, cutStores, run.settings().seed());
    }

    /** Adds the backlog to the sales that {@code loadPlan} gives each of {@code cutStores}. */
    public static IntFunction<SalesPlan> planSales(
            IntFunction<SalesPlan> loadPlan, List<Integer> cutStores, long backlogSize) {
        SalesPlan backlog = new SalesPlan((double) backlogSize, BacklogPlan.CUT_DURATION);
        return store -> cutStores.contains(store) ? loadPlan.apply(store).plus(backlog) : loadPlan.apply(store);
    }

    /**
     * Tells the hubs a day of each cut-off store's demand, at the rate of its backlog, as they would have learned it.
     * With the even split of a new chain, the stores end the cut with empty slices of their slow sellers. A store that
     * loses its session meanwhile misses grants, so the import is repeated until it grants nothing.
     * Traffic with shelves imports no demand.
     */
    public void importDemand(long backlogSize) {
        if (run.traffic().inventory() != null) {
            return;
        }
        HubApi hub = new HubApi(chain, 1);
        long salesPerDay = backlogSize * Duration.ofDays(1).dividedBy(BacklogPlan.CUT_DURATION);
        long grantCount = -1;
        for (int attempt = 0; attempt < MAX_IMPORT_ATTEMPT_COUNT && readGrantCount(hub) != grantCount; attempt++) {
            grantCount = readGrantCount(hub);
            run.progress().accept("Importing a day of demand of " + cutStores.size() + " stores.");
            ParallelTasks.runAll(
                    cutStores,
                    CONCURRENT_IMPORT_COUNT,
                    store -> ChainImport.importDemand(
                            hub, run.traffic(), store, salesPerDay, Math.min(salesPerDay, DEMAND_SAMPLE_SIZE)));
            hub.waitForPropagation();
        }
    }

    private static long readGrantCount(HubApi hub) {
        return hub.execute(Call.ofGet("/v1/summary")).required("grant_count").longValue();
    }

    public void stockPlantedItems() {
        overruns.createItems();
    }

    /**
     * Kills those of {@code localNodes} that belong to cut-off stores, writes their backlogs and starts them again. No
     * till may sell at those stores from the cut until this has ended on all their hosts.
     *
     * @param cutTimeNs a time at which the stores were already cut off
     */
    public Figures writeBacklogs(List<NodePlacement> localNodes, long operationCount, long cutTimeNs)
            throws IOException {
        List<NodePlacement> nodes = localNodes.stream()
                .filter(node -> node.id().role() == NodeId.Role.STORE
                        && cutStores.contains(node.id().group()))
                .toList();
        Figures figures = new Figures("storm-backlog", run.settings().seed(), cutStores.size());
        figures.putCount("nodes", nodes.size());
        if (nodes.isEmpty()) {
            return figures;
        }
        long leaseMs = chain.getDeployment().settings().timeouts().leaseMs();
        chain.sleepUntil(cutTimeNs + MODE_CHANGE_TIME.plusMillis(leaseMs).toNanos());
        NodeProcesses processes = new NodeProcesses(chain.getDirectory());
        processes.killNodes(nodes);
        run.progress().accept("Writing " + operationCount + " operations to each of " + nodes.size() + " nodes.");
        long startNs = chain.getTimeNs();

        try {
            List<Backlog> backlogs = ParallelTasks.mapAll(
                    nodes, Runtime.getRuntime().availableProcessors(), node -> writeBacklog(node, operationCount));
            figures.putDecimal("write_s", (chain.getTimeNs() - startNs) / 1e9);
            figures.putCount(
                    "state_hash",
                    backlogs.stream().mapToLong(Backlog::stateHash).sum());
        } finally {
            processes.startNodes(nodes);
        }
        return figures;
    }

    /** Applies the backlogs that were written on this host to the run's inventory. Call it before {@link #runLoad}. */
    public void restoreInventory() throws IOException {
        Inventory inventory = run.traffic().inventory();
        if (inventory != null && Files.isDirectory(getInventoryFiles().directory())) {
            for (int store : cutStores) {
                getInventoryFiles().readFiles(store + "-", Inventory.StoreState.class).stream()
                        .findFirst()
                        .ifPresent(inventory::importState);
            }
        }
    }

    /** Sells at {@code stores}, and then reads a sample of each backlog back, which must have been written here. */
    public Figures runLoad(List<Integer> stores, Window window, int scannedStoreCount) throws IOException {
        StoreGroups groups = StoreGroups.partitionStores(stores, cutStores);
        Figures figures = run.runLoad(groups, window, true, scannedStoreCount);
        if (!groups.affected().isEmpty()) {
            Map<Integer, HistoryDigest> samples = new HashMap<>();
            for (Backlog backlog : run.files().readFiles(BACKLOG_FILE_PREFIX, Backlog.class)) {
                if (stores.contains(backlog.store())) {
                    samples.put(backlog.store(), backlog.sample());
                }
            }
            Errors errors = new Errors();
            new HubCheck(chain, new Acknowledgements(samples, new ItemTotals(0)), errors).checkHistoryRanges();
            run.files().writeFile(SAMPLE_FILE_PREFIX + stores.getFirst(), new CheckResult(samples.size(), errors));
            figures.getErrors().addAll(errors);
        }
        return figures;
    }

    /**
     * At {@code killTimeNs}, kills the leaders of the first cut-off store and of its home shard if they are among
     * {@code localNodes}. Then restarts them as a service manager would.
     */
    public void killLeaders(List<NodePlacement> localNodes, long killTimeNs) throws IOException {
        int store = cutStores.getFirst();
        List<NodeId> candidates = Stream.of(
                        NodeId.ofStore(store, 1), NodeId.ofHub(1, Keys.getHomeShard(store, chain.getShardCount())))
                .flatMap(member -> member.getGroupMembers().stream())
                .filter(member -> localNodes.stream().anyMatch(node -> node.id().equals(member)))
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        chain.sleepUntil(killTimeNs - LEADER_PROBE_LEAD.toNanos());
        List<NodePlacement> leaders = chain.listLeaders(candidates).stream()
                .map(chain.getDeployment()::getNode)
                .toList();
        if (chain.getTimeNs() > killTimeNs && !leaders.isEmpty()) {
            // These may be the successors of leaders that other hosts have killed.
            run.progress()
                    .accept("Killed no leader here, because the time of the kill had passed when they were found.");
            return;
        }
        NodeProcesses processes = new NodeProcesses(chain.getDirectory());
        chain.sleepUntil(killTimeNs);
        processes.killNodes(leaders);
        leaders.forEach(leader -> run.progress().accept("Killed " + leader.id() + "."));
        chain.sleep(RESTART_DELAY);
        processes.startNodes(leaders);
    }

    /** Writes the planted items off, which the cut-off stores have sold. It needs hub 1 and one more. */
    public void plantOverruns() {
        overruns.writeOffItems();
    }

    /** Call it before the heal, on a machine that reaches both sides of the cut. */
    public void watchRecovery(long deadlineNs) throws IOException {
        RecoveryWatch watch = new RecoveryWatch(chain, cutStores, overruns, deadlineNs);
        run.progress().accept("Watching the hubs.");
        run.files().writeFile(RECOVERY_FILE, watch.watchHubs());
    }

    /** Call it after every load has ended. It may be repeated. */
    public Errors checkChain() throws IOException {
        Errors errors = run.saveFinalState();
        Errors compensationErrors = new Errors();
        run.files()
                .writeFile(
                        COMPENSATIONS_FILE,
                        new CheckResult(overruns.checkCompensations(compensationErrors), compensationErrors));
        errors.addAll(compensationErrors);
        return errors;
    }

    /** The inventories are too large to collect with the results, and only this host needs them. */
    private ResultFiles getInventoryFiles() {
        return new ResultFiles(chain.getDirectory().root().resolve("bench-inventories"));
    }

    private Backlog writeBacklog(NodePlacement node, long operationCount) {
        BacklogPlan plan = overruns.createPlan(run.traffic().forLoad(1).withOpeningInventory(), operationCount);
        try {
            Backlog backlog = plan.writeTo(chain.getDirectory().getConfigFile(node.id()));
            run.files().writeFile(BACKLOG_FILE_PREFIX + node.id(), backlog);
            Inventory inventory = plan.traffic().inventory();
            if (inventory != null) {
                getInventoryFiles()
                        .writeFile(
                                node.id().group() + "-" + node.id().replica(),
                                inventory.exportState(node.id().group()));
            }
            return backlog;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
