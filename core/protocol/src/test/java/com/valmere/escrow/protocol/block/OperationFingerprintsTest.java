package com.valmere.escrow.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperationFingerprintsTest {
    private static final Identity IDENTITY = new Identity("t", 1);
    private static final Operation.Sale SALE =
            new Operation.Sale(List.of(new Line(3, 2, Line.NO_PRICE)), 0, 0, 0, null, false);
    private static final long PERSISTED_SALE_FINGERPRINT = -8048778599662039507L;

    @Test
    void saleHasItsPersistedFingerprintAtEveryPositionAndTime() {
        TillRequest request = new TillRequest(IDENTITY, SALE, null, null);

        assertThat(List.of(computeFingerprint(1, request), computeFingerprint(2, request)))
                .containsOnly(PERSISTED_SALE_FINGERPRINT);
    }

    @Test
    void otherRequestWithTheSameIdentityAndLinesHasAnotherFingerprint() {
        assertThat(computeFingerprint(1, new TillRequest(IDENTITY, SALE, "receipt 2", null)))
                .isNotEqualTo(PERSISTED_SALE_FINGERPRINT);
    }

    @Test
    void voidsThatUndoTheSameSaleHaveEqualFingerprints() {
        Operation voidSale = new Operation.VoidSale(IDENTITY);

        assertThat(computeFingerprint(2, new TillRequest(new Identity("t", 2), voidSale, null, null)))
                .isEqualTo(computeFingerprint(3, new TillRequest(new Identity("u", 9), voidSale, null, null)))
                .isNotEqualTo(PERSISTED_SALE_FINGERPRINT);
    }

    private static long computeFingerprint(long position, TillRequest request) {
        return OperationFingerprints.computeFingerprint(new RecordedOperation(
                position,
                1_000 * position,
                Mode.CONNECTED,
                request,
                request.operation() instanceof Operation.VoidSale ? SALE : null));
    }
}
