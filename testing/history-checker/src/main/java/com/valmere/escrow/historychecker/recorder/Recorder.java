package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Catalog.ItemClass;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.Workload.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Records one run: the setup, the load, the resolution of unknown outcomes and the final state. It performs no checks.
 */
public final class Recorder {
    private static final int FINAL_REPLAY_COUNT = 500;
    private static final int RESOLVER_COUNT = 16;
    private static final int BACKLOG_TILL_COUNT = 48;

    private final Deployment deployment;
    private final RecordingClient client;
    private final HistoryFile history;
    private final Catalog catalog;
    private final Workload workload;
    private final StateReader stateReader;
    private final FeedConsumer feedConsumer;
    private final ItemCreator itemCreator;
    private final AtomicInteger lastBacklogTillIndex = new AtomicInteger(1000);
    private final long seed;
    private final Random random;

    public Recorder(Deployment deployment, RecordingClient client, long seed, boolean hasDisasters) {
        this.deployment = deployment;
        this.client = client;
        this.seed = seed;
        history = client.getHistory();
        random = new Random(seed);
        catalog = new Catalog(Long.toString(Instant.now().getEpochSecond()));
        workload = new Workload(deployment, client, catalog, hasDisasters);
        itemCreator = new ItemCreator(workload);
        stateReader = new StateReader(workload);
        feedConsumer = new FeedConsumer(workload, seed);
    }

    public void recordSetup() {
        workload.waitForDeskTokens();
        Node hub = deployment.listHubs().getFirst();
        ObjectNode setup = Json.createObject()
                .put("version", HistoryFile.VERSION)
                .put("seed", seed)
                .put("has_disasters", workload.hasDisasters)
                .put("run_id", catalog.runId())
                .put(
                        "started_at",
                        Instant.now().minusMillis(history.getTimeUs() / 1000).toString());
        deployment.listStores().forEach(setup.putArray("stores")::add);
        setup.set("settings", stateReader.fetchBody(hub, "/v1/settings"));
        setup.putArray("earlier_balances").addAll(stateReader.readRecordsOfRun(hub, "/v1/balances", "balances"));
        setup.set("earlier_liabilities", stateReader.fetchBody(hub, "/v1/liabilities"));
        List<ObjectNode> items = catalog.describeItems();
        List<ObjectNode> accounts = catalog.describeAccounts(deployment.listStores());
        setup.putArray("items").addAll(items);
        setup.putArray("accounts").addAll(accounts);
        importRows(
                hub,
                "products",
                items.stream()
                        .map(item -> item.deepCopy().retain("sku", "name", "unit", "stock"))
                        .toList());
        importRows(hub, "accounts", accounts);
        for (ObjectNode item : items) {
            if (item.has("oversell_limit")) {
                stateReader.fetchBody(
                        hub,
                        "PUT",
                        "/v1/items/" + Json.getText(item, "sku"),
                        item.deepCopy().retain("oversell_limit"));
            }
        }
        importStock(hub, items);
        stateReader.fetchBody(hub, "/v1/propagation");
        history.appendInterval(Kind.SETUP, 0, 0, "", 200, setup);
    }

    /** The import skips a store until it is connected and has reached format version 2. */
    private void importStock(Node hub, List<ObjectNode> items) {
        List<ObjectNode> rows = items.stream()
                .filter(item -> Json.getLong(item, "stock_per_store") > 0)
                .flatMap(item -> listOpenStores().stream()
                        .map(store -> item.deepCopy()
                                .retain("sku")
                                .put("store", store)
                                .put("stock", Json.getLong(item, "stock_per_store"))))
                .toList();
        if (!Tasks.waitUntil(
                RecordingClient.RECOVERY_TIMEOUT,
                () -> Json.getList(importRows(hub, "stock", rows), "skipped_stores")
                        .isEmpty())) {
            throw new IllegalStateException("the stock import still has skipped_stores after the recovery timeout");
        }
    }

