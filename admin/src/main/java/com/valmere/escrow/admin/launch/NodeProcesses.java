package com.valmere.escrow.admin.launch;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.LockFile;
import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.NodeStatus;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.MoveFiles;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.migration.EarlierLibraries;
import com.valmere.escrow.admin.migration.EarlierRelease;
import com.valmere.escrow.admin.migration.HubMigration;
import com.valmere.escrow.admin.process.BackgroundProcesses;
import com.valmere.escrow.admin.process.ProcessSpec;
import com.valmere.escrow.admin.process.ProcessTable;
import com.valmere.escrow.node.Backups;
import com.valmere.escrow.node.DataDirectories;
import com.valmere.escrow.node.IsolatedNode;
import com.valmere.escrow.node.NodeMain;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The background processes of those nodes of a deployment that run on this machine. Each logs to {@code logs/ID.log},
 * or to {@code logs/hub-HUB.log} if several nodes share it. Safe to use from several threads and processes.
 */
public final class NodeProcesses {
    private static final int PARALLEL_TASK_COUNT = 64;

    /** The probe of a cut-off node waits for its timeout, and a storm cuts off a thousand nodes. */
    private static final int PARALLEL_PROBE_COUNT = 256;

    /** Hubs start first, so that stores connect at their first attempt, and the nodes of a group start together. */
    private static final Comparator<NodePlacement> START_ORDER = Comparator.comparing(
                    (NodePlacement node) -> node.id().role() == NodeId.Role.STORE)
            .thenComparingInt(node -> node.id().group());

    private interface DirectoryFormatter {
        void formatDirectory(Path configFile) throws IOException;
    }

    private final DeploymentDirectory directory;

    public NodeProcesses(DeploymentDirectory directory) throws IOException {
        DeploymentClient.requireDeployment(directory);
        // A process is identified by the name of its configuration file, so each directory must have one name.
        this.directory = new DeploymentDirectory(directory.root().toRealPath());
    }

    /** Creates the data directories of nodes that have never run. */
    public void formatNodes(List<NodePlacement> nodes) {
        formatDirectories(nodes, DataDirectories::formatDirectory);
    }

    /** Like {@link #formatNodes(List)}, for nodes that may replace earlier ones. None votes before both of its peers answer. */
    public void formatUnverifiedNodes(List<NodePlacement> nodes) {
        formatDirectories(nodes, DataDirectories::formatUnverifiedDirectory);
    }

