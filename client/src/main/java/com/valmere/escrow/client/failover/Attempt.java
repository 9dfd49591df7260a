package com.valmere.escrow.client.failover;

import org.jspecify.annotations.Nullable;

/** One finished attempt of a request, numbered from 1, with either a {@code response} or a {@code failure}. */
public record Attempt<R>(
        int number,
        int nodeIndex,
        @Nullable R response,
        @Nullable Throwable failure) {}
