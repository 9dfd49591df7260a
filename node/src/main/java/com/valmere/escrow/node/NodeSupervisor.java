package com.valmere.escrow.node;

import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.node.move.ProcessRole;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in the {@link ProcessRole} that its files give it, and restarts it, within this process, when a move changes that. */
final class NodeSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeSupervisor.class);

    private final NodeConfig config;
    private final BiConsumer<String, Throwable> haltHandler;

    /** That of the certificate at the start. Files that are installed later must not let a retired process return. */
    private final int generation;

    private final Semaphore pendingUpdates = new Semaphore(0);
    private @Nullable ProcessRole role;
    private @Nullable RunningProcess process;
    private boolean isShuttingDown;

    NodeSupervisor(NodeConfig config, BiConsumer<String, Throwable> haltHandler) throws IOException {
        this.config = config;
        this.haltHandler = haltHandler;
        this.generation = config.id().role() == NodeId.Role.STORE
                ? 0
                : new CredentialsFile(config.id(), Path.of(config.credentialsFile()))
                        .getAuthenticator()
                        .getGeneration();
    }

    void start() throws IOException {
        updateRole();
        if (config.id().role() == NodeId.Role.HUB) {
            // A thread that a listener started would pass the nice value of a background thread on to the next role's
            // loops.
            Thread.ofPlatform().name("node-supervisor").start(this::runUpdates);
        }
    }

    /** Starts the node, unless it runs in its current role. */
    private synchronized void updateRole() throws IOException {
        if (isShuttingDown || readRole() == role) {
            return;
        }
        if (process != null) {
            LOGGER.info("leaving the role {}", role);
            process.prepareShutdown();
            process.close();
        }
        role = readRole();
        if (role == ProcessRole.ACTIVE) {
            process = NodeMain.startProcess(config, pendingUpdates::release);
        } else {
            LOGGER.warn("{} is {} in a move, so it takes no part in its shard", config.id(), role);
            InactiveProcess inactive = new InactiveProcess(config, haltHandler);
            inactive.start(role, pendingUpdates::release);
            process = inactive;
        }
    }

    synchronized void prepareShutdown() {
        isShuttingDown = true;
        if (process != null) {
            process.prepareShutdown();
        }
    }

    private ProcessRole readRole() throws IOException {
        return config.id().role() == NodeId.Role.STORE ? ProcessRole.ACTIVE : ProcessRole.read(config, generation);
    }

    private void runUpdates() {
        try {
            while (true) {
                pendingUpdates.acquireUninterruptibly();
                updateRole();
            }
        } catch (IOException e) {
            haltHandler.accept(config.id() + " cannot change its role", e);
        }
    }
}
