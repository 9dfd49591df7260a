package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.Decisions;
import com.valmere.escrow.admin.salvage.Diagnosis;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.salvage.DirectoryReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The faults and the checks of the salvage tests. Store 1 is the one that fails. */
abstract class SalvageFixture extends ChainFixture {
    static final List<Integer> STORES = List.of(1, 2, 3);
    static final List<NodeId> STORE_NODES = ApiClient.getStoreNodes(1);
    static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);
    static final long UPLOAD_TIME_MS = 3_000;
    static final int SALE_COUNT_ABOVE_ONE_PAGE = 2_100;
    private static final long UNAVAILABLE_QUANTITY = 1_000_000;

    final List<String> progressLines = new ArrayList<>();
    final Salvage salvage = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, progressLines::add);

    private boolean hasRepository;

    /** Runs before the chain starts. */
    @RegisterExtension
    final BeforeEachCallback repositorySelector =
            context -> hasRepository = !context.getRequiredTestMethod().isAnnotationPresent(WithoutRepository.class);

    /** Marks a test that restores copies of the hubs' disks, or deletes all their archives. A repository would undo that loss. */
    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.METHOD)
    @interface WithoutRepository {}

    @Override
    boolean hasRepository() {
        return hasRepository;
    }

    interface ChainStep {
        void runStep() throws IOException;
    }

    void restartStore(int store) {
        List<NodeId> nodes = ApiClient.getStoreNodes(store);
        nodes.forEach(node -> simulator.getHost(node).losePower());
        nodes.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
    }

    /** Runs {@code lostBranch}, and then, in a cut, {@code copyBranch} on a copy of the store from before it. */
    void forkStore(Runnable lostBranch, Runnable copyBranch) throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        lostBranch.run();
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        restoreBackups(STORE_NODES, backups);
        copyBranch.run();
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
    }

    /**
     * Runs {@code transition} and a gift-card issue, and rolls all hubs and stores back to before both. Then retries the issue,
     * salvages the lost branch, and returns the number of gift cards.
     */
    long countCardsAfterRetriedIssue(ChainStep transition) throws IOException {
        List<NodeId> nodes = cluster.getNodeIds();
        Map<NodeId, SimulatedDisk> backups = createBackups(nodes);
        transition.runStep();
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", 500));
        client.await(issue);
        List<StoppedLog> lostLogs = copyLogs();
        restoreBackups(nodes, backups);
        simulator.runFor(SETTLE_TIME_MS);
        client.await(issue);
        salvage.restartStores(STORES, lostLogs);
        simulator.runFor(SETTLE_TIME_MS);
        return countGiftCards();
    }

    long countGiftCards() {
        return callHub("GET", "/v1/balances", null)
                .required("balances")
                .valueStream()
                .filter(row -> row.required("kind").asString().equals("gift_card"))
                .count();
    }

    SimulatedHost findStoreLeader() {
        return STORE_NODES.stream()
                .map(simulator::getHost)
                .filter(host ->
                        !simulator.await(host.sendGet("/v1/status")).headers().containsKey("Forwarded-To"))
                .findFirst()
                .orElseThrow();
    }

    /** Stops {@code leader} {@code stallTimeMs} after only it has logged a sale, and returns the till's retry. */
    Request appendSaleWithoutCommit(SimulatedHost leader, long stallTimeMs) {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(leader.getId()::equals);
        Request sale = createSale(1);
        leader.sendPost(sale.target(), Json.MAPPER.writeValueAsString(sale.body()));
        simulator.runFor(stallTimeMs);
        leader.losePower();
        simulator.getNetwork().resetConnections(leader.getId());
        cut.heal();
        return sale;
    }

    SimulatedNetwork.Cut cutStore() {
        return simulator.getNetwork().isolate(STORE_NODES::contains);
    }

    /** Returns the logs of the store's disks as they are now. */
    List<StoppedLog> copyLogs() {
        return copyLogs(1);
    }

    List<StoppedLog> copyLogs(int store) {
        return ApiClient.getStoreNodes(store).stream()
                .map(node -> readLog(
                        node.toString(),
                        store,
                        simulator.getHost(node).getDisk().copy()))
                .toList();
    }

    static StoppedLog readLog(String name, Disk disk) {
        return readLog(name, 1, disk);
    }

    private static StoppedLog readLog(String name, int store, Disk disk) {
        try {
            return new StoppedLog(
                    name,
                    DirectoryReader.readDirectory(disk, new SimulatedDisk(0), store, SHARD_COUNT, LogSettings.DEFAULT),
                    false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Flips a bit of {@code text} in each file of {@code directory} that contains it. */
    static void damageText(SimulatedDisk disk, String directory, String text) throws IOException {
        int damagedCount = 0;
        for (String name : disk.openDirectory(directory).listFiles()) {
            String path = directory + "/" + name;
            try (DiskFile file = disk.openFile(path)) {
                long offset = new String(DiskFiles.readAllBytes(file), StandardCharsets.ISO_8859_1).indexOf(text);
                if (offset >= 0) {
                    disk.flipBit(path, offset * Byte.SIZE);
                    damagedCount++;
                }
            }
        }
        assertThat(damagedCount).as("files in %s with %s", directory, text).isPositive();
    }

    /** Returns the files that a node keeps besides its group's log. */
    List<String> listPreservedFiles(NodeId node) {
        return simulator.getHost(node).getDisk().listAllPaths().stream()
                .filter(path -> path.matches("(preserved|salvage|raft-truncated|raft-log-corrupt)/.*"))
                .toList();
    }

    /** Lets the retention period of the salvaged logs pass. */
    void expireSalvagedLogs() {
        shiftWallClocks(cluster.getNodeIds(), 8);
        simulator.runFor(600_000);
    }

    void rebuildStore(List<StoppedLog> logs) throws IOException {
        STORE_NODES.forEach(this::destroyNode);
        salvage.rebuildStores(List.of(1), logs);
        cluster.startNewNodes(STORE_NODES);
        simulator.runFor(SETTLE_TIME_MS);
        runAudit("?book_gaps=1");
    }

    void destroyNode(NodeId node) {
        simulator.getHost(node).crash();
        simulator.getHost(node).wipeDisk();
    }

    List<NodeId> listHubNodes() {
        return cluster.getNodeIds().stream()
                .filter(node -> node.role() == NodeId.Role.HUB)
                .toList();
    }

    List<String> listFindings() {
        return salvage.diagnoseStores(STORES).stream()
                .flatMap(Diagnosis::describeFindings)
                .toList();
    }

    void salvageStore() {
        salvage.restartStores(List.of(1), List.of());
    }

    /** Returns the sequences that {@code /v1/discrepancies} lists as not booked. */
    List<Long> listUnconfirmedSequences() {
        return callHub("GET", "/v1/discrepancies", null)
                .required("discrepancies")
                .valueStream()
                .filter(entry -> entry.required("kind").asString().equals("unconfirmed_operation"))
                .map(entry -> entry.required("sequence").asLong())
                .toList();
    }

    /** Runs {@code store salvage --confirm} for {@code sequences}, which must be all that are listed. */
    void confirmOperations(long... sequences) {
        assertThat(listUnconfirmedSequences())
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.of(sequences).boxed().toList());
        applyDecisions(new Decisions(1, createIdentities(sequences), List.of(), false));
        assertThat(listUnconfirmedSequences()).isEmpty();
    }

    void applyDecisions(Decisions decisions) {
        Salvage decidingSalvage = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, progressLines::add);
        decidingSalvage.setDecisions(decisions);
        decidingSalvage.restartStores(List.of(1), List.of());
        simulator.runFor(UPLOAD_TIME_MS);
    }

    static List<Identity> createIdentities(long... sequences) {
        return LongStream.of(sequences)
                .mapToObj(sequence -> new Identity("t", sequence))
                .toList();
    }

    List<String> listUncertainSkus() {
        return callHub("GET", "/internal/stores/1/salvage", null)
                .required("uncertain_skus")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    Request createSale(long quantity) {
        return createWrite(1, "/v1/sales", Map.of("lines", createLines(quantity)));
    }

    Request createCharge(long amount) {
        return createWrite(1, "/v1/supplier-charges", Map.of("supplier", "dairy", "amount", amount));
    }

    List<Long> listArchivedSequences() {
        return callHub("GET", "/v1/stores/1/operations?limit=10000", null)
                .get("operations")
                .valueStream()
                .filter(operation -> operation.get("till").asString().equals("t"))
                .map(operation -> operation.get("sequence").asLong())
                .toList();
    }

    /** Asserts that nothing is left to salvage, and that the history has each request that the test has created once. */
    void assertRecovered(long expectedSold) {
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listArchivedSequences())
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(1, lastSequence).boxed().toList());
        assertBalances(expectedSold);
    }

    void assertBalances(long expectedSold) {
        assertThat(List.of("apple", "bread", "cheese"))
                .map(sku -> callHub("GET", "/v1/items/" + sku, null).get("sold").asLong())
                .containsOnly(expectedSold);
        assertThat(listFindings()).isEmpty();
        assertCleanAudit();
    }

    SimulatedNetwork.Cut blockArchives(List<NodeId> nodes) {
        return simulator
                .getNetwork()
                .addFilter((sender, recipient, channel, _) -> channel != Channel.ARCHIVE
                        || Stream.of(sender, recipient).noneMatch(nodes::contains));
    }

    void deleteArchives(List<NodeId> nodes) throws IOException {
        for (NodeId node : nodes) {
            simulator.getHost(node).crash();
            HostSteps.deleteArchive(simulator, node);
        }
        nodes.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
    }

    /** Uses one position of the log for no operation. The next request reuses the sequence. */
    void recordRefusal() {
        assertThat(client.awaitAnswer(createSale(UNAVAILABLE_QUANTITY)).status())
                .isEqualTo(409);
        lastSequence--;
    }

    /** Runs {@code branch} in a cut, rolls the store back to its start, and returns its logs. */
    List<StoppedLog> recordAbandonedBranch(Runnable branch) throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        branch.run();
        List<StoppedLog> logs = copyLogs();
        restoreBackups(STORE_NODES, backups);
        cut.heal();
        return logs;
    }

    /** Prunes in spite of pending lines, and keeps no request hashes or transfers, as release 0.2.0 did. */
    void pruneLikeVersion2() throws IOException {
        simulator.runFor(COMPACTION_TIME_MS);
        for (NodeId node : listHubNodes()) {
            simulator.getHost(node).crash();
            ArchiveStorage storage = new ArchiveStorage(simulator.getHost(node).start());
            simulator.await(storage.pruneHistory(1, storage.getPosition(1)));
            for (BlockHeader header : storage.readHeaders(storage.getExtents(1, 0, Long.MAX_VALUE))) {
                removeRequestHashes(simulator.getHost(node).getDisk(), header);
            }
            simulator.getHost(node).crash();
            cluster.startNode(node);
        }
        simulator.runFor(SETTLE_TIME_MS);
    }

    private static void removeRequestHashes(SimulatedDisk disk, BlockHeader header) throws IOException {
        assertThat(header.getIsPruned()).isTrue();
        IdentitySet identities = new IdentitySet();
        identities.addHeader(header);
        Block current = BlockEncoder.createPrunedBlock(
                header.getAfterPosition(), header.getLastPosition(), List.of(header), identities);
        Block block = current.withHeader(
                current.getHeader().toBuilder().clearPrunedTransfers().clearTransfersAfterTimeMs());
        String name = "1-" + header.getAfterPosition() + ".block";
        String path = disk.listAllPaths().stream()
                .filter(candidate -> candidate.endsWith("/" + name))
                .findFirst()
                .orElseThrow();
        DiskFiles.replaceFile(
                disk.openDirectory(path.substring(0, path.lastIndexOf('/'))),
                name,
                name + ".tmp",
                file -> file.write(0, block.getBytes().asReadOnlyByteBuffer()));
    }
}
