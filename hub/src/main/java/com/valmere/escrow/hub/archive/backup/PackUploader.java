package com.valmere.escrow.hub.archive.backup;

import static java.util.Objects.requireNonNull;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.BlockSource;
import com.valmere.escrow.hub.archive.storage.BlockSource.PendingBlock;
import com.valmere.escrow.hub.backup.BackupRepository;
import com.valmere.escrow.hub.wire.HistoryCompaction;
import com.valmere.escrow.hub.wire.HistoryPack;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends packs to one repository, during one term of leadership. Creating a pack fails if another leader has taken its
 * sequence, so the packs of all leaders form one chain. Packs that the repository loses are replaced. Confined to the event loop.
 */
final class PackUploader {
    private static final Logger LOGGER = LoggerFactory.getLogger(PackUploader.class);

    /** A pack ends with the block that reaches this size. */
    private static final int MAX_PACK_SIZE_BYTES = 8 << 20;

    /** How often all packs are listed. The last one is checked before each upload. */
    private static final long LISTING_INTERVAL_MS = 60_000;

    private record Backlog(int store, long afterPosition, long lastPosition) {}

    private final NodeContext context;
    private final ShardBackup shard;
    private final ArchiveStorage storage;
    private final IntToLongFunction replicatedPositions;
    private final PackCompactor compactor;

    /** Null until it is read, and after a failure, which leaves unknown whether the pack was created. */
    private @Nullable HistoryPack head;

    private long nextListingTimeMs = Long.MIN_VALUE;
    private int nextStore;
    private boolean hasBacklog;

    PackUploader(
            NodeContext context,
            ShardBackup shard,
            ArchiveStorage storage,
            IntToLongFunction replicatedPositions,
            int packsPerCompaction) {
        this.context = context;
        this.shard = shard;
        this.storage = storage;
        this.replicatedPositions = replicatedPositions;
        this.compactor = new PackCompactor(context, shard, storage, packsPerCompaction);
    }

    /** Returns whether the last pack omitted history that was due. */
    boolean hasBacklog() {
        return hasBacklog;
    }

    /** Uploads one pack if any is due, and returns the repository's positions by store. One call at a time. */
    CompletableFuture<Map<Integer, Long>> uploadPack() {
        CompletableFuture<HistoryPack> previous = verifyHead(head).thenCompose(this::checkEarlierPacks);
        head = null;
        hasBacklog = false;
        return previous.thenCompose(this::appendPack).thenApply(pack -> {
            head = pack;
            compactor.handleHead(pack);
            return pack.getPositionsMap();
        });
    }

    /** A repository that was rolled back lacks {@code expected}, and a pack after it would leave a hole. */
    private CompletableFuture<HistoryPack> verifyHead(@Nullable HistoryPack expected) {
        return shard.callRepository(repository -> {
                    HistoryObjects objects = openObjects(repository);
                    return expected != null && objects.isLastPack(expected.getSequence())
                            ? expected
                            : objects.readHead();
                })
                .thenApply(actual -> {
                    if (expected == null || actual.getSequence() < expected.getSequence()) {
                        compactor.discardUploads();
                    }
                    return actual;
                });
    }

    private CompletableFuture<HistoryPack> checkEarlierPacks(HistoryPack last) {
        long nowMs = context.loop().getMonotonicTimeMs();
        if (nowMs < nextListingTimeMs) {
            return CompletableFuture.completedFuture(last);
        }
        return shard.callRepository(repository -> openObjects(repository).hasAllPacks(last))
                .thenApply(hasAllPacks -> {
                    nextListingTimeMs = nowMs + LISTING_INTERVAL_MS;
                    if (!hasAllPacks) {
                        LOGGER.warn(
                                "The repository has lost a history pack before {}; a compaction will replace it",
                                last.getSequence());
                        compactor.requireCompaction(last.getSequence());
                    }
                    return last;
                });
    }

    private CompletableFuture<HistoryPack> appendPack(HistoryPack previous) {
        List<Backlog> backlogs = listBacklogs(previous);
        HistoryCompaction compaction = compactor.getLatestCompaction(previous);
        if (backlogs.isEmpty() && compaction.equals(previous.getCompaction())) {
            return CompletableFuture.completedFuture(previous);
        }
        HistoryPack.Builder pack =
                previous.toBuilder().setSequence(previous.getSequence() + 1).setCompaction(compaction);
        // A store uploads only what its home shard has committed, so after this wait no restored cursor is behind the
        // pack.
        return shard.awaitLogBackup()
                .thenCompose(logIndex -> addBlocks(pack.setLogIndex(logIndex), backlogs))
                .thenCompose(_ -> shard.callRepository(repository -> {
                    HistoryObjects objects = openObjects(repository);
                    return objects.createPack(pack.build()) ? pack.clearBlocks().build() : objects.readHead();
                }));
    }

    /** Starts at the store that the last full pack did not reach. */
    private List<Backlog> listBacklogs(HistoryPack previous) {
        return Arrays.stream(storage.getStores())
                .mapToObj(store -> new Backlog(
                        store, previous.getPositionsOrDefault(store, 0), replicatedPositions.applyAsLong(store)))
                .filter(backlog -> backlog.afterPosition() < backlog.lastPosition())
                .sorted(Comparator.comparing(backlog -> backlog.store() < nextStore))
                .toList();
    }

    private CompletableFuture<Void> addBlocks(HistoryPack.Builder pack, List<Backlog> backlogs) {
        List<PendingBlock> blocks = backlogs.stream()
                .map(backlog -> requireNonNull(new BlockSource(storage)
                        .findBlock(backlog.store(), backlog.afterPosition(), backlog.lastPosition())))
                .toList();
        return context.loop().runInBackground(() -> readBlocks(pack, blocks)).thenAccept(readCount -> {
            nextStore = readCount < backlogs.size() ? backlogs.get(readCount).store() : 0;
            // A store whose file is unreadable has not advanced, and must not cause a pack after each pack.
            hasBacklog = readCount < backlogs.size()
                    || backlogs.stream().anyMatch(backlog -> {
                        long position = pack.getPositionsOrDefault(backlog.store(), 0);
                        return position > backlog.afterPosition() && position < backlog.lastPosition();
                    });
        });
    }

    /** Returns how many of {@code blocks} it has tried. A file that awaits its repair delays only its own store. Blocking. */
    private static int readBlocks(HistoryPack.Builder pack, List<PendingBlock> blocks) throws IOException {
        int sizeBytes = 0;
        int index = 0;
        IOException failure = null;
        for (; index < blocks.size() && sizeBytes < MAX_PACK_SIZE_BYTES; index++) {
            try {
                Block block = blocks.get(index).readBlock();
                pack.addBlocks(block.getBytes()).putPositions(block.getStore(), block.getLastPosition());
                sizeBytes += block.getBytes().size();
            } catch (IOException e) {
                LOGGER.debug("The history pack omits a store", e);
                failure = e;
            }
        }
        if (failure != null && sizeBytes == 0) {
            throw failure;
        }
        return index;
    }

    private HistoryObjects openObjects(BackupRepository repository) {
        return new HistoryObjects(repository, context.id().group());
    }
}
