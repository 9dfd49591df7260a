package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The items that a range of the log has counted, blocked or unblocked. Only those writes replace a value instead of adding to it, so only
 * they can be overridden by a node's late retry of an earlier request. Not thread-safe.
 */
public final class LaterWrites {
    private final LongSet countedKeys = new LongOpenHashSet();
    private final LongSet blockKeys = new LongOpenHashSet();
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
                addRequest(record.getOutcome().getRequest());
            }
            return true;
        });
        position = reader.getEndPosition();
        return this;
    }

    private void addRequest(EncodedRequest request) {
        if (request.getType() == EncodedRequest.Type.TYPE_COUNT) {
            streamItemKeys(request).forEach(countedKeys::add);
        } else if (request.getType() == EncodedRequest.Type.TYPE_ITEM_BLOCK) {
            streamItemKeys(request).forEach(blockKeys::add);
        }
    }

    /** Returns whether {@code request} changes a value that the range has replaced. A void or a replacement changes the items of its original. */
    public boolean conflictsWith(EncodedRequest request, EventLog log) {
        LongSet replacedKeys = request.getType() == EncodedRequest.Type.TYPE_ITEM_BLOCK ? blockKeys : countedKeys;
        boolean undoesOriginal =
                request.getType() == EncodedRequest.Type.TYPE_VOID || RequestCodec.isReplacement(request);
        LogRecord original = undoesOriginal ? log.findOutcome(RequestCodec.getOriginalIdentity(request)) : null;
        Stream<EncodedRequest> requests =
                original == null || original.getOutcome().hasRefusal()
                        ? Stream.of(request)
                        : Stream.of(request, original.getOutcome().getRequest());
        return requests.flatMapToLong(LaterWrites::streamItemKeys).anyMatch(replacedKeys::contains);
    }

    private static LongStream streamItemKeys(EncodedRequest request) {
        return RequestCodec.decodeLines(request).stream().mapToLong(Line::itemKey);
    }
}
