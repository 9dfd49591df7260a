package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.allowances.AllowanceReplica;
import com.valmere.escrow.allowances.Subscription;
import com.valmere.escrow.hub.allowances.AllowancePublisher;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many allowances change within one second, and a store fetches them. */
class AllowancePublisherTest {
    private static final int ACCOUNT_COUNT = 150_000;
    private static final long FIRST_KEY = Keys.ofAccount("1000000");

    private final Simulator simulator = new Simulator(1, 1);
    private final ModelChain chain = new ModelChain(1);
    private final NodeContext hub = simulator.getHost(NodeId.ofHub(1, 1)).start();
    private final AllowancePublisher publisher = AllowancePublisher.start(hub, hub, chain.ledger);
    private final AllowanceReplica store =
            new AllowanceReplica(simulator.getHost(NodeId.ofStore(1, 1)).start());

    @BeforeEach
    void subscribeStore() {
        store.subscribe(1, 1, () -> new Subscription.Sources(hub.id(), List.of()));
        simulator.runUntil(() -> store.getLedgerIndex(1) > 0);
    }

    @Test
    void aStormIsPublishedOnceWithTheLastAllowances() {
        changeAllowances(96);
        changeAllowances(128);
        simulator.runFor(5_000);
        assertThat(store.getAllowance(FIRST_KEY)).isZero();

        changeAllowances(64);

        simulator.runUntil(() -> store.getAllowance(FIRST_KEY) != 0);
        assertThat(store.getAllowance(FIRST_KEY)).isEqualTo(64);
    }

    @Test
    void anImportIsNotDelayed() {
        changeAllowances(96);
        changeAllowances(128);
        chain.importAccount(FIRST_KEY - 1, 64, 0);

        simulator.runFor(5_000);

        assertThat(store.getAllowance(FIRST_KEY - 1)).isEqualTo(64);
    }

    private void changeAllowances(long allowance) {
        chain.applyTick();
        for (int i = 0; i < ACCOUNT_COUNT; i++) {
            publisher.onAllowanceChanged(chain.ledger.getAppliedIndex(), FIRST_KEY + i, allowance);
        }
    }
}
