package com.valmere.escrow.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An accepted operation, as the event log and the archive hold it.
 *
 * @param voidedSale for a void of a recorded sale, that sale, so that the history alone shows what the void undid
 * @param foundLines for a sale with goods in hand, the units that it booked as found
 */
public record RecordedOperation(
        long position,
        long recordedAtMs,
        Mode mode,
        TillRequest request,
        Operation.@Nullable Sale voidedSale,
        List<Line> foundLines) {
    public RecordedOperation(
            long position, long recordedAtMs, Mode mode, TillRequest request, Operation.@Nullable Sale voidedSale) {
        this(position, recordedAtMs, mode, request, voidedSale, List.of());
    }
}