    private JsonNode importRows(Node hub, String subject, List<ObjectNode> rows) {
        ObjectNode body = Json.createObject();
        body.putArray("rows").addAll(rows);
        return stateReader.fetchBody(hub, "POST", "/v1/imports/" + subject, body);
    }

    /** Runs the clients until {@code faults} returns. Each till pauses for {@code pauseMs} between operations. */
    public void recordLoad(int tillsPerStore, long pauseMs, Runnable faults) {
        var isRunning = new AtomicBoolean(true);
        var operator = new Operator(workload, random.nextLong());
        List<Runnable> tasks = new ArrayList<>();
        for (int store : deployment.listStores()) {
            for (int index = 0; index < tillsPerStore; index++) {
                tasks.add(createLoop(
                        isRunning, pauseMs, new Till(workload, store, index, random.nextLong())::sendOperation));
            }
            tasks.add(createLoop(
                    isRunning,
                    pauseMs + 300,
                    new Till(workload, store, tillsPerStore, random.nextLong())::probeStandbyPart));
            // No position orders a block and a sale on two branches.
            if (!workload.hasDisasters) {
                tasks.add(createLoop(
                        isRunning,
                        pauseMs + 300,
                        new Till(workload, store, tillsPerStore + 1, random.nextLong())::probeLocalBlock));
            }
            tasks.add(createLoop(isRunning, pauseMs + 30, () -> operator.readSlice(store)));
            tasks.add(createLoop(isRunning, pauseMs + 80, operator::readOutcome));
            tasks.add(createLoop(isRunning, 60 * pauseMs + 600, operator::sendAdjustment));
        }
        tasks.add(createLoop(isRunning, 10 * pauseMs + 400, operator::restockSoldOutItem));
        for (Node node : deployment.listNodes(0)) {
            tasks.add(createLoop(isRunning, pauseMs + 50, () -> operator.readHub(node)));
        }
        tasks.add(createLoop(isRunning, pauseMs + 50, feedConsumer::readPage));
        tasks.add(createLoop(isRunning, 1000, itemCreator::createItems));
        if (!workload.hasDisasters) {
            for (String sku : catalog.listSkus(ItemClass.EDITED)) {
                tasks.add(createLoop(
                        isRunning, 10 * pauseMs, new ItemEditor(workload, sku, random.nextLong())::editItem));
            }
        }
        // A rebuilt store cannot undo earlier operations. Separate seeds leave the other clients' requests unchanged.
        if (!workload.hasDisasters) {
            for (int store : deployment.listStores()) {
                tasks.add(createLoop(
                        isRunning,
                        pauseMs + 200,
                        new Till(workload, store, tillsPerStore + 2, seed + store)::probeUndo));
            }
            tasks.add(createLoop(isRunning, 60 * pauseMs + 600, operator::reverseAdjustment));
        }
        tasks.add(() -> {
            try {
                faults.run();
            } finally {
                isRunning.set(false);
            }
        });
        Tasks.runConcurrently(tasks);
    }

    private static Runnable createLoop(AtomicBoolean isRunning, long pauseMs, Runnable step) {
        return () -> {
            while (isRunning.get()) {
                step.run();
                Tasks.sleepMs(pauseMs);
            }
        };
    }

    public List<Integer> listOpenStores() {
        return workload.listOpenStores();
    }

    /** Excludes the store from later waits, retries and final reads. */
    public void markRetired(int store) {
        workload.markRetired(store);
    }

    /** Blocks an old and a new item, and then runs {@code restore}, which must keep both blocks. */
    public void recordHubRestore(Runnable restore) {
        Node hub = deployment.listHubs().getFirst();
        String oldSku = Tasks.pickElement(random, catalog.listSkus(ItemClass.EDITED));
        for (String sku : List.of(oldSku, catalog.runId() + "-BLOCKED-" + history.getTimeUs())) {
            client.recordPut(
                    Kind.ITEM_EDIT,
                    hub,
                    "/v1/items/" + sku,
                    Json.createObject().put("name", sku).put("blocked", true),
                    RecordingClient.RECOVERY_TIMEOUT);
        }
        restore.run();
    }

