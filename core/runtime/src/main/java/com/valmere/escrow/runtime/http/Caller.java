package com.valmere.escrow.runtime.http;

import com.valmere.escrow.runtime.http.Routes.Access;
import java.util.Set;

/**
 * The token that a request presented.
 *
 * @param maxPoints the most points that one operation may credit
 */
public record Caller(String tokenName, Set<Access> scopes, long maxPoints) {
    public static final long DEFAULT_MAX_POINTS = 1_000_000;

    /** The caller of a public endpoint. */
    public static final Caller ANONYMOUS = new Caller("", Set.of(), 0);

    public boolean hasAccess(Access access) {
        return access == Access.PUBLIC || access == Access.ANY_TOKEN || scopes.contains(access);
    }

    /** @throws Problem 403, unless this token has {@code access} */
    public void requireAccess(Access access) {
        if (!hasAccess(access)) {
            String scope = access.getScopeName();
            throw new Problem(403, "forbidden", "the token " + tokenName + " lacks the scope " + scope)
                    .addMember("missing_scope", scope);
        }
    }
}
