package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.protocol.RecordedOperation;
import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import java.util.Collections;
import java.util.function.LongPredicate;

/** The operations of one {@link MergedRange} that a shard has merged beyond its confirmed position, and that the history lacks so far. */
final class Gap {
    private final MergedRange range;
    private final Int2IntRBTreeMap countByHash = new Int2IntRBTreeMap();
    private final NetSums matchedSums;

    Gap(MergedRange range, LongPredicate isOwnKey) {
        this.range = range;
        this.matchedSums = new NetSums(isOwnKey);
        range.getGapHashesList().forEach(hash -> countByHash.addTo(hash, 1));
    }

    MergedRange getRange() {
        return range;
    }

    /** Returns whether the gap had an operation with {@code hash}, which it then loses. */
    boolean removeHash(int hash) {
        if (!countByHash.containsKey(hash)) {
            return false;
        }
        if (countByHash.addTo(hash, -1) == 1) {
            countByHash.remove(hash);
        }
        return true;
    }

    /** Deducts {@code recorded}, whose hash the gap has just lost, from its sums. */
    void removeSums(RecordedOperation recorded) {
        matchedSums.addOperation(recorded);
    }

    /**
     * Returns the range with the rest of its gap. The history may have a request with other effects than the shard has merged,
     * such as another branch's found stock. That difference leaves the balances with the gap's last operation.
     */
    MergedRange buildRange() {
        MergedRange.Builder result = range.toBuilder().clearGapHashes().clearGapSums();
        if (countByHash.isEmpty()) {
            return result.clearTransferBlocks().build();
        }
        countByHash.forEach((hash, count) -> result.addAllGapHashes(Collections.nCopies(count, hash)));
        return result.setGapSums(NetSums.subtractSums(range.getGapSums(), matchedSums.build()))
                .build();
    }
}
