package com.valmere.escrow.hub.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.EventStamp;
import org.junit.jupiter.api.Test;

class ReportedTermsTest {
    @Test
    void operationOfALeaderWithAnEarlierClockIsNotRolledBack() {
        MergedRange.Builder range = MergedRange.newBuilder().setLastPosition(30);
        range.getLastEventBuilder().setPosition(30).setRecordedAtMs(9_000);
        range.addTermsBuilder().getStartBuilder().setTimeMs(5_000);
        range.addTermsBuilder()
                .setPreviousEvent(EventStamp.newBuilder().setPosition(10).setRecordedAtMs(6_000))
                .getStartBuilder()
                .setPosition(10)
                .setTimeMs(1_000);

        assertThat(ReportedTerms.isRolledBack(range.build(), createOperation(11, 1_500)))
                .isFalse();
        assertThat(ReportedTerms.isRolledBack(range.build(), createOperation(1, 1_500)))
                .isTrue();
    }

    private static RecordedOperation createOperation(long position, long recordedAtMs) {
        TillRequest request =
                new TillRequest(new Identity("t", 2), new Operation.VoidSale(new Identity("t", 1)), null, null);
        return new RecordedOperation(position, recordedAtMs, Mode.CONNECTED, request, null);
    }
}
