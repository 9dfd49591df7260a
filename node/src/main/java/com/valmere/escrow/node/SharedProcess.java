package com.valmere.escrow.node;

import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs several nodes of one hub in this process. They share its heap, its compiled code and its failure: a node that halts
 * ends the process, and is an {@link IsolatedNode} in the next one. Each keeps its ports, certificate and data directory.
 */
final class SharedProcess {
    private final Map<NodeId, Path> configFiles = new LinkedHashMap<>();
    private final Set<NodeId> isolatedNodes = ConcurrentHashMap.newKeySet();
    private final Map<NodeId, Runnable> shutdownTasks = new ConcurrentHashMap<>();

    SharedProcess(List<Path> files) throws IOException {
        for (Path file : files) {
            NodeId node = parseNodeId(file);
            configFiles.put(node, file);
            if (Files.deleteIfExists(IsolatedNode.getMarkerFile(file))) {
                isolatedNodes.add(node);
            }
        }
    }

    /** Reads no file, so that a damaged {@code configFile} isolates its node like any other failure to start. */
    static NodeId parseNodeId(Path configFile) {
        return NodeId.parse(configFile.getName(configFile.getNameCount() - 2).toString());
    }

    /** Returns once all nodes have started. They load their snapshots in parallel. */
    void startNodes(BiConsumer<String, Throwable> haltHandler) {
        runForEachNode((node, configFile) -> {
            try {
                shutdownTasks.put(node, startNode(node, configFile));
            } catch (IOException | RuntimeException e) {
                haltHandler.accept("cannot start: " + e.getMessage(), e);
            }
        });
    }

    int getNodeCount() {
        return configFiles.size() - isolatedNodes.size();
    }

    void prepareShutdown() {
        runForEachNode((node, _) -> shutdownTasks.getOrDefault(node, () -> {}).run());
    }

    /** Makes the next process isolate {@code haltedNode}, and the nodes that this one has isolated. */
    void recordHalt(@Nullable NodeId haltedNode) {
        configFiles.forEach((node, file) -> {
            if (node.equals(haltedNode) || isolatedNodes.contains(node)) {
                try {
                    Files.write(IsolatedNode.getMarkerFile(file), new byte[0]);
                } catch (IOException e) {
                    LoggerFactory.getLogger(SharedProcess.class).error("cannot isolate {}: {}", node, e.toString());
                }
            }
        });
        LoggerFactory.getLogger(SharedProcess.class)
                .error("the halt stops all nodes of this process: {}", configFiles.keySet());
    }

    /** Returns the node's shutdown task. */
    private Runnable startNode(NodeId node, Path configFile) throws IOException {
        if (!isolatedNodes.contains(node)) {
            return NodeMain.startSupervisor(NodeConfig.read(configFile))::prepareShutdown;
        }
        IsolatedNode isolatedNode = new IsolatedNode(configFile, configFiles.size());
        isolatedNode.start();
        return isolatedNode::prepareShutdown;
    }

    private void runForEachNode(BiConsumer<NodeId, Path> task) {
        configFiles.entrySet().stream()
                .map(entry -> CompletableFuture.runAsync(
                        () -> {
                            CurrentNode.setId(entry.getKey());
                            task.accept(entry.getKey(), entry.getValue());
                        },
                        Thread.ofPlatform().name(entry.getKey().toString())::start))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
