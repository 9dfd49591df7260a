package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.Sha256;
import com.valmere.escrow.protocol.TillRequest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;

/**
 * Identifies an operation of one store by its whole request, which is equal on every branch and at every position. The
 * ledger persists the fingerprints, so a change to a request's record components makes the earlier ones match nothing.
 */
final class OperationFingerprints {
    private OperationFingerprints() {}

    /** Returns the fingerprints of the salvaged operations that {@code shard} has merged. */
    static LongSet collectSalvaged(MergedBranches shard) {
        LongSet fingerprints = new LongOpenHashSet();
        shard.getRebuildsList().forEach(rebuild -> fingerprints.addAll(rebuild.getSalvagedFingerprintsList()));
        return fingerprints;
    }

    static long computeFingerprint(RecordedOperation recorded) {
        TillRequest request = recorded.request();
        // Which void undoes a sale depends on the order in which the logs are salvaged, so its own identity is omitted.
        String text =
                recorded.voidedSale() == null ? request.toString() : request.operation() + " " + recorded.voidedSale();
        return ByteBuffer.wrap(Sha256.computeDigest(text)).getLong();
    }
}
