package com.valmere.escrow.hub.archive.backup;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.routing.BackupProblems;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupProgress;
import com.valmere.escrow.hub.wire.HistoryPositions;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Problem;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows how far each store's history is in the backup repository. The shard's leader uploads it, and its peers learn the
 * positions from its announcements. Confined to the event loop.
 */
public final class HistoryBackup {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryBackup.class);

    /** Four and a half hours of continuous sales. A new leader lists the packs, and a restore reads each. */
    public static final int PACKS_PER_COMPACTION = 16_384;

    private static final long UPLOAD_INTERVAL_MS = 1_000;
    private static final long POLL_INTERVAL_MS = 50;
    private static final long WAIT_TIMEOUT_MS = 10_000;
    private static final long STALL_TIMEOUT_MS = 60_000;

    private final NodeContext context;
    private final ShardBackup shard;
    private final ArchiveStorage storage;
    private final IntToLongFunction replicatedPositions;
    private final Supplier<Map<Integer, Long>> peerPositions;
    private final Supplier<PackUploader> uploaderFactory;
    private final Int2LongMap positionByStore = new Int2LongAVLTreeMap();

    /** Since when each store has had history to upload, without progress. */
    private final Int2LongMap waitStartMsByStore = new Int2LongOpenHashMap();

    private Runnable progressListener = () -> {};
    private @Nullable BackupConfiguration configuration;
    private @Nullable PackUploader uploader;
    private boolean isUploading;
    private volatile long lagMs;
    private volatile String error = "";

    /** The repository that this leader has brought up to date at least once, or 0. */
    private volatile long filledRepositoryId;

    /** The positions in the last pack of {@link #uploader}. */
    private Map<Integer, Long> uploadedPositions = Map.of();

    private volatile HistoryPositions positionSnapshot = HistoryPositions.getDefaultInstance();

    /**
     * @param replicatedPositions gives the position of a store that this node and another hub have
     * @param peerPositions gives the highest position that another hub has, by store
     */
    public HistoryBackup(
            NodeContext context,
            ShardBackup shard,
            ArchiveStorage storage,
            IntToLongFunction replicatedPositions,
            Supplier<Map<Integer, Long>> peerPositions,
            int packsPerCompaction) {
        this.context = context;
        this.shard = shard;
        this.storage = storage;
        this.replicatedPositions = replicatedPositions;
        this.peerPositions = peerPositions;
        this.uploaderFactory = () -> new PackUploader(context, shard, storage, replicatedPositions, packsPerCompaction);
    }

    public void start() {
        context.metrics()
                .registerGauge(
                        "escrow_backup_history_lag_seconds",
                        "The longest that a store's history has waited for its backup without progress.",
                        () -> lagMs / 1_000.0);
        updatePositionSnapshot();
        context.loop().scheduleRepeatedly(UPLOAD_INTERVAL_MS, () -> {
            updatePositionSnapshot();
            measureLag();
            startUpload();
        });
    }

    /** Sets the listener that runs after this node's upload has raised a position. */
    public void setProgressListener(Runnable listener) {
        progressListener = listener;
    }

    /** Returns how much of this node's history of {@code store} a restore would keep. Without a repository, that is all of it. */
    public long getBackedUpPosition(int store) {
        return isDisabled()
                ? storage.getPosition(store)
                : Math.min(storage.getPosition(store), positionByStore.get(store));
    }

    /** Completes once {@link #getBackedUpPosition} has reached {@code position}, or fails with 503. */
    public CompletableFuture<Void> awaitBackup(int store, long position) {
        return awaitBackup(store, position, context.loop().getMonotonicTimeMs() + WAIT_TIMEOUT_MS);
    }

    private CompletableFuture<Void> awaitBackup(int store, long position, long deadlineMs) {
        if (isDisabled() || getBackedUpPosition(store) >= position) {
            return CompletableFuture.completedFuture(null);
        }
        if (context.loop().getMonotonicTimeMs() >= deadlineMs) {
            return CompletableFuture.failedFuture(BackupProblems.createUnavailableProblem(
                    "the history of store " + store + " is not backed up through position " + position));
        }
        startUpload();
        return Futures.createTimer(context.loop(), POLL_INTERVAL_MS)
                .thenCompose(_ -> awaitBackup(store, position, deadlineMs));
    }

    public boolean isStalled(int store) {
        long nowMs = context.loop().getMonotonicTimeMs();
        return nowMs - waitStartMsByStore.getOrDefault(store, nowMs) >= STALL_TIMEOUT_MS;
    }

    /** Returns the history's part of this node's progress. Thread-safe. */
    public BackupProgress getProgress() {
        return BackupProgress.newBuilder()
                .setHistoryLagMs(lagMs)
                .setError(error)
                .setFilledRepositoryId(filledRepositoryId)
                .build();
    }

    /** Returns positions that are at most {@link #UPLOAD_INTERVAL_MS} old. Thread-safe. */
    public HistoryPositions getPositionSnapshot() {
        return positionSnapshot;
    }

    private void updatePositionSnapshot() {
        HistoryPositions.Builder positions = HistoryPositions.newBuilder()
                .putAllArchived(peerPositions.get())
                .putAllBackedUp(uploadedPositions);
        for (int store : storage.getStores()) {
            positions.putArchived(
                    store, Math.max(storage.getPosition(store), positions.getArchivedOrDefault(store, 0)));
        }
        positionSnapshot = positions.build();
    }

    /** Returns the positions that this node knows to be in the repository, for its peers. */
    public StorePositions getKnownPositions() {
        refreshConfiguration();
        return StorePositions.newBuilder()
                .addAllStores(positionByStore.keySet())
                .addAllPositions(positionByStore.values())
                .build();
    }

    public void addPeerPositions(StorePositions positions) {
        if (!isDisabled()) {
            for (int index = 0; index < Math.min(positions.getStoresCount(), positions.getPositionsCount()); index++) {
                raisePosition(positions.getStores(index), positions.getPositions(index));
            }
        }
    }

    private boolean raisePosition(int store, long position) {
        if (position <= positionByStore.get(store)) {
            return false;
        }
        positionByStore.put(store, position);
        waitStartMsByStore.remove(store);
        return true;
    }

    /** An unknown configuration is not a disabled one. */
    private boolean isDisabled() {
        refreshConfiguration();
        return configuration != null && configuration.getMode() != BackupConfiguration.Mode.MODE_ENABLED;
    }

    /** The positions belong to one repository. */
    private void refreshConfiguration() {
        BackupConfiguration current = shard.getBackupConfiguration();
        if (!Objects.equals(current, configuration)) {
            if (configuration != null) {
                positionByStore.clear();
            }
            configuration = current;
            discardUploader();
        }
    }

    private void discardUploader() {
        uploader = null;
        uploadedPositions = Map.of();
        error = "";
        filledRepositoryId = 0;
    }

    private void measureLag() {
        long nowMs = context.loop().getMonotonicTimeMs();
        for (int store : storage.getStores()) {
            if (getBackedUpPosition(store) < replicatedPositions.applyAsLong(store)) {
                waitStartMsByStore.putIfAbsent(store, nowMs);
            } else {
                waitStartMsByStore.remove(store);
            }
        }
        lagMs = nowMs - waitStartMsByStore.values().longStream().min().orElse(nowMs);
    }

    private void startUpload() {
        if (isDisabled() || !shard.isLeader()) {
            discardUploader();
        } else if (!isUploading) {
            isUploading = true;
            PackUploader current = uploader == null ? uploaderFactory.get() : uploader;
            uploader = current;
            CompletableFuture<Map<Integer, Long>> upload = current.uploadPack();
            Futures.runAfter(
                    context.loop(),
                    upload,
                    positions -> finishUpload(current, positions),
                    () -> handleFailure(current, Futures.unwrapFailure(upload.exceptionNow())));
        }
    }

    /**
     * An upload that could not start is no error of the history: the shard elects a leader, or has yet to open or upload its log.
     * The log reports its own errors, and a long wait shows as lag.
     */
    private void handleFailure(PackUploader failed, Throwable failure) {
        isUploading = false;
        if (!failed.equals(uploader) || failure instanceof UnavailableException || failure instanceof Problem) {
            return;
        }
        if (error.isEmpty()) {
            LOGGER.warn("Cannot back up the history: {}", Futures.describeFailure(failure));
        }
        error = Futures.describeFailure(failure);
    }

    private void finishUpload(PackUploader finished, Map<Integer, Long> positions) {
        isUploading = false;
        error = "";
        refreshConfiguration();
        if (!finished.equals(uploader)) {
            return;
        }
        uploadedPositions = positions;
        updatePositionSnapshot();
        boolean hasProgress = false;
        for (Map.Entry<Integer, Long> entry : positions.entrySet()) {
            hasProgress |= raisePosition(entry.getKey(), entry.getValue());
        }
        if (hasProgress) {
            progressListener.run();
        }
        if (finished.hasBacklog()) {
            startUpload();
        } else if (configuration != null) {
            filledRepositoryId = configuration.getRepositoryId();
        }
    }
}
