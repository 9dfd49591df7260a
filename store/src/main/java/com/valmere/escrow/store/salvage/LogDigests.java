package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.block.RangeDigest;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.SegmentSummary;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Computes digests of one node's event log. Blocking and thread-safe. */
public final class LogDigests {
    /** Keeps one request below a second. */
    private static final int MAX_DECODED_EVENT_COUNT = 262_144;

    private record SegmentKey(long afterPosition, long lastPosition, long sealedAtMs) {}

    /** So that a daily audit decodes only that day's segments. */
    private final Map<SegmentKey, Long> digestBySegment = new ConcurrentHashMap<>();

    RangeDigest readDigest(LogReader reader, long afterPosition, long lastPosition) throws IOException {
        digestBySegment.keySet().removeIf(key -> key.lastPosition() <= reader.getStartPosition());
        long startPosition = reader.findSegmentAfter(afterPosition)
                .map(segment -> Math.max(afterPosition, segment.getStartPosition()))
                .orElse(afterPosition);
        long position = startPosition;
        long digest = 0;
        long decodedCount = 0;
        while (position < lastPosition && decodedCount < MAX_DECODED_EVENT_COUNT) {
            SegmentSummary segment = reader.findSegmentAfter(position).orElse(null);
            if (segment == null || segment.getStartPosition() > position) {
                break;
            }
            SegmentKey key =
                    new SegmentKey(position, Math.min(lastPosition, segment.getEndPosition()), segment.getSealedAtMs());
            Long segmentDigest = digestBySegment.get(key);
            if (segmentDigest == null) {
                segmentDigest = decodeDigest(reader, key);
                decodedCount += key.lastPosition() - position;
            }
            if (key.sealedAtMs() != 0) {
                digestBySegment.put(key, segmentDigest);
            }
            digest += segmentDigest;
            position = key.lastPosition();
        }
        return RangeDigest.of(startPosition, position, digest);
    }

    private static long decodeDigest(LogReader reader, SegmentKey key) throws IOException {
        long[] digest = {0};
        reader.scanRecords(key.afterPosition(), key.lastPosition(), record -> {
            RequestCodec.decodeAccepted(record)
                    .ifPresent(recorded -> digest[0] += OperationFingerprints.computeDigestTerm(recorded));
            return true;
        });
        return digest[0];
    }
}
