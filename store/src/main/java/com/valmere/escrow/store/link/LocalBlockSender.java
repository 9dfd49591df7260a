package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.store.state.LocalItemBlocks;

/**
 * Decides which reports carry the store's own item blocks to one shard. They carry the whole set, so a restore, a rebuild or a
 * salvage needs no further step. Soft state.
 */
final class LocalBlockSender {
    private long hashAtShard;
    private long mergedPosition;
    private long lastHash;

    /** Until the shard has merged this position, a report in flight may replace the set that its reply describes. */
    private long changePosition;

    void handleReply(Reply reply) {
        hashAtShard = reply.getLocalBlockHash();
        mergedPosition = reply.getMergedPosition();
    }

    /** @param position the end of the store's log, which {@code blocks} reflects */
    void addBlocks(Report.Builder report, LocalItemBlocks blocks, long position) {
        long hash = blocks.getHash(report.getShard());
        if (hash != lastHash) {
            lastHash = hash;
            changePosition = position;
        }
        if (hash != hashAtShard || mergedPosition < changePosition) {
            report.setLocalBlocks(blocks.encodeBlocks(report.getShard()));
        }
    }
}
