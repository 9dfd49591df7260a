package com.valmere.escrow.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.Archive;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.history.HistoryUploader;
import com.valmere.escrow.store.history.UploadCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Uploaders and archive nodes in the simulator, over fake event logs and a fake ledger. */
final class ArchiveCluster implements LedgerClient {
    static final int SHARD_COUNT = 2;

    final Simulator simulator;
    final long[] confirmedPositions;
    final long[] mergedPositions;
    final Map<NodeId, Ledger> ledgers = new HashMap<>();
    final Map<NodeId, HistoryUploader> uploaders = new HashMap<>();
    boolean isLedgerAvailable = true;
    int gatewayHub = 1;
    int stallCount;

    private final List<FakeEventLog> logs = new ArrayList<>();
    private final Map<NodeId, Archive> archives = new HashMap<>();

    ArchiveCluster(long seed, int storeCount) {
        simulator = new Simulator(seed, SHARD_COUNT);
        simulator.getNetwork().setConditions(LinkConditions.LOCAL.withRoundTripMs(20));
        confirmedPositions = new long[storeCount + 1];
        mergedPositions = new long[storeCount + 1];
        for (int hub = 1; hub <= 3; hub++) {
            for (int shard = 1; shard <= SHARD_COUNT; shard++) {
                startArchive(NodeId.ofHub(hub, shard));
            }
        }
        for (int store = 1; store <= storeCount; store++) {
            logs.add(new FakeEventLog());
            startUploader(NodeId.ofStore(store, 1), () -> gatewayHub);
        }
    }

    FakeEventLog getLog(int store) {
        return logs.get(store - 1);
    }

    SimulatedHost getArchiveHost(int hub, int store) {
        return simulator.getHost(NodeId.ofHub(hub, Keys.getHomeShard(store, SHARD_COUNT)));
    }

    void startArchive(NodeId node) {
        SimulatedHost host = simulator.getHost(node);
        NodeContext context = host.start();
        Ledger ledger = new Ledger(node.group(), SHARD_COUNT, 1, new RecordFile(host.getDisk(), _ -> {}));
        ledgers.put(node, ledger);
        Archive archive = new Archive(context, Runnable::run, context.loop(), this, ledger);
        archive.registerRoutes(host.getRoutes());
        archives.put(node, archive);
    }

    HistoryUploader startUploader(NodeId node, IntSupplier gateway) {
        int store = node.group();
        NodeContext context = simulator.getHost(node).start();
        HistoryUploader uploader = new HistoryUploader(
                context,
                getLog(store),
                () -> getArchiveHost(gateway.getAsInt(), store).getId(),
                () -> stallCount++);
        uploader.start(new LogEndCursor(store));
        uploaders.put(node, uploader);
        return uploader;
    }

    @Override
    public CompletableFuture<Void> awaitBackup(int shard) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Long> getBackedUpIndex(int shard, long index, boolean allowStale) {
        return CompletableFuture.completedFuture(Long.MAX_VALUE);
    }

    long getArchivedPosition(int hub, int store) {
        Archive archive = archives.get(getArchiveHost(hub, store).getId());
        return simulator.await(archive.getArchivedPositions()).get(store);
    }

    void awaitAllHubs(int store) {
        long deadlineMs = simulator.getTimeMs() + 60_000;
        while (IntStream.rangeClosed(1, 3)
                .anyMatch(hub -> getArchivedPosition(hub, store) < getLog(store).getLastPosition())) {
            assertThat(simulator.getTimeMs())
                    .as("time at which store %d is archived", store)
                    .isLessThan(deadlineMs);
            simulator.runFor(50);
        }
    }

    /** Sends the request to a node that holds only the history of even stores. */
    HttpResponse sendGet(int hub, String target) {
        return simulator.await(simulator.getHost(NodeId.ofHub(hub, 2)).sendGet(target));
    }

    JsonNode getJson(int hub, String target) {
        HttpResponse response = sendGet(hub, target);
        JsonNode body = Json.MAPPER.readTree(response.body());
        assertThat(response.status()).as(body::toString).isEqualTo(200);
        return body;
    }

    void assertCompleteHistory(int hub, int store) {
        List<Long> positions = new ArrayList<>();
        for (JsonNode next = Json.MAPPER.readTree("0"); !next.isNull(); ) {
            JsonNode page = getJson(hub, "/v1/stores/" + store + "/operations?limit=10000&after=" + next);
            page.get("operations")
                    .forEach(
                            operation -> positions.add(operation.get("position").asLong()));
            next = page.get("next");
        }
        assertThat(positions)
                .isEqualTo(FakeEventLog.listSalePositions(0, getLog(store).getLastPosition())
                        .boxed()
                        .toList());
    }

    @Override
    public CompletableFuture<CommandResult> submit(int shard, LedgerCommand command) {
        throw new AssertionError("the archive submits no command");
    }

    @Override
    public CompletableFuture<Optional<String>> findDivergence(int shard) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<QueryResult> query(int shard, LedgerQuery query, boolean allowStale) {
        if (!isLedgerAvailable && !allowStale) {
            return CompletableFuture.failedFuture(new UnavailableException("no quorum"));
        }
        QueryResult.Builder result = QueryResult.newBuilder();
        long store = query.getListSessions().getAfter() + 1;
        if (query.hasListSessions() && store < mergedPositions.length) {
            result.addSessionsBuilder().setStore((int) store).setMergedPosition(mergedPositions[(int) store]);
        }
        for (int i = 0; i < query.getListSkus().getLimit(); i++) {
            int itemIndex = (int) query.getListSkus().getAfter() + i;
            result.getCatalogPageBuilder().addSkus("sku-" + Keys.ofItem(itemIndex, shard, SHARD_COUNT));
        }
        return CompletableFuture.completedFuture(result.build());
    }

    /** The cursor of a home shard that has merged the whole log. */
    private final class LogEndCursor implements UploadCursor {
        private final int store;

        LogEndCursor(int store) {
            this.store = store;
        }

        @Override
        public long getIncarnation() {
            return 0;
        }

        @Override
        public long getVerifiedPosition() {
            return getLog(store).getLastPosition();
        }

        @Override
        public boolean verifyHistoryEnd(HistoryEnd end) {
            return true;
        }

        @Override
        public boolean isUploadAwaited() {
            return false;
        }

        @Override
        public void handleArchived(long archivedPosition, long backedUpPosition, boolean isBackupStalled) {
            confirmedPositions[store] = Math.max(confirmedPositions[store], archivedPosition);
        }
    }
}
