package com.valmere.escrow.transport.security;

import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.Routes.Access;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A token that an operator has added, as a node stores it.
 *
 * @param scopes the values of {@link Access#getScopeName}
 */
public record NamedToken(String name, List<String> scopes, long maxPoints, String createdAt, String sha256) {
    public NamedToken {
        if (name == null || scopes == null || sha256 == null || !sha256.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException("a token needs a name, scopes and a sha256 of 64 hexadecimal digits");
        }
    }

    /** A scope of a later release grants nothing here. */
    Caller createCaller() {
        return new Caller(
                name,
                Stream.of(Access.values())
                        .filter(access -> scopes.contains(access.getScopeName()))
                        .collect(Collectors.toUnmodifiableSet()),
                maxPoints);
    }
}
