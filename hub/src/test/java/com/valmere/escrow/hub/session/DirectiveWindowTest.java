package com.valmere.escrow.hub.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.SessionView;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectiveWindowTest {
    private final DirectiveWindow window = new DirectiveWindow(_ -> {});

    @BeforeEach
    void loseTwoDirectives() {
        updateWindow(1, 0, 0);
        window.recordSend(2, 100, 0, 0);
        window.rewind(2_500);
    }

    @Test
    void countsTheTimeInFlightButNotTheTimeInTheQueueAsAStall() {
        assertThat(window.getStallMs(20_000)).isEqualTo(2_500);

        window.recordSend(2, 100, 0, 20_000);

        assertThat(window.getStallMs(21_000)).isEqualTo(3_500);
    }

    @Test
    void endsAStallWhenTheStoreAppliesADirective() {
        window.recordSend(2, 100, 0, 3_000);

        updateWindow(1, 1, 4_000);

        assertThat(window.getStallMs(4_100)).isEqualTo(100);
    }

    @Test
    void endsAStallOnceWhenAnAcknowledgementArrivesThatIsNotYetCommitted() {
        window.recordSend(2, 100, 0, 3_000);
        window.recordAcknowledgement(1, 2, 4_000);
        window.recordAcknowledgement(1, 2, 4_050);
        window.recordAcknowledgement(1, 3, 4_050);

        assertThat(window.getStallMs(4_100)).isEqualTo(100);
    }

    @Test
    void endsAStallInANewEpoch() {
        window.recordSend(2, 100, 0, 3_000);

        updateWindow(2, 0, 4_000);

        assertThat(window.getStallMs(9_000)).isZero();
    }

    @Test
    void startsTheResendTimerOfABulkBatchWhenTheStoreReturnsALaterMarker() {
        window.recordSend(2, 100_000, window.createMarker(3_000), 3_000);
        window.recordDelivery(0, 9_000);
        assertThat(window.getAcknowledgementWaitMs(9_100)).isEqualTo(100);

        long laterMarker = window.createMarker(9_500);
        window.recordDelivery(laterMarker, 10_000);
        window.recordDelivery(laterMarker, 11_000);

        assertThat(window.getAcknowledgementWaitMs(12_000)).isEqualTo(2_000);
    }

    @Test
    void ignoresAMarkerThatItHasNotSent() {
        window.recordSend(2, 100_000, window.createMarker(3_000), 3_000);

        window.recordDelivery(70_000, 3_500);

        assertThat(window.isOldestBatchInTransit()).isTrue();
    }

    @Test
    void boundsTheTransitTimeOfAStoreThatReturnsNoMarker() {
        window.recordSend(2, 100_000, window.createMarker(3_000), 3_000);
        long limitTimeMs = 3_000 + DirectiveWindow.MAX_TRANSIT_TIME_MS;

        window.recordDelivery(0, limitTimeMs - 1);
        window.recordDelivery(0, limitTimeMs + 4_999);

        assertThat(window.getAcknowledgementWaitMs(limitTimeMs + 4_999)).isEqualTo(5_000);
    }

    private void updateWindow(long epoch, long appliedDirective, long nowMs) {
        window.update(
                SessionView.newBuilder()
                        .setEpoch(epoch)
                        .setAppliedDirective(appliedDirective)
                        .build(),
                nowMs);
    }
}
