package com.valmere.escrow.protocol;

import org.jspecify.annotations.Nullable;

/**
 * An accepted operation, as the event log and the archive hold it.
 *
 * @param voidedSale for a void of a recorded sale, that sale, so that the history alone shows what the void undid
 */
public record RecordedOperation(
        long position, long recordedAtMs, Mode mode, TillRequest request, Operation.@Nullable Sale voidedSale) {}
