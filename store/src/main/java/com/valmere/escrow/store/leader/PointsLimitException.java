package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;

/** A write credits more points than its token may. That rejects it only if its identity has no outcome. */
public final class PointsLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Identity identity;
    private final String field;
    private final long maxPoints;

    PointsLimitException(Identity identity, String field, long maxPoints) {
        super(field + " exceeds " + maxPoints, null, false, false);
        this.identity = identity;
        this.field = field;
        this.maxPoints = maxPoints;
    }

    public Identity getIdentity() {
        return identity;
    }

    public HttpResponse toResponse() {
        return Problem.ofInvalidField(field, "must be at most " + maxPoints + ", the max_points of this token")
                .toResponse();
    }
}
