package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.log.LogSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The event logs in this node's {@link PreservedDirectories}. Confined to the event loop; it reads in the background. */
public final class PreservedLogs {
    private static final Logger LOGGER = LoggerFactory.getLogger(PreservedLogs.class);

    /** A replayed log holds a catalog of its own, so it stays in memory only while it is being read. */
    private static final long CACHE_TIMEOUT_MS = 60_000;

    private final NodeContext context;
    private final LogSettings settings;
    private final Map<String, CompletableFuture<SurvivingLog>> logByName = new HashMap<>();

    public PreservedLogs(NodeContext context, LogSettings settings) {
        this.context = context;
        this.settings = settings;
    }

    /**
     * Only a restart point can delete a directory, because it comes from the hubs, and only they know that nothing is
     * lost.
     */
    public void deleteSalvagedLogs(RestartPoint restartPoint) {
        if (restartPoint.getSalvagedLogIdsCount() > 0) {
            context.loop()
                    .runInBackground(() -> deleteDirectories(restartPoint.getSalvagedLogIdsList()))
                    .whenComplete((names, failure) -> {
                        if (failure == null) {
                            names.forEach(logByName::remove);
                        } else {
                            LOGGER.warn("cannot delete a salvaged directory", failure);
                        }
                    });
        }
    }

    CompletableFuture<List<String>> listNames() {
        return context.loop().runInBackground(() -> openDirectories().listNames());
    }

    /** Names the directory and not its content, so that a restart point finds it without a replay. */
    String getLogId(String name) {
        return context.id() + "-" + name;
    }

    CompletableFuture<SurvivingLog> openLog(String name) {
        return logByName.computeIfAbsent(
                name,
                _ -> context.loop()
                        .runInBackground(() -> SurvivingLog.replayDirectory(
                                openDirectories().openDirectory(name),
                                context.id().group(),
                                context.shardCount(),
                                settings))
                        .whenComplete((_, failure) -> context.loop()
                                .schedule(failure == null ? CACHE_TIMEOUT_MS : 0, () -> logByName.remove(name))));
    }

    private List<String> deleteDirectories(List<String> logIds) throws IOException {
        PreservedDirectories directories = openDirectories();
        List<String> names = directories.listNames().stream()
                .filter(name -> logIds.contains(getLogId(name)))
                .toList();
        for (String name : names) {
            directories.deleteDirectory(name);
        }
        return names;
    }

    private PreservedDirectories openDirectories() throws IOException {
        return new PreservedDirectories(context.disk());
    }
}
