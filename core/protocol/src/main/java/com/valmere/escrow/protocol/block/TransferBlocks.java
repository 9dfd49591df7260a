package com.valmere.escrow.protocol.block;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.RecordedOperation;
import java.util.Optional;

/** Encodes {@code Report.transfer_blocks}. journal/bug-half-merged-transfer.md has what they would cost for sales too. */
public final class TransferBlocks {
    private TransferBlocks() {}

    /** Returns whether {@code recorded} moves points or gift-card money from one of {@code shardCount} shards to another. */
    public static boolean isBetweenShards(RecordedOperation recorded, int shardCount) {
        return recorded.request().operation() instanceof BalanceOperation change
                && change.source().isPresent()
                && change.target().isPresent()
                && Keys.getShard(change.source().key(), shardCount)
                        != Keys.getShard(change.target().key(), shardCount);
    }

    public static ByteString encodeBlock(int store, RecordedOperation recorded) {
        BlockEncoder encoder = new BlockEncoder(store, recorded.position() - 1);
        encoder.add(recorded);
        return encoder.finish(recorded.position()).getBytes();
    }

    /** Returns nothing for a malformed {@code block}, which must not prevent the repair of the store that has sent it. */
    public static Optional<RecordedOperation> decodeBlock(ByteString block) {
        try {
            return Optional.ofNullable(new BlockDecoder(Block.parse(block)).readNext());
        } catch (MalformedBlockException _) {
            return Optional.empty();
        }
    }
}
