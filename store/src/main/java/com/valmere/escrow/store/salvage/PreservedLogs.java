package com.valmere.escrow.store.salvage;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.replication.log.TruncatedEntries;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.wire.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs that this node holds besides its group's: its {@link PreservedDirectories} and its {@link TruncatedEntries}.
 * Confined to the event loop; it reads in the background.
 */
public final class PreservedLogs {
    private static final Logger LOGGER = LoggerFactory.getLogger(PreservedLogs.class);
    private static final String WORK_DIRECTORY = "salvage";
    /** A replayed log holds a catalog of its own, so it stays in memory only while it is being read. */
    private static final long CACHE_TIMEOUT_MS = 60_000;

    private static final long EXPIRY_INTERVAL_MS = 600_000;

    /** A directory that is kept for the log's retention period, because a backup of the hubs may precede its salvage. */
    public record SalvagedLog(String name, String logId) {}

    /** Why the node has left a log. */
    public enum Cause {
        @JsonProperty("fork")
        FORK,
        @JsonProperty("damage")
        DAMAGE,
        @JsonProperty("truncation")
        TRUNCATION
    }

    /** @param isPending whether the {@link LogReconciler} has yet to compare it with the group's log */
    public record Description(String name, Cause cause, boolean isPending) {}

    /** What the group's log must hold before a log is deleted without a salvage. */
    record Remainder(Optional<LogRecord> lastEvent, Doubts doubts) {}

    private final NodeContext context;
    private final LogSettings settings;
    private final PreservedDirectories directories;
    private final TruncatedEntries truncatedEntries;
    private final Map<String, CompletableFuture<SurvivingLog>> logByName = new HashMap<>();
    private final Set<String> comparedNames = new HashSet<>();
    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

    public PreservedLogs(NodeContext context, LogSettings settings) {
        this.context = context;
        this.settings = settings;
        try {
            this.directories = new PreservedDirectories(context.disk());
            this.truncatedEntries = new TruncatedEntries(context.disk());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        context.metrics()
                .registerGauge(
                        "escrow_store_preserved_logs",
                        "Preserved directories and files of truncated entries.",
                        () -> listLogs().size());
        context.loop().scheduleRepeatedly(EXPIRY_INTERVAL_MS, this::deleteExpiredDirectories);
    }

    /** Only the hubs know that they have every operation of a log, and they say so in a restart point. */
    public void deleteSalvagedLogs(RestartPoint restartPoint) {
        for (Description log : listLogs()) {
            if (restartPoint.getSalvagedLogIdsList().contains(getLogId(log.name()))) {
                (log.cause() == Cause.TRUNCATION ? deleteLog(log) : markSalvaged(log)).exceptionally(failure -> {
                    LOGGER.warn("cannot release the salvaged log {}", log.name(), failure);
                    return log;
                });
            }
        }
    }

    private CompletableFuture<Description> markSalvaged(Description log) {
        long wallTimeMs = context.loop().getWallTimeMs();
        logByName.remove(log.name());
        return runTask(() -> {
            if (directories.listNames().contains(log.name())) {
                DirectoryReader.deleteWorkFiles(openWorkDirectory(log.name()));
                directories.markSalvaged(log.name(), wallTimeMs);
            }
            return log;
        });
    }

    private void deleteExpiredDirectories() {
        long maxTimeMs = context.loop().getWallTimeMs() - settings.retentionMs();
        runTask(() -> {
                    for (Map.Entry<String, Long> entry :
                            directories.readSalvageTimes().entrySet()) {
                        if (entry.getValue() < maxTimeMs) {
                            deleteDirectory(entry.getKey());
                        }
                    }
                    return maxTimeMs;
                })
                .exceptionally(failure -> {
                    LOGGER.warn("cannot delete a salvaged log", failure);
                    return maxTimeMs;
                });
    }

    private void deleteDirectory(String name) throws IOException {
        DirectoryReader.deleteWorkFiles(openWorkDirectory(name));
        directories.deleteDirectory(name);
    }

    List<SalvagedLog> listSalvagedLogs() {
        try {
            return directories.readSalvageTimes().keySet().stream()
                    .map(name -> new SalvagedLog(name, getLogId(name)))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<Description> listLogs() {
        List<Description> logs = new ArrayList<>();
        try {
            for (String name : directories.listNames()) {
                logs.add(describeLog(name, PreservedDirectories.isFork(name) ? Cause.FORK : Cause.DAMAGE));
            }
            truncatedEntries.listNames().forEach(name -> logs.add(describeLog(name, Cause.TRUNCATION)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return logs;
    }

    /** Names the directory or file and not its content, so that a restart point finds it without a replay. */
    String getLogId(String name) {
        return context.id() + "-" + name;
    }

    CompletableFuture<? extends SalvageSource> openLog(Description log) {
        return log.cause() == Cause.TRUNCATION
                ? runTask(() -> new TruncatedLog(
                        log.name(), DirectoryReader.readTruncatedEntries(truncatedEntries, log.name())))
                : openDirectory(log.name());
    }

    CompletableFuture<SurvivingLog> openDirectory(String name) {
        return logByName.computeIfAbsent(
                name,
                _ -> runTask(() -> DirectoryReader.readDirectory(
                                directories.openDirectory(name),
                                openWorkDirectory(name),
                                context.id().group(),
                                context.shardCount(),
                                settings))
                        .whenComplete((_, failure) -> context.loop()
                                .schedule(failure == null ? CACHE_TIMEOUT_MS : 0, () -> logByName.remove(name))));
    }

    /** Replays nothing, because a node that sells has no free memory for a second state. */
    CompletableFuture<Remainder> readRemainder(Description log) {
        return runTask(() -> {
            if (log.cause() == Cause.TRUNCATION) {
                return new Remainder(
                        Optional.empty(), DirectoryReader.readTruncatedEntries(truncatedEntries, log.name()));
            }
            Disk directory = directories.openDirectory(log.name());
            Disk workDirectory = context.disk().openDirectory(WORK_DIRECTORY);
            DirectoryReader.deleteWorkFiles(workDirectory);
            new SnapshotStore(directory).restoreQuarantinedFiles();
            LogReader events = DirectoryReader.mergeEvents(directory, workDirectory, settings);
            Remainder remainder = new Remainder(
                    events.readRecord(events.getEndPosition()),
                    new Doubts(EntryMatcher.findRequestsInDoubt(directory, events, 0), List.of()));
            DirectoryReader.deleteWorkFiles(workDirectory);
            return remainder;
        });
    }

    /** Returns false if {@code log} was already marked. */
    boolean markCompared(Description log) {
        return comparedNames.add(log.name());
    }

    CompletableFuture<Description> deleteLog(Description log) {
        logByName.remove(log.name());
        return runTask(() -> {
            if (log.cause() == Cause.TRUNCATION) {
                truncatedEntries.deleteFile(log.name());
            } else if (directories.listNames().contains(log.name())) {
                deleteDirectory(log.name());
            }
            return log;
        });
    }

    /** Runs one task at a time, because they share files. */
    private <T> CompletableFuture<T> runTask(Callable<T> task) {
        CompletableFuture<T> result = lastTask.handle((_, _) -> task).thenCompose(context.loop()::runInBackground);
        lastTask = result.thenRun(() -> {});
        return result;
    }

    private Description describeLog(String name, Cause cause) {
        return new Description(name, cause, cause != Cause.FORK && !comparedNames.contains(name));
    }

    private Disk openWorkDirectory(String name) throws IOException {
        return context.disk().openDirectory(WORK_DIRECTORY).openDirectory(name);
    }
}
