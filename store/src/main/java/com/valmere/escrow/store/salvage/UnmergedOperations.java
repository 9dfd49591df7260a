package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.StoreState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The accepted operations at one node that no shard will merge without a salvage, in position order. */
final class UnmergedOperations {
    private static final int PAGE_SIZE = 100;

    private record Source(SurvivingLog log, long afterPosition, boolean isPreserved) {}

    private record Entry(Source source, RecordedOperation recorded) {
        /** A preserved log starts with the events from before its fork, and a till may have repeated a later one. */
        boolean isUnmerged(EventLog currentLog) {
            return !source.isPreserved()
                    || Optional.ofNullable(
                                    currentLog.findOutcome(recorded.request().identity()))
                            .flatMap(RequestCodec::decodeAccepted)
                            .filter(current -> current.request().equals(recorded.request()))
                            .isEmpty();
        }
    }

    /** {@code next} is null on the last page. */
    record Page(List<Entry> entries, @Nullable Long next) {
        /** Call it on the event loop. */
        byte[] encodeJson(EventLog currentLog) {
            return OperationWriter.encodeObject(json -> {
                json.writeArrayPropertyStart("operations");
                for (Entry entry : entries) {
                    if (entry.isUnmerged(currentLog)) {
                        SurvivingLog log = entry.source().log();
                        json.writeStartObject();
                        new OperationWriter(log::getSku).writeRecordedFields(json, log.getStore(), entry.recorded());
                        json.writeEndObject();
                    }
                }
                json.writeEndArray();
                if (next == null) {
                    json.writeNullProperty("next");
                } else {
                    json.writeNumberProperty("next", next);
                }
            });
        }
    }

    private final List<Source> sources = new ArrayList<>();

    /** Call it on the event loop. */
    UnmergedOperations(int store, StoreState state, List<SurvivingLog> preservedLogs) {
        if (state.getDivergence().getLastPosition() > 0) {
            sources.add(new Source(
                    new SurvivingLog(store, state), state.getDivergence().getAfterPosition(), false));
        }
        preservedLogs.forEach(log -> sources.add(new Source(log, log.getConfirmedPosition(), true)));
    }

    /** Blocking. The logs share positions, so the page ends where the first of them has filled its part. */
    Page readPage(long afterPosition) throws IOException {
        List<Entry> entries = new ArrayList<>();
        long lastPosition = Long.MAX_VALUE;
        for (Source source : sources) {
            List<RecordedOperation> operations =
                    source.log().readOperations(Math.max(afterPosition, source.afterPosition()), PAGE_SIZE);
            operations.forEach(recorded -> entries.add(new Entry(source, recorded)));
            if (operations.size() == PAGE_SIZE) {
                lastPosition = Math.min(lastPosition, operations.getLast().position());
            }
        }
        long endPosition = lastPosition;
        entries.removeIf(entry -> entry.recorded().position() > endPosition);
        entries.sort(Comparator.comparingLong(entry -> entry.recorded().position()));
        return new Page(entries, endPosition == Long.MAX_VALUE ? null : endPosition);
    }
}
