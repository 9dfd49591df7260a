package com.valmere.escrow.hub.ledger.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import org.junit.jupiter.api.Test;

class SessionTransitionTest {
    private final Session session = new Sessions(new EscrowTable(1, 1), new LedgerClock()).add(7);

    @Test
    void beginsOnlyAHigherEpoch() {
        session.beginEpoch(3);

        assertThatIllegalStateException()
                .isThrownBy(() -> session.beginEpoch(3))
                .withMessageContainingAll("store 7", "RECOVERY", "begin epoch 3");
        assertThatIllegalStateException().isThrownBy(() -> session.beginEpoch(2));
        assertThat(session.getEpoch()).isEqualTo(3);
    }

    @Test
    void connectsOnlyFromRecovery() {
        assertThat(session.finishRecoveryIfSettled()).isFalse();
        session.beginEpoch(1);

        assertThat(session.finishRecoveryIfSettled()).isTrue();
        assertThat(session.finishRecoveryIfSettled()).isFalse();
    }

    @Test
    void expiresAPartitionedSessionOnlyForItsRetirement() {
        assertThatIllegalStateException().isThrownBy(() -> session.expire(1));

        session.beginRetirement();
        session.expire(2);
        session.finishRetirement();

        assertThatIllegalStateException().isThrownBy(() -> session.expire(3));
        assertThat(session.getPartitionedAtMs()).isEqualTo(2);
    }

    @Test
    void isReclaimableOnlyWhilePartitioned() {
        session.allowReclaim();
        session.beginEpoch(1);

        assertThatIllegalStateException().isThrownBy(session::allowReclaim);
        assertThat(session.isReclaimable()).isFalse();
    }

    @Test
    void beginsOneRetirementBeforeItFinishesIt() {
        assertThatIllegalStateException().isThrownBy(session::finishRetirement);

        session.beginRetirement();
        session.finishRetirement();
        session.finishRetirement();

        assertThatIllegalStateException().isThrownBy(session::beginRetirement);
    }
}
