package com.valmere.escrow.simulation;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.model.ListedOperation;
import com.valmere.escrow.simulation.model.SurvivalModel;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds out which operations the disks hold, without the product's recovery code. It searches the bytes of a store's Raft logs and event
 * logs for each operation's unique reference. A hub's archive is compressed, so it remembers what each hub node has listed.
 */
final class DiskInventory {
    private static final Pattern REFERENCE = Pattern.compile("<op ([^<>]+)>");
    private static final Pattern RAFT_LOG_PATH =
            Pattern.compile("(.*/)?raft-(log|log-corrupt|truncated)/.*\\.(log|entries)");
    private static final Pattern EVENT_LOG_PATH = Pattern.compile("(.*/)?state/\\d+\\.log");
    private static final long READ_TIMEOUT_MS = 100;

    /** A copy of a node's disk, with the ids of the operations that its archive is known to hold. */
    record Backup(SimulatedDisk disk, Set<String> archivedIds) {}

    private final SimulatedChain chain;
    private final SurvivalModel model;
    private final Map<NodeId, Set<String>> archivedIdsByNode = new HashMap<>();

    private final Set<String> everArchivedIds = new HashSet<>();
    private final Set<String> backedUpIds = new HashSet<>();
    /** By store: the disks that survive although no node runs from them. */
    private final Map<Integer, List<SimulatedDisk>> detachedDisks = new HashMap<>();

    DiskInventory(SimulatedChain chain, SurvivalModel model) {
        this.chain = chain;
        this.model = model;
        chain.cluster.getNodeIds().forEach(node -> archivedIdsByNode.put(node, new HashSet<>()));
    }

    static String createReference(TillOperation operation) {
        return "<op " + operation.getId() + ">";
    }

    static Stream<String> streamReferencedIds(String content) {
        return REFERENCE.matcher(content).results().map(match -> match.group(1));
    }

    /** Asks every hub node what it has archived. Runs the world until all have answered, or for {@link #READ_TIMEOUT_MS}. */
    void readArchives() {
        List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
        for (int store = 1; store <= chain.plan.storeCount(); store++) {
            for (NodeId node : NodeId.ofHub(1, Keys.getHomeShard(store, chain.plan.shardCount()))
                    .getGroupMembers()) {
                responses.add(chain.simulator
                        .getHost(node)
                        .sendGet("/v1/stores/" + store + "/operations?limit=10000&consistency=stale"));
                responses
                        .getLast()
                        .thenAccept(response -> Json.MAPPER
                                .readTree(response.body())
                                .path("operations")
                                .forEach(json -> archivedIdsByNode.get(node).add(new ListedOperation(json).getId())));
            }
        }
        chain.simulator.tryRunUntil(() -> responses.stream().allMatch(CompletableFuture::isDone), READ_TIMEOUT_MS);
        responses.forEach(response -> response.cancel(false));
        archivedIdsByNode.values().forEach(everArchivedIds::addAll);
    }

    /** Returns whether any hub has ever listed the operation with this {@link TillOperation#getId}, which implies its merge. */
    boolean wasArchived(String id) {
        return everArchivedIds.contains(id);
    }

    /** Records that the repository has all that the hubs have archived. */
    void recordBackedUpArchives() {
        readArchives();
        archivedIdsByNode.values().forEach(backedUpIds::addAll);
    }

    /** Kills the node, and replaces its disk by a copy that has none of its current faults. */
    void crashWithHealthyDisk(NodeId node) {
        SimulatedHost host = chain.simulator.getHost(node);
        host.crash();
        host.replaceDisk(host.getDisk().copyBlockDevice());
    }

    /** Keeps a copy of a store node's disk as it is now. */
    void detachDisk(NodeId node) {
        getDetachedDisks(node.group())
                .add(chain.simulator.getHost(node).getDisk().copy());
    }

