package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.OpenOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Builds the blocks that replace pruned files, and keep what later repairs need of their operations. */
final class PrunedBlocks {
    /** A pruned block names each till of these headers twice. The last third is for the holes in their sequences. */
    private static final int MAX_PRUNED_HEADERS_SIZE_BYTES = Block.MAX_SIZE_BYTES / 3;

    private PrunedBlocks() {}

    /** Splits {@code oldFiles} into consecutive runs whose tills, voids and transfers fit one pruned block. Blocking. */
    static List<List<Extent>> partitionFiles(ArchiveStorage storage, List<Extent> oldFiles) throws IOException {
        List<List<Extent>> runs = new ArrayList<>();
        long runSizeBytes = 0;
        for (Extent file : oldFiles) {
            int sizeBytes = ArchivedIdentities.readHeaderForPrune(storage, file).getSerializedSize();
            if (runs.isEmpty() || runSizeBytes + sizeBytes > MAX_PRUNED_HEADERS_SIZE_BYTES) {
                runs.add(new ArrayList<>());
                runSizeBytes = 0;
            }
            runs.getLast().add(file);
            runSizeBytes += sizeBytes;
        }
        return runs;
    }

    /**
     * @param orders has those of the earlier runs, and gets those of {@code run}
     * @param openOrders those of the whole history
     */
    static Block createBlock(
            ArchiveStorage storage, List<Extent> run, ArchivedOrders orders, List<OpenOrder> openOrders)
            throws IOException {
        List<BlockHeader> headers = new ArrayList<>();
        for (Extent file : run) {
            headers.add(ArchivedIdentities.readHeaderForPrune(storage, file));
        }
        Block block = BlockEncoder.createPrunedBlock(
                        run.getFirst().afterPosition(),
                        run.getLast().lastPosition(),
                        headers,
                        ArchivedIdentities.readIdentities(storage, run))
                .withPrunedRequests(PrunedRequests.readHashes(storage, run));
        BlockHeader.Builder header = orders.addDeletedBlocks(block.getHeader().toBuilder(), storage, run);
        header.clearOpenOrders();
        ArchivedOrders.selectPrunableOrders(openOrders).stream()
                .filter(order -> order.getPosition() <= block.getLastPosition())
                .forEach(order -> header.addOpenOrders(order.toByteString()));
        return block.withHeader(PrunedCounts.addCounts(header, storage, run));
    }
}
