package com.valmere.escrow.hub.archive.transfer;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.transfer.SourcePositions.Source;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every block file in the background, and replaces the corrupted ones, whoever found them, with a copy from
 * a peer or from the store. Confined to the event loop.
 */
public final class Scrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
    /** At most 10 MB/s. */
    private static final long FILE_INTERVAL_MS = 100;

    private static final long PASS_INTERVAL_MS = 600_000;
    private static final long REPAIR_RETRY_DELAY_MS = 1_000;

    private final NodeContext context;
    private final EventLoop loop;
    private final ArchiveStorage storage;
    private final SourcePositions sources;
    private final Downloader downloader;
    private final LongConsumer repairedFiles;
    private final Queue<Integer> unverifiedStores = new ArrayDeque<>();
    private final SequencedSet<Extent> corruptedFiles = new LinkedHashSet<>();

    /** For the gauge, which another event loop reads. */
    private volatile int corruptedFileCount;

    public Scrubber(NodeContext context, ArchiveStorage storage, SourcePositions sources, Downloader downloader) {
        this.context = context;
        this.loop = context.loop();
        this.storage = storage;
        this.sources = sources;
        this.downloader = downloader;
        this.repairedFiles = context.metrics()
                .createCounter("escrow_archive_repaired_files_total", "Corrupted history files that were replaced.");
    }

    public void start() {
        context.metrics()
                .registerGauge(
                        "escrow_archive_corrupted_files",
                        "History files that await a repair.",
                        () -> corruptedFileCount);
        storage.setCorruptionListener(this::addCorruptedFile);
        startPass();
    }

    private void startPass() {
        for (int store : storage.getStores()) {
            unverifiedStores.add(store);
        }
        verifyFileAfter(0);
    }

    private void verifyFileAfter(long position) {
        if (unverifiedStores.isEmpty()) {
            loop.schedule(PASS_INTERVAL_MS, this::startPass);
            return;
        }
        List<Extent> next = storage.getExtents(unverifiedStores.element(), position, position + 1);
        if (next.isEmpty() || next.getFirst().tailBlock() != null) {
            unverifiedStores.remove();
            loop.execute(() -> verifyFileAfter(0));
            return;
        }
        Extent file = next.getFirst();
        // A failed read reaches addCorruptedFile through the storage.
        loop.runInBackground(() -> storage.readBlock(file))
                .whenComplete((_, _) -> loop.schedule(FILE_INTERVAL_MS, () -> verifyFileAfter(file.lastPosition())));
    }

    private void addCorruptedFile(Extent file) {
        if (corruptedFiles.add(file)) {
            corruptedFileCount = corruptedFiles.size();
            LOGGER.warn("Repairing the corrupted archive file {}", file);
            if (corruptedFiles.size() == 1) {
                repairFirstFile();
            }
        }
    }

    private void repairFirstFile() {
        Extent file = corruptedFiles.getFirst();
        fetchBlocks(file, file.afterPosition(), new ArrayList<>())
                .thenCompose(blocks -> storage.repairFile(file, blocks))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOGGER.debug("Repairing {} failed", file, failure);
                        corruptedFiles.addLast(file);
                        loop.schedule(REPAIR_RETRY_DELAY_MS, this::repairFirstFile);
                        return;
                    }
                    repairedFiles.accept(1);
                    corruptedFiles.remove(file);
                    corruptedFileCount = corruptedFiles.size();
                    if (!corruptedFiles.isEmpty()) {
                        repairFirstFile();
                    }
                });
    }

    private CompletableFuture<List<Block>> fetchBlocks(Extent file, long afterPosition, List<Block> blocks) {
        if (afterPosition >= file.lastPosition()) {
            return CompletableFuture.completedFuture(blocks);
        }
        List<Source> candidates = sources.getSources(file.store(), afterPosition);
        if (candidates.isEmpty()) {
            return CompletableFuture.failedFuture(new UnavailableException("no node announces " + file));
        }
        // A random choice, because one candidate's copy may be corrupted too.
        Source source = candidates.get(context.random().nextInt(candidates.size()));
        return downloader.fetchBlock(source, file.store(), afterPosition).thenCompose(block -> {
            blocks.add(block);
            return fetchBlocks(file, block.getLastPosition(), blocks);
        });
    }
}
