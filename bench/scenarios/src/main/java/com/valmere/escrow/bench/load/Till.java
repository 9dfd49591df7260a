package com.valmere.escrow.bench.load;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import java.util.concurrent.TimeUnit;

/** Numbers the requests of one till. */
public final class Till {
    private final String name;
    private long nextSequence;

    /** The name includes {@code startNs}, which keeps the identities of a load apart from those of earlier ones. */
    public Till(long startNs, int group, int index) {
        name = Long.toString(TimeUnit.NANOSECONDS.toMillis(startNs), Character.MAX_RADIX) + "-" + group + "-" + index;
    }

    public TillRequest createRequest(Operation operation) {
        return new TillRequest(new Identity(name, nextSequence++), operation, null, null);
    }
}
