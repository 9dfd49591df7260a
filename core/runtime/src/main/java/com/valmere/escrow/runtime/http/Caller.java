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
        return switch (access) {
            case PUBLIC, ANY_TOKEN -> true;
            case CHARGES_OR_STOCK -> scopes.contains(Access.CHARGES) || scopes.contains(Access.STOCK);
            default -> scopes.contains(access);
        };
    }

    /** @throws Problem 403, unless this token has {@code access} */
    public void requireAccess(Access access) {
        if (!hasAccess(access)) {
            throw createForbiddenProblem(access);
        }
    }

    public Problem createForbiddenProblem(Access missingAccess) {
        String scope = missingAccess.getScopeName();
        return new Problem(403, "forbidden", "the token " + tokenName + " lacks the scope " + scope)
                .addMember("missing_scope", scope);
    }
}
