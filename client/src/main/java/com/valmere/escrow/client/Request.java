package com.valmere.escrow.client;

import org.jspecify.annotations.Nullable;

/** A write. The store keeps {@code reference} and {@code businessDate} with it, and returns them in its history. */
public record Request(
        Identity identity,
        Operation operation,
        @Nullable String reference,
        @Nullable String businessDate) {
    public Request(Identity identity, Operation operation) {
        this(identity, operation, null, null);
    }
}
