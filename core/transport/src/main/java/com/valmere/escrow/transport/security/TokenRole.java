package com.valmere.escrow.transport.security;

import com.valmere.escrow.runtime.http.Routes.Access;

/** What the bearer of a token may do. Every role may read /metrics. */
public enum TokenRole {
    TILL,
    READ,
    ADMIN,
    /**
     * Only /metrics. It is the one token that every node accepts, so it must grant nothing else to a compromised store.
     */
    METRICS;

    public boolean permits(Access access) {
        return switch (access) {
            case PUBLIC, ANY_TOKEN -> true;
            case TILL -> this == TILL;
            case READ -> this == READ || this == ADMIN;
            case ADMIN -> this == ADMIN;
        };
    }
}
