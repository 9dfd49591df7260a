package com.valmere.escrow.protocol;

import org.jspecify.annotations.Nullable;

/** An operation with the fields that every write carries. */
public record TillRequest(
        Identity identity,
        Operation operation,
        @Nullable String reference,
        @Nullable String businessDate) {}