    /** Sells without pauses until the store has accepted at least {@code saleCount} more sales. */
    public void recordBacklog(int store, int saleCount) {
        Tasks.runConcurrently(Collections.<Runnable>nCopies(BACKLOG_TILL_COUNT, () -> {
            var till = new Till(workload, store, lastBacklogTillIndex.incrementAndGet(), random.nextLong());
            for (int index = 0; index < Math.ceilDiv(saleCount, BACKLOG_TILL_COUNT); index++) {
                if (!Tasks.waitUntil(RecordingClient.RECOVERY_TIMEOUT, till::sendBacklogSale)) {
                    throw new IllegalStateException(
                            "store " + store + " accepted no backlog sale in the recovery timeout");
                }
            }
        }));
    }

    /** Waits until every hub shows every store as connected, with all that it has acknowledged so far. */
    public boolean waitForMerge() {
        return waitForMerge(workload.getAcknowledgedPositions());
    }

    private boolean waitForMerge(Map<Integer, Long> positions) {
        return client.recordWait(
                "every hub has merged and archived " + positions,
                () -> deployment.listHubs().stream().allMatch(hub -> hasMerged(hub, positions)));
    }

    private boolean hasMerged(Node hub, Map<Integer, Long> positions) {
        Event read = client.recordGet(Kind.HUB_PROGRESS_READ, hub, "/v1/stores", Json.createObject());
        return read.isSuccess()
                && Json.getList(read.response(), "stores").stream()
                        .filter(progress -> listOpenStores().contains((int) Json.getLong(progress, "store")))
                        .allMatch(progress -> Json.getText(progress, "mode").equals("connected")
                                && Math.min(
                                                Json.getLong(progress, "merged_position"),
                                                Json.getLong(progress, "archived_position"))
                                        >= positions.getOrDefault((int) Json.getLong(progress, "store"), 0L));
    }

    /** Returns the {@code till/sequence} of each unconfirmed operation, by store. */
    public Map<Long, List<String>> readUnconfirmedOperations() {
        return stateReader
                .readRecordsOfRun(deployment.listHubs().getFirst(), "/v1/discrepancies", "discrepancies")
                .stream()
                .filter(entry -> Json.getText(entry, "kind").equals("unconfirmed_operation"))
                .collect(Collectors.groupingBy(
                        entry -> Json.getLong(entry, "store"),
                        Collectors.mapping(
                                entry -> Json.getText(entry, "till") + "/" + Json.getLong(entry, "sequence"),
                                Collectors.toList())));
    }

    /** Requires that every fault has ended. */
    public void recordFinalState() {
        recordFinalState(() -> {});
    }

    /** @param repair runs once the tills have repeated their unanswered writes */
    public void recordFinalState(Runnable repair) {
        waitForMerge();
        resendWrites();
        repair.run();
        // A repeated stock import must change nothing.
        importStock(deployment.listHubs().getFirst(), catalog.describeItems());
        client.recordWait(
                "every item exists, and no delivery is pending",
                () -> itemCreator.createItems()
                        && listOpenStores().stream().noneMatch(stateReader::hasPendingDeliveries));
        waitForMerge(listOpenStores().stream().collect(Collectors.toMap(store -> store, stateReader::readPosition)));
        client.recordWait("claims, external actions and directives are settled", this::isSettled);
        client.recordWait("the feed has ended, with no lagging store", feedConsumer::readPage);
        for (Node hub : deployment.listHubs()) {
            history.appendInterval(
                    Kind.FINAL_HUB_STATE, history.getTimeUs(), 0, hub.id(), 200, stateReader.readHubState(hub));
        }
        readStableStoreStates()
                .forEach((store, state) ->
                        history.appendInterval(Kind.FINAL_STORE_STATE, history.getTimeUs(), store, "", 200, state));
    }

