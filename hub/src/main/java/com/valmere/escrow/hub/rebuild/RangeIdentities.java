package com.valmere.escrow.hub.rebuild;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.storage.ArchivedIdentities;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedIdentities;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.protocol.block.BlockEncoder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Records the identities at the end of each new {@link MergedRange}, which an older backup of the archive lacks. Without
 * them, an earlier branch's own operations would then look like merged ones. Blocking; used for one rebuild.
 */
final class RangeIdentities {
    /** Eight full blocks, which the rebuild decodes while the store's tills wait. */
    private static final long MAX_POSITION_COUNT = 8L * BlockEncoder.MAX_OPERATION_COUNT;

    /** A record is read in one message. Only tens of thousands of till names reach this size. */
    private static final int MAX_RECORD_SIZE_BYTES = 8 << 20;

    private final ArchivedHistory history;

    /** The shards' ranges are usually equal. */
    private final Map<MergedIdentities, ByteString> identitiesByRange = new HashMap<>();

    RangeIdentities(ArchivedHistory history) {
        this.history = history;
    }

    Optional<MergeRecord> createRecord(MergedRange range) throws IOException {
        long lastPosition = range.getArchivedPosition();
        return createRecord(Math.max(range.getAfterPosition(), lastPosition - MAX_POSITION_COUNT), lastPosition);
    }

    private Optional<MergeRecord> createRecord(long afterPosition, long lastPosition) throws IOException {
        if (afterPosition == lastPosition) {
            return Optional.empty();
        }
        MergedIdentities key = MergedIdentities.newBuilder()
                .setAfterPosition(afterPosition)
                .setLastPosition(lastPosition)
                .build();
        ByteString identities = identitiesByRange.get(key);
        if (identities == null) {
            identities = ArchivedIdentities.readIdentities(
                            history.storage(), history.selectExtents(afterPosition, lastPosition))
                    .toByteString();
            identitiesByRange.put(key, identities);
        }
        if (identities.size() > MAX_RECORD_SIZE_BYTES) {
            return createRecord(afterPosition + Math.ceilDiv(lastPosition - afterPosition, 2), lastPosition);
        }
        return Optional.of(MergeRecord.newBuilder()
                .setIdentities(key.toBuilder().setIdentities(identities))
                .build());
    }
}
