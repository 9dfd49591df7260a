package com.valmere.escrow.transport.security;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.Routes.Access;
import java.util.Locale;
import java.util.Set;

/** The tokens that every deployment has, besides its {@link NamedToken}s. Every role may read /metrics. */
public enum TokenRole {
    TILL,
    READ,
    ADMIN,
    /**
     * Only /metrics. It is the one token that every node accepts, so it must grant nothing else to a compromised store.
     */
    METRICS;

    Caller createCaller(NodeId node) {
        Set<Access> scopes = switch (this) {
            case TILL -> Set.of(Access.READ, Access.TILL, Access.STOCK);
            case READ -> Set.of(Access.READ);
            case ADMIN -> Access.HUB_SCOPES;
            case METRICS -> Set.of();
        };
        String name = this == TILL ? "till-" + node.group() : name().toLowerCase(Locale.ROOT);
        return new Caller(name, scopes, Caller.DEFAULT_MAX_POINTS);
    }
}
