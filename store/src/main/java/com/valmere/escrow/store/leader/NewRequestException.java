package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;

/** A write violates a limit of its token or of this node. That rejects it only if its identity has no outcome. */
public final class NewRequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Identity identity;
    private final Problem problem;

    NewRequestException(Identity identity, String field, String reason) {
        this(identity, Problem.ofInvalidField(field, reason));
    }

    NewRequestException(Identity identity, Problem problem) {
        super(problem.getMessage(), null, false, false);
        this.identity = identity;
        this.problem = problem;
    }

    public Identity getIdentity() {
        return identity;
    }

    public HttpResponse toResponse() {
        return problem.toResponse();
    }
}