    /** A rebalancing pass can fall between two reads, so the states count once they equal the previous and the hubs' ones. */
    private Map<Integer, ObjectNode> readStableStoreStates() {
        Map<Integer, ObjectNode> states = new TreeMap<>();
        Tasks.waitUntil(RecordingClient.RECOVERY_TIMEOUT, () -> {
            Map<Integer, ObjectNode> previousStates = Map.copyOf(states);
            listOpenStores().forEach(store -> states.put(store, stateReader.readStoreState(store)));
            return states.equals(previousStates)
                    && states.values().stream()
                            .allMatch(state -> state.path("slices").equals(state.path("held")));
        });
        return states;
    }

    /** Resends every write whose outcome is unknown, a sample of the others, and each adjustment that a restore may have lost. */
    private void resendWrites() {
        List<Write> writes = workload.listWrites();
        Queue<Write> queue = new ConcurrentLinkedQueue<>(writes.stream()
                .filter(write -> write.store() == 0 || listOpenStores().contains(write.store()))
                .filter(write -> !workload.isAnswered(write)
                        || (workload.hasDisasters && write.store() == 0)
                        || random.nextInt(writes.size()) < FINAL_REPLAY_COUNT)
                .toList());
        Runnable resolver = () -> {
            Write write;
            do {
                write = queue.poll();
            } while (write != null && resolveWrite(write));
        };
        Tasks.runConcurrently(Collections.nCopies(RESOLVER_COUNT, resolver));
    }

    private boolean resolveWrite(Write write) {
        return !RecordingClient.retryRequest(() -> workload.sendWrite(write, random))
                .needsRetry();
    }

    private boolean isSettled() {
        Node hub = deployment.listHubs().getFirst();
        return Json.getList(stateReader.fetchBody(hub, "/v1/stores"), "stores").stream()
                        .allMatch(progress -> Json.getLong(progress, "open_claim_count") == 0)
                && stateReader.readRecordsOfRun(hub, "/v1/external-actions?state=pending", "external_actions").stream()
                        .noneMatch(action -> action.has("supplier"))
                && listOpenStores().stream().allMatch(stateReader::matchesHubs);
    }

    /** For each scarce item, tries to sell one unit more than its stock at one store, then exactly its stock, and then one unit at every store. */
    public void recordDrain() {
        var sequence = new AtomicLong();
        Tasks.runConcurrently(catalog.listExhaustibleSkus().stream()
                .<Runnable>map(sku -> () -> drainItem(sku, Tasks.pickElement(random, listOpenStores()), sequence))
                .toList());
    }

    private void drainItem(String sku, int store, AtomicLong sequence) {
        JsonNode item = stateReader.fetchBody(deployment.listHubs().getFirst(), "/v1/items/" + sku);
        long stock = Json.getLong(item, "on_hand");
        sellUnits(sku, stock + 1, store, sequence);
        if (stock > 0) {
            // A refusal is legitimate when a recall takes longer than the borrow timeout.
            Tasks.waitUntil(RecordingClient.RECOVERY_TIMEOUT, () -> sellUnits(sku, stock, store, sequence));
        }
        listOpenStores().forEach(other -> sellUnits(sku, 1, other, sequence));
    }

    private boolean sellUnits(String sku, long quantity, int store, AtomicLong sequence) {
        ObjectNode body =
                Json.createObject().put("till", catalog.runId() + "-drain").put("sequence", sequence.incrementAndGet());
        body.putArray("lines").addObject().put("sku", sku).put("quantity", quantity);
        return RecordingClient.retryRequest(
                        () -> client.recordPost(Kind.DRAIN, workload.pickNode(store, random), "/v1/sales", body))
                .isSuccess();
    }
}
