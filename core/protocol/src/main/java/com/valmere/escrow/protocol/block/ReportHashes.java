package com.valmere.escrow.protocol.block;

import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import java.util.List;

/** Computes {@code Report.request_hashes}. The ledger persists them, so a change is a change of format. */
public final class ReportHashes {
    /** Beyond this many, a report has no hashes, so that a backlog's size follows its keys and not its operations. */
    public static final int MAX_REPORT_HASH_COUNT = 1_024;

    /** The {@code request_hashes} of such a report. */
    public static final List<Integer> OMITTED = List.of(0);

    private ReportHashes() {}

    /**
     * Returns a hash that is equal for a request on every branch of its store's log. All voids that undo one sale have the same
     * hash, because the history keeps the effect of only one.
     */
    public static int computeHash(RecordedOperation recorded) {
        return Long.hashCode(computeLongHash(recorded));
    }

    /** Returns the 64 bits from which {@link #computeHash} derives, for a comparison with many operations. */
    public static long computeLongHash(RecordedOperation recorded) {
        if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)) {
            return new Fingerprint()
                    .addText("void")
                    .addText(original.till())
                    .addLong(original.sequence())
                    .addLong(recorded.isUnmatchedVoid() ? 0 : 1)
                    .getValue();
        }
        return OperationFingerprints.computeRequestHash(recorded.request());
    }

    /** Returns the hash of an operation with {@code request}, which must not be a void. */
    public static int computeHash(TillRequest request) {
        return Long.hashCode(OperationFingerprints.computeRequestHash(request));
    }
}
