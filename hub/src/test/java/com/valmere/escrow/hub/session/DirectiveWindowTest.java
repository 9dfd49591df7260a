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
        window.recordSend(2, 100, 0);
        window.rewind(2_500);
    }

    @Test
    void countsTheTimeInFlightButNotTheTimeInTheQueueAsAStall() {
        assertThat(window.getStallMs(20_000)).isEqualTo(2_500);

        window.recordSend(2, 100, 20_000);

        assertThat(window.getStallMs(21_000)).isEqualTo(3_500);
    }

    @Test
    void endsAStallWhenTheStoreAppliesADirective() {
        window.recordSend(2, 100, 3_000);

        updateWindow(1, 1, 4_000);

        assertThat(window.getStallMs(4_100)).isEqualTo(100);
    }

    @Test
    void endsAStallInANewEpoch() {
        window.recordSend(2, 100, 3_000);

        updateWindow(2, 0, 4_000);

        assertThat(window.getStallMs(9_000)).isZero();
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
