package com.valmere.escrow.protocol.block;

import com.valmere.escrow.protocol.RecordedOperation;
import java.util.ArrayList;
import java.util.List;

/** Re-encodes a range of history as the fewest blocks: for compaction, and to cut a block at a position. */
public final class BlockMerger {
    private final int store;
    private final List<Block> merged = new ArrayList<>();
    private BlockEncoder encoder;
    private long blockStart;

    private BlockMerger(int store, long afterPosition) {
        this.store = store;
        startBlock(afterPosition);
    }

    /**
     * Returns consecutive blocks that cover exactly {@code (afterPosition, lastPosition]}.
     *
     * @param blocks blocks of one store, in order, that cover at least that range; they may overlap
     */
    public static List<Block> merge(List<Block> blocks, long afterPosition, long lastPosition)
            throws MalformedBlockException {
        Block first = blocks.getFirst();
        if (first.getAfterPosition() == afterPosition && first.getLastPosition() == lastPosition) {
            return List.of(first);
        }
        BlockMerger merger = new BlockMerger(first.getStore(), afterPosition);
        long position = afterPosition;
        for (Block block : blocks) {
            if (block.getAfterPosition() > position) {
                break;
            }
            if (block.getHeader().getIsPruned()) {
                merger.addPrunedRange(block, position, Math.min(block.getLastPosition(), lastPosition));
            } else {
                new BlockDecoder(block, position, lastPosition).forEachRemaining(merger::addOperation);
            }
            position = Math.max(position, block.getLastPosition());
        }
        if (position < lastPosition) {
            throw new IllegalArgumentException("blocks end at " + position + ", before lastPosition " + lastPosition);
        }
        merger.finishBlock(lastPosition);
        return merger.merged;
    }

    private void addOperation(RecordedOperation recorded) {
        if (encoder.isFull()) {
            finishBlock(encoder.getLastPosition());
        }
        encoder.add(recorded);
    }

    private void addPrunedRange(Block pruned, long afterPosition, long lastPosition) throws MalformedBlockException {
        if (afterPosition < lastPosition) {
            finishBlock(afterPosition);
            IdentitySet identities = new IdentitySet();
            identities.addHeader(pruned.getHeader());
            merged.add(
                    BlockEncoder.createPrunedBlock(afterPosition, lastPosition, List.of(pruned.getHeader()), identities)
                            .withPrunedRequestsOf(pruned.getHeader()));
            startBlock(lastPosition);
        }
    }

    private void finishBlock(long lastPosition) {
        if (lastPosition > blockStart) {
            merged.add(encoder.finish(lastPosition));
            startBlock(lastPosition);
        }
    }

    private void startBlock(long afterPosition) {
        blockStart = afterPosition;
        encoder = new BlockEncoder(store, afterPosition);
    }
}
