package com.valmere.escrow.admin.migration;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.node.DataFormatFile;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Migrates the stopped hub nodes of one machine from format versions 1 to 4.
 *
 * <p>This release cannot apply their logs, and a log may end with entries whose fate only an election decides. So the most
 * current node of each shard, its <em>source</em>, replays its whole log with the jars of its {@link EarlierRelease} and writes a snapshot. The
 * other two keep their archive, and refill their ledger from the source, which makes the replicas equal.
 */
public final class HubMigration implements Closeable {
    private final Map<NodeId, NodeMigration> pendingNodes = new LinkedHashMap<>();
    private final Map<NodeId, NodeConfig> configs = new LinkedHashMap<>();
    private final EarlierLibraries libraries;

    /** @param oldLibraryDirectory see {@link EarlierLibraries} */
    public HubMigration(DeploymentDirectory directory, List<NodePlacement> nodes, @Nullable Path oldLibraryDirectory)
            throws IOException {
        libraries = new EarlierLibraries(oldLibraryDirectory);
        try {
            for (NodePlacement node : nodes) {
                if (node.id().role() == NodeId.Role.HUB) {
                    NodeConfig config = NodeConfig.read(directory.getConfigFile(node.id()));
                    configs.put(node.id(), config);
                    if (NodeMigration.isPending(config)) {
                        pendingNodes.put(node.id(), new NodeMigration(config));
                    }
                }
            }
        } catch (IOException e) {
            IOUtils.closeQuietly(pendingNodes.values().toArray(Closeable[]::new));
            throw e;
        }
    }

    /** Returns the positions that the other hosts need. It tries the conversion, so that a refusal precedes any change. */
    public List<LogPosition> checkNodes() throws IOException {
        List<LogPosition> positions = new ArrayList<>();
        for (LogPosition position : readPositions().values()) {
            NodeMigration node = pendingNodes.get(position.node());
            boolean mayBeSource = position.index() > 0 && position.source() == null;
            positions.add(
                    node != null && mayBeSource
                            ? position.withRefusal(node.convertLedger(libraries, position))
                            : position);
        }
        return positions;
    }

    /**
     * Migrates the nodes that need it, and returns them. Changes none unless every shard's source can be converted.
     *
     * @param savedPositions the results of {@link #checkNodes} on the hosts of the shards' other nodes
     */
    public List<NodeId> migrateNodes(List<LogPosition> savedPositions) throws IOException {
        if (pendingNodes.isEmpty()
                && savedPositions.isEmpty()
                && readPositions().values().stream().noneMatch(LogPosition::awaitsRefill)) {
            return List.of();
        }
        Map<NodeId, LogPosition> positions = mergePositions(savedPositions);
        savedPositions.stream()
                .map(position -> position.node().group())
                .distinct()
                .forEach(shard -> requireNoRefusal(selectSource(NodeId.ofHub(1, shard), positions)));
        addReplacementSources(positions);
        Map<NodeId, LogPosition> sources = new HashMap<>();
        for (Map.Entry<NodeId, NodeMigration> node : pendingNodes.entrySet()) {
            LogPosition source = selectSource(node.getKey(), positions);
            sources.put(node.getKey(), source);
            if (source.node().equals(node.getKey()) && source.index() > 0) {
                requireNoRefusal(source.withRefusal(node.getValue().convertLedger(libraries, source)));
            }
        }
        for (Map.Entry<NodeId, NodeMigration> node : pendingNodes.entrySet()) {
            LogPosition position = Objects.requireNonNull(positions.get(node.getKey()));
            LogPosition source = Objects.requireNonNull(sources.get(node.getKey()));
            if (position.isFormattedOnly() && source.isFormattedOnly()) {
                DataFormatFile.markCurrent(Path.of(
                        Objects.requireNonNull(configs.get(node.getKey())).dataDirectory()));
            } else {
                node.getValue().finishMigration(position, source.node());
            }
        }
        return List.copyOf(pendingNodes.keySet());
    }