    private void formatDirectories(List<NodePlacement> nodes, DirectoryFormatter formatter) {
        ParallelTasks.runAll(nodes, PARALLEL_TASK_COUNT, node -> {
            try {
                formatter.formatDirectory(directory.getConfigFile(node.id()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Lets stopped nodes vote with data directories that were moved or restored. */
    public void trustNodes(List<NodePlacement> nodes, boolean isMoved) throws IOException {
        for (NodePlacement node : nodes) {
            DataDirectories.trustDirectory(directory.getConfigFile(node.id()), isMoved);
        }
    }

    /** Fills the empty data directories of hub nodes from the sealed repository. Changes none unless all are empty, and their logs sealed. */
    public void restoreNodes(List<NodePlacement> nodes, @Nullable Path oldLibraryDirectory) throws IOException {
        List<Path> configFiles =
                nodes.stream().map(node -> directory.getConfigFile(node.id())).toList();
        try (EarlierLibraries libraries = new EarlierLibraries(oldLibraryDirectory)) {
            Backups.updateMovedRepositories(configFiles);
            if (Backups.checkRestore(configFiles)) {
                libraries.requireLibrary(EarlierRelease.VERSION_4);
            }
            Backups.restoreDirectories(
                    configFiles, file -> () -> libraries.openLedger(EarlierRelease.VERSION_4, NodeConfig.read(file)));
        }
    }

    /** Makes each of the stopped {@code nodes} the source of its group. */
    public void promoteNodes(
            List<NodePlacement> nodes, boolean acceptsIncompleteArchive, @Nullable Path oldLibraryDirectory)
            throws IOException {
        for (NodePlacement node : nodes) {
            if (!acceptsIncompleteArchive && DataDirectories.hasIncompleteArchive(directory.getConfigFile(node.id()))) {
                throw new CommandException(
                        "cannot promote " + node.id() + ": it had not finished copying the archive from its peers."
                                + " Restore the hubs from a backup, or add --accept-incomplete-archive to lose the history that only backups have.");
            }
            if (node.id().role() == NodeId.Role.HUB) {
                HubMigration.recoverMovedLedger(
                        NodeConfig.read(directory.getConfigFile(node.id())), oldLibraryDirectory);
            }
            DataDirectories.verifySurvivingDirectory(directory.getConfigFile(node.id()));
        }
        for (NodePlacement node : nodes) {
            DataDirectories.promoteDirectory(directory.getConfigFile(node.id()));
        }
    }

    /** Starts those of {@code nodes} that do not run, and returns once they serve HTTP, with or without a quorum. */
    public void startNodes(List<NodePlacement> nodes) throws IOException {
        LockFile.ofNodes(directory.root()).runLocked(() -> {
            ProcessTable table = ProcessTable.scanProcesses();
            List<NodePlacement> stoppedNodes =
                    nodes.stream().filter(node -> findPid(table, node) == null).toList();
            startProcesses(ProcessLayout.groupNodes(stoppedNodes, System.getenv(ProcessLayout.VARIABLE)));
        });
    }

    /** Restarts the other nodes of a shared process, in one process again. */
    public void stopNodes(List<NodePlacement> nodes) throws IOException {
        LockFile.ofNodes(directory.root()).runLocked(() -> {
            List<List<NodePlacement>> otherNodes = listOtherNodesByProcess(nodes);
            BackgroundProcesses.stopAll(createSpecs(nodes));
            startProcesses(otherNodes);
        });
    }

    /** Restarts the other nodes of a shared process, in one process again. */
    public void killNodes(List<NodePlacement> nodes) throws IOException {
        List<List<NodePlacement>> otherNodes = listOtherNodesByProcess(nodes);
        BackgroundProcesses.killAll(createSpecs(nodes));
        if (!otherNodes.isEmpty()) {
            LockFile.ofNodes(directory.root()).runLocked(() -> startProcesses(otherNodes));
        }
    }

    /** Returns, for each process of {@code nodes}, its other nodes, if any. Omits a node that has moved to another host. */
    private List<List<NodePlacement>> listOtherNodesByProcess(List<NodePlacement> nodes) throws IOException {
        if (nodes.stream().noneMatch(node -> node.id().role() == NodeId.Role.HUB)) {
            return List.of();
        }
        ProcessTable table = ProcessTable.scanProcesses();
        Set<NodeId> ids = nodes.stream().map(NodePlacement::id).collect(Collectors.toSet());
        Set<String> hosts = nodes.stream().map(NodePlacement::advertisedHost).collect(Collectors.toSet());
        Map<Long, List<NodePlacement>> otherNodesByPid = new HashMap<>();
        for (NodePlacement node : directory.readDeployment().getNodes(NodeId.Role.HUB)) {
            Long pid = findPid(table, node);
            if (pid != null && !ids.contains(node.id()) && hosts.contains(node.advertisedHost())) {
                otherNodesByPid.computeIfAbsent(pid, _ -> new ArrayList<>()).add(node);
            }
        }
        return nodes.stream()
                .map(node -> otherNodesByPid.get(findPid(table, node)))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private void startProcesses(List<List<NodePlacement>> nodesByProcess) {
        BackgroundProcesses.startAll(nodesByProcess.stream()
                .sorted(Comparator.comparing(List::getFirst, START_ORDER))
                .map(nodes -> nodes.size() == 1 ? createSpec(nodes.getFirst()) : createSharedSpec(nodes))
                .toList());
    }

    /** Starts the new process of a node that moves within this machine, unless it runs. */
    public void startStandby(NodePlacement target) throws IOException {
        LockFile.ofNodes(directory.root())
                .runLocked(() -> BackgroundProcesses.startAll(List.of(createStandbySpec(target))));
    }

    public void killStandbys(List<NodePlacement> nodes) {
        BackgroundProcesses.killAll(nodes.stream().map(this::createStandbySpec).toList());
    }

    /** Signals the node's whole process. */
    public void sendSignal(NodePlacement node, String signalName) throws IOException {
        BackgroundProcesses.sendSignal(createSpec(node), signalName);
    }

    public List<NodePlacement> listRunningNodes(List<NodePlacement> nodes) {
        ProcessTable table = ProcessTable.scanProcesses();
        return nodes.stream().filter(node -> findPid(table, node) != null).toList();
    }

    /** Throws a {@link CommandException} that quotes the log of the first of {@code nodes} that does not run. */
    public void requireRunning(List<NodePlacement> nodes) {
        ProcessTable table = ProcessTable.scanProcesses();
        for (NodePlacement node : nodes) {
            if (findPid(table, node) == null) {
                throw new CommandException(describeFailure(node, "has stopped"));
            }
        }
    }

    /** Quotes the newer of the node's own log and the log of its hub's shared process. */
    public String describeFailure(NodePlacement node, String problem) {
        Path logFile = createSpec(node).logFile();
        Path sharedLogFile = createSharedSpec(List.of(node)).logFile();
        boolean isShared = node.id().role() == NodeId.Role.HUB
                && sharedLogFile.toFile().lastModified() > logFile.toFile().lastModified();
        return BackgroundProcesses.describeFailure(node.id().toString(), problem, isShared ? sharedLogFile : logFile);
    }

    public List<NodeStatus> getStatuses(List<NodePlacement> nodes, DeploymentClient client) {
        ProcessTable table = ProcessTable.scanProcesses();
        return ParallelTasks.mapAll(
                nodes,
                PARALLEL_PROBE_COUNT,
                node -> createStatus(node, findPid(table, node), client.probeStatus(node)));
    }

    private NodeStatus createStatus(NodePlacement node, @Nullable Long pid, Optional<JsonNode> response) {
        NodeId id = node.id();
        boolean isStore = id.role() == NodeId.Role.STORE;
        JsonNode status = response.orElse(MissingNode.getInstance());
        return new NodeStatus(
                id.toString(),
                isStore ? "store" : "hub",
                isStore ? id.group() : null,
                isStore ? null : id.replica(),
                isStore ? null : id.group(),
                node.getUrl(),
                pid,
                directory.getDataDirectory(node).toString(),
                status.path("is_leader").asBoolean(false),
                response.isPresent(),
                status.path("mode").stringValue(null));
    }

    private @Nullable Long findPid(ProcessTable table, NodePlacement node) {
        return table.findProcess(createSpec(node)).map(ProcessHandle::pid).orElse(null);
    }

    private List<ProcessSpec> createSpecs(List<NodePlacement> nodes) {
        return nodes.stream().map(this::createSpec).toList();
    }

    private ProcessSpec createSpec(NodePlacement node) {
        return createSpec(node, directory.getConfigFile(node.id()), node.id().toString());
    }

    private ProcessSpec createStandbySpec(NodePlacement node) {
        return createSpec(node, new MoveFiles(directory).getStandbyConfigFile(node.id()), node.id() + ".standby");
    }

    private ProcessSpec createSpec(NodePlacement node, Path configFile, String name) {
        return new ProcessSpec(
                name,
                NodeMain.class,
                configFile,
                () -> Installation.buildNodeCommand(directory, node.id(), List.of(configFile)),
                getLogFile(name),
                List.of(node.peerListenAddress(), node.httpListenAddress()),
                List.of(node.httpListenAddress()));
    }

    /** The start does not wait for an isolated node, which may never start. */
    private ProcessSpec createSharedSpec(List<NodePlacement> nodes) {
        List<NodeId> ids = nodes.stream().map(NodePlacement::id).toList();
        String name = "hub-" + ids.getFirst().replica();
        return new ProcessSpec(
                name,
                NodeMain.class,
                directory.getConfigFile(ids.getFirst()),
                () -> Installation.buildNodeCommand(directory, ids),
                getLogFile(name),
                nodes.stream()
                        .flatMap(node -> Stream.of(node.peerListenAddress(), node.httpListenAddress()))
                        .toList(),
                nodes.stream()
                        .filter(node -> !Files.exists(IsolatedNode.getMarkerFile(directory.getConfigFile(node.id()))))
                        .map(NodePlacement::httpListenAddress)
                        .toList());
    }

    private Path getLogFile(String processName) {
        return directory.root().resolve("logs", processName + ".log");
    }
}
