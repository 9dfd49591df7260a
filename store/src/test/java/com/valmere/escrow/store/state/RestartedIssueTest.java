package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.wire.AcceptedIssue;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.store.wire.StoreCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard accepted the till's first issue before the store was rebuilt. Its retry must not fund a second card. */
class RestartedIssueTest {
    private static final long ACCEPTED_KEY = GiftCardHasher.createInsecure().computeKey("A".repeat(20));

    private final MachineFixture store = new MachineFixture();

    @BeforeEach
    void restartStore() {
        store.applyCommand(StoreCommand.newBuilder()
                .setRestartPoint(RestartPoint.newBuilder()
                        .setPosition(1_000)
                        .setEpoch(1_000)
                        .addAcceptedIssues(AcceptedIssue.newBuilder()
                                .setTill("7")
                                .setSequence(1)
                                .setKey(ACCEPTED_KEY))));
        store.changeMode(Mode.RECOVERY);
    }

    @Test
    void aRetryWithTheAcceptedKeyGoesToTheShard() {
        assertThat(retryIssue(ACCEPTED_KEY)).isInstanceOf(Result.Undecided.class);
    }

    @Test
    void aRetryWithAnotherKeyIsExpired() {
        long otherKey = GiftCardHasher.createInsecure().computeKey("B".repeat(20));

        assertThat(retryIssue(otherKey)).isEqualTo(Result.Rejected.IDENTITY_EXPIRED);
    }

    private Result retryIssue(long key) {
        return store.applyOperation(new Operation.GiftCardIssue(new Operation.GiftCardAmount(key, "AAAA", 500)));
    }
}
