package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryPriorityTest {
    private static final long ACCOUNT = Keys.ofAccount("1");

    private final ModelChain chain = new ModelChain(2);
    private final ModelStore home = chain.getStore(1);
    private final ModelStore other = chain.getStore(2);
    private final List<Integer> urgentStores = new ArrayList<>();

    DeliveryPriorityTest() {
        chain.runUntilConverged();
        chain.ledger.drainUpdatedStores();
        chain.ledger.setUrgentDirectiveListener(urgentStores::add);
        chain.importAccount(ACCOUNT, 2_000, 1);
    }

    @Test
    void anImportedAccountsGrantIsNeitherPushedNorAwaited() {
        Reply reply = chain.createReply(home);

        assertThat(chain.ledger.drainUpdatedStores()).isEmpty();
        assertThat(reply.getDirectives(0).getNumber()).isGreaterThan(reply.getAwaitedDirective());
    }

    @Test
    void aBorrowMakesTheRoutineDemotionThatItNeedsUrgent() {
        chain.runUntilConverged();
        chain.mergeReport(createPrefetch(home));
        home.applyReply(chain.createReply(home));
        assertThat(home.spend(ACCOUNT, 1_600)).isTrue();
        chain.exchangeMessages(home);
        Reply routine = chain.createReply(home);
        assertThat(routine.getDirectives(0).getNumber()).isGreaterThan(routine.getAwaitedDirective());
        assertThat(urgentStores).isEmpty();

        other.spendOrBorrow(ACCOUNT, 100);
        chain.exchangeMessages(other);

        assertThat(urgentStores).containsExactly(1);
        assertThat(chain.createReply(home).getAwaitedDirective())
                .isEqualTo(routine.getDirectivesList().getLast().getNumber());
    }

    @Test
    void aRecallForAPrefetchIsPushedAndAwaitedButNotUrgent() {
        chain.runUntilConverged();
        chain.mergeReport(createPrefetch(home));
        chain.runUntilConverged();
        chain.ledger.drainUpdatedStores();
        chain.mergeReport(createPrefetch(other));
        Reply reply = chain.createReply(home);

        assertThat(chain.ledger.drainUpdatedStores()).containsExactly(1);
        assertThat(reply.getAwaitedDirective())
                .isEqualTo(reply.getDirectivesList().getLast().getNumber());
        assertThat(urgentStores).isEmpty();
    }

    private static Report createPrefetch(ModelStore store) {
        return store.createReport(Integer.MAX_VALUE).toBuilder()
                .addBorrows(
                        Borrow.newBuilder().setKey(ACCOUNT).setQuantity(5_000).setIsPrefetch(true))
                .build();
    }
}
