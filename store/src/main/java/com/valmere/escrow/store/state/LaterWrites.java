package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The items that a range of the log has counted, blocked or unblocked. Only those writes replace a value instead of adding to it, so only
 * they can be overridden by a node's late retry of an earlier request. Not thread-safe.
 */
public final class LaterWrites {
    /** By item, the time of its latest write. That is {@link Long#MAX_VALUE}, unless each was a node's own retry, which has its original time. */
    private final Long2LongMap countTimesMs = new Long2LongOpenHashMap();

    private final Long2LongMap blockTimesMs = new Long2LongOpenHashMap();
    private long position;

    /** @param afterPosition the position that the range follows */
    public LaterWrites(long afterPosition) {
        position = afterPosition;
    }

    /** Returns the end of the range. */
    public long getPosition() {
        return position;
    }

    /** Extends the range to the end of {@code reader}, which must hold every event after {@link #getPosition}. Blocking. */
    public LaterWrites extendRange(LogReader reader) throws IOException {
        reader.scanRecords(position, reader.getEndPosition(), record -> {
            if (record.hasOutcome() && !record.getOutcome().hasRefusal()) {
                addOutcome(record.getOutcome());
            }
            return true;
        });
        position = reader.getEndPosition();
        return this;
    }

    private void addOutcome(Outcome outcome) {
        EncodedRequest request = outcome.getRequest();
        if (request.getType() == EncodedRequest.Type.TYPE_COUNT
                || request.getType() == EncodedRequest.Type.TYPE_ITEM_BLOCK) {
            long timeMs = outcome.getOriginalTimeMs() == 0 ? Long.MAX_VALUE : outcome.getOriginalTimeMs();
            streamItemKeys(request).forEach(key -> getWriteTimes(request).mergeLong(key, timeMs, Math::max));
        }
    }

    private Long2LongMap getWriteTimes(EncodedRequest request) {
        return request.getType() == EncodedRequest.Type.TYPE_ITEM_BLOCK ? blockTimesMs : countTimesMs;
    }

    /**
     * Returns whether {@code request} changes a value that the range has replaced, other than by the retry of a request from no later than
     * {@code originalTimeMs}. A void or a replacement changes the items of its original.
     */
    public boolean conflictsWith(EncodedRequest request, long originalTimeMs, EventLog log) {
        Long2LongMap writeTimesMs = getWriteTimes(request);
        boolean undoesOriginal = request.getType() == EncodedRequest.Type.TYPE_VOID
                || RequestCodec.isReplacement(request)
                || request.hasReplacedMovement();
        EncodedRequest.Original named =
                request.hasReplacedMovement() ? request.getReplacedMovement() : request.getOriginal();
        LogRecord original = undoesOriginal ? log.findOutcome(RequestCodec.decodeIdentity(named)) : null;
        Stream<EncodedRequest> requests =
                original == null || original.getOutcome().hasRefusal()
                        ? Stream.of(request)
                        : Stream.of(request, original.getOutcome().getRequest());
        return requests.flatMapToLong(LaterWrites::streamItemKeys)
                .anyMatch(key -> writeTimesMs.getOrDefault(key, Long.MIN_VALUE) > originalTimeMs);
    }

    private static LongStream streamItemKeys(EncodedRequest request) {
        return RequestCodec.decodeLines(request).stream().mapToLong(Line::itemKey);
    }
}