    List<SimulatedDisk> getDetachedDisks(int store) {
        return detachedDisks.computeIfAbsent(store, _ -> new ArrayList<>());
    }

    /** Returns those of {@code operations} that the disk of a running store holds, and no hub. */
    List<TillOperation> listUnarchived(List<TillOperation> operations) {
        readArchives();
        Predicate<TillOperation> isLogged = searchLogs(
                chain.listOpenStores().stream().flatMap(this::streamNodeDisks).toList());
        return operations.stream()
                .filter(operation -> isLogged.test(operation) && !isArchived(operation))
                .toList();
    }

    Backup createBackup(NodeId node) {
        return new Backup(
                chain.simulator.getHost(node).getDisk().copyBlockDevice(), Set.copyOf(archivedIdsByNode.get(node)));
    }

    /** Cuts the node's power, and replaces its disk by a copy that {@code copier} makes of {@code backup}. */
    void restoreBackup(NodeId node, Backup backup, UnaryOperator<SimulatedDisk> copier) {
        wipeDisk(node);
        chain.simulator.getHost(node).replaceDisk(copier.apply(backup.disk()));
        archivedIdsByNode.get(node).addAll(backup.archivedIds());
    }

    /** Cuts the node's power, and replaces its disk by an empty one. */
    void wipeDisk(NodeId node) {
        chain.simulator.getHost(node).losePower();
        chain.simulator.getHost(node).wipeDisk();
        archivedIdsByNode.get(node).clear();
    }

    void deleteArchive(NodeId node) throws IOException {
        HostSteps.deleteArchive(chain.simulator, node);
        archivedIdsByNode.get(node).clear();
    }

    /** Tells the model which operations of {@code store} are still on a disk. */
    void recordDiskLoss(int store) {
        // Delivers the answers that the destroyed nodes had already sent.
        chain.simulator.runFor(0);
        List<SimulatedDisk> disks = Stream.concat(streamNodeDisks(store), getDetachedDisks(store).stream())
                .toList();
        model.recordDiskLoss(store, searchLogs(disks).or(this::isArchived));
    }

    /**
     * Returns a test of whether {@code disks} certainly hold an operation's acceptance. A reference also occurs in the event of a
     * refusal, and in a Raft entry without an effect: that of a repeated request, or of an attempt before a borrow.
     */
    private Predicate<TillOperation> searchLogs(List<SimulatedDisk> disks) {
        Set<String> eventIds = countReferences(disks, EVENT_LOG_PATH).keySet();
        Map<String, Long> entryCountsById = countReferences(disks, RAFT_LOG_PATH);
        return operation -> !model.wasRefused(operation)
                && (eventIds.contains(operation.getId())
                        || (model.includesDecidingEntry(operation, entryCountsById.getOrDefault(operation.getId(), 0L))
                                && model.wasAnswered(operation)));
    }

    private boolean isArchived(TillOperation operation) {
        return backedUpIds.contains(operation.getId())
                || archivedIdsByNode.values().stream().anyMatch(ids -> ids.contains(operation.getId()));
    }

    private Stream<SimulatedDisk> streamNodeDisks(int store) {
        return ApiClient.getStoreNodes(store).stream()
                .map(node -> chain.simulator.getHost(node).getDisk());
    }

    /** Returns each id's most references in any one file, because other files can hold copies of the same entries. */
    private static Map<String, Long> countReferences(List<SimulatedDisk> disks, Pattern pathPattern) {
        return disks.stream()
                .flatMap(disk -> disk.listAllPaths().stream()
                        .filter(pathPattern.asMatchPredicate())
                        .map(path -> readFile(disk, path)))
                .map(content ->
                        streamReferencedIds(content).collect(Collectors.groupingBy(id -> id, Collectors.counting())))
                .flatMap(countsById -> countsById.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
    }

    private static String readFile(SimulatedDisk disk, String path) {
        try (DiskFile file = disk.openFile(path)) {
            ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
            file.read(0, content);
            return new String(content.array(), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
