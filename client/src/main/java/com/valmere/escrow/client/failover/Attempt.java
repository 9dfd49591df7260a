package com.valmere.escrow.client.failover;

import org.jspecify.annotations.Nullable;

/** One finished attempt of a request, with either a {@code response} or a {@code failure}. */
public record Attempt<R>(
        int nodeIndex, @Nullable R response, @Nullable Throwable failure) {}
