package com.valmere.escrow.hub.statements;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.statements.KeyValueStore.Write;
import com.valmere.escrow.hub.wire.IndexProgress;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.totals.BusinessDateResolver;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Copies history from the archive into the index. Blocking; its calls must not overlap. */
final class IndexWriter {
    /** A step ends with the block that reaches this count, which bounds its memory and its duration. */
    private static final int STEP_OPERATION_COUNT = BlockEncoder.MAX_OPERATION_COUNT / 2;

    /** What the index lacks of one store. {@code prunedExtents} are those of a prune that it has not seen. */
    record Backlog(int store, IndexProgress progress, List<Extent> extents, List<Extent> prunedExtents) {}

    /** @param nextStore the store at which the step reached its limit, or 0 if it visited all backlogs */
    record Step(
            Map<Integer, IndexProgress> progressByStore,
            Map<Integer, IOException> failureByStore,
            int nextStore,
            boolean startsSweep) {}

    private final ArchiveStorage storage;
    private final IndexTables tables;
    private final BusinessDateResolver dates = new BusinessDateResolver();
    private int operationCount;

    IndexWriter(ArchiveStorage storage, IndexTables tables) {
        this.storage = storage;
        this.tables = tables;
    }

    /** Indexes the start of {@code backlogs} in one atomic write. A store whose archive is unreadable is left out. */
    Step writeStep(List<Backlog> backlogs) throws IOException {
        List<Write> rows = new ArrayList<>();
        Map<Integer, IndexProgress> progressByStore = new HashMap<>();
        Map<Integer, IOException> failureByStore = new HashMap<>();
        boolean startsSweep = false;
        int nextStore = 0;
        operationCount = 0;
        for (Backlog backlog : backlogs) {
            IndexBatch batch = new IndexBatch(backlog.store(), dates);
            IndexProgress progress;
            try {
                progress = readBacklog(backlog, batch);
            } catch (IOException e) {
                failureByStore.put(backlog.store(), e);
                continue;
            }
            rows.addAll(batch.createWrites(tables.engine(), progress.getPrunedPosition()));
            progressByStore.put(backlog.store(), progress);
            startsSweep |= progress.getPrunedPosition() > backlog.progress().getPrunedPosition()
                    && progress.getLastOperationPosition() > 0;
            if (operationCount >= STEP_OPERATION_COUNT) {
                nextStore = backlog.store() + 1;
                break;
            }
        }
        tables.writeRows(rows, progressByStore, startsSweep);
        return new Step(progressByStore, failureByStore, nextStore, startsSweep);
    }

    private IndexProgress readBacklog(Backlog backlog, IndexBatch batch) throws IOException {
        IndexProgress.Builder progress = backlog.progress().toBuilder();
        for (BlockHeader header : storage.readHeaders(backlog.prunedExtents())) {
            recordPrune(progress, header, batch);
        }
        for (Extent extent : backlog.extents()) {
            Block block = storage.readBlock(extent);
            recordPrune(progress, block.getHeader(), batch);
            if (block.getHeader().getOperationCount() > 0) {
                BlockDecoder decoder = new BlockDecoder(
                        block, Math.max(progress.getPosition(), extent.afterPosition()), extent.lastPosition());
                indexOperations(decoder, batch, progress);
            }
            progress.setPosition(extent.lastPosition());
            if (operationCount >= STEP_OPERATION_COUNT) {
                break;
            }
        }
        return progress.build();
    }

    private void indexOperations(BlockDecoder decoder, IndexBatch batch, IndexProgress.Builder progress)
            throws IOException {
        RecordedOperation last = null;
        for (RecordedOperation recorded = decoder.readNext(); recorded != null; recorded = decoder.readNext()) {
            batch.addOperation(recorded);
            operationCount++;
            last = recorded;
        }
        if (last != null) {
            progress.setLastOperationPosition(last.position())
                    .setLastOperationDigest(OperationFingerprints.computeDigestTerm(last));
        }
    }

    private static void recordPrune(IndexProgress.Builder progress, BlockHeader header, IndexBatch batch) {
        if (header.getIsPruned() && header.getLastPosition() > progress.getPrunedPosition()) {
            header.getPrunedTransfersList().stream()
                    .filter(booking -> booking.getPosition() > progress.getPrunedPosition())
                    .forEach(batch::addPrunedTransfer);
            progress.setPrunedPosition(header.getLastPosition())
                    .setPrunedTimeMs(Math.max(progress.getPrunedTimeMs(), header.getLastTimeMs()))
                    .setLostTransfersTimeMs(
                            Math.max(progress.getLostTransfersTimeMs(), Block.getLostTransfersTimeMs(header)));
        }
    }

    /**
     * Returns whether the archive has the history that {@code progress} was derived from.
     *
     * @param lastExtents those from its last operation through its position
     * @param prunedExtents the one that has its pruned position, if any
     */
    boolean matchesArchive(IndexProgress progress, List<Extent> lastExtents, List<Extent> prunedExtents)
            throws IOException {
        for (Extent extent : prunedExtents) {
            if (!storage.readHeader(extent).getIsPruned()) {
                return false;
            }
        }
        boolean hasLastOperation = progress.getLastOperationPosition() == 0;
        for (Extent extent : lastExtents) {
            Block block = storage.readBlock(extent);
            // Reads skip every row up to the end of a pruned block, whichever history it came from.
            hasLastOperation |= block.getHeader().getIsPruned();
            if (block.getHeader().getOperationCount() > 0) {
                long afterPosition = Math.max(extent.afterPosition(), progress.getLastOperationPosition() - 1);
                BlockDecoder decoder =
                        new BlockDecoder(block, afterPosition, Math.min(extent.lastPosition(), progress.getPosition()));
                for (RecordedOperation recorded = decoder.readNext(); recorded != null; recorded = decoder.readNext()) {
                    if (OperationFingerprints.computeDigestTerm(recorded) != progress.getLastOperationDigest()) {
                        return false;
                    }
                    hasLastOperation = true;
                }
            }
        }
        return hasLastOperation;
    }
}