    /** If a migration has moved the stopped node's ledger away and no peer has replaced it, makes that ledger the node's own again. */
    public static void recoverMovedLedger(NodeConfig config, @Nullable Path oldLibraryDirectory) throws IOException {
        LogPosition position = NodeMigration.readFinishedPosition(config);
        if (position.awaitsRefill() && position.index() > 0 && !NodeMigration.isPending(config)) {
            try (EarlierLibraries libraries = new EarlierLibraries(oldLibraryDirectory);
                    NodeMigration node = new NodeMigration(config)) {
                requireNoRefusal(position.withRefusal(node.convertLedger(libraries, position)));
                node.finishMigration(position, config.id());
            }
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(pendingNodes.values().toArray(Closeable[]::new));
        IOUtils.close(libraries);
    }

    /** Makes a migrated node pending again if its source is lost, and the ledger that it has moved away is the most current. */
    private void addReplacementSources(Map<NodeId, LogPosition> positions) throws IOException {
        for (NodeConfig config : configs.values()) {
            NodeId node = config.id();
            if (!pendingNodes.containsKey(node)
                    && NodeMigration.readFinishedPosition(config).awaitsRefill()
                    && positions.keySet().containsAll(node.getGroupMembers())
                    && selectSource(node, positions).node().equals(node)) {
                pendingNodes.put(node, new NodeMigration(config));
            }
        }
    }

    private Map<NodeId, LogPosition> readPositions() throws IOException {
        Map<NodeId, LogPosition> positions = new LinkedHashMap<>();
        for (NodeConfig config : configs.values()) {
            NodeMigration node = pendingNodes.get(config.id());
            positions.put(config.id(), node == null ? NodeMigration.readFinishedPosition(config) : node.readPosition());
        }
        return positions;
    }

    /** Every host must choose from the same positions, so a saved one of a local node must still be true. */
    private Map<NodeId, LogPosition> mergePositions(List<LogPosition> savedPositions) throws IOException {
        Map<NodeId, LogPosition> localPositions = readPositions();
        Map<NodeId, LogPosition> positions = new LinkedHashMap<>(localPositions);
        for (LogPosition saved : savedPositions) {
            LogPosition current = positions.getOrDefault(saved.node(), saved);
            if (!current.hasSameLog(saved)) {
                throw createChangedException(saved.node());
            }
            positions.put(saved.node(), current.withDiskState(saved.diskState()).withRefusal(saved.refusal()));
        }
        // A node that has refilled since may hold later writes, which no other node's old log must replace.
        for (LogPosition saved : savedPositions) {
            LogPosition local = localPositions.get(saved.node());
            if (local != null
                    && local.diskState() != saved.diskState()
                    && local.source() != null
                    && !selectSource(local.node(), positions).node().equals(local.source())) {
                throw createChangedException(local.node());
            }
        }
        return positions;
    }

    private static CommandException createChangedException(NodeId node) {
        return new CommandException("the data directory of " + node + " has changed since its position was saved"
                + ". Stop all three hubs, and repeat --save-positions on each of their hosts.");
    }

    private static LogPosition selectSource(NodeId node, Map<NodeId, LogPosition> positions) {
        List<LogPosition> shardPositions = new ArrayList<>();
        for (NodeId member : node.getGroupMembers()) {
            LogPosition position = positions.get(member);
            if (position == null) {
                throw new CommandException("the log position of " + member + " is unknown. Run 'escrow host migrate"
                        + " --save-positions FILE' on every hub host, and then give all those files as --positions.");
            }
            shardPositions.add(position);
        }
        return LogPosition.selectSource(shardPositions);
    }

    private static void requireNoRefusal(LogPosition source) {
        if (source.refusal() != null) {
            throw new CommandException("cannot migrate shard " + source.node().group() + ": " + source.refusal()
                    + ". No node was changed, so the previous release can still start.");
        }
    }
}
