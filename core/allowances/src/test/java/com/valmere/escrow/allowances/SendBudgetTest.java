package com.valmere.escrow.allowances;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendBudgetTest {
    @Test
    void clientsAreServedOnceInOrderAtTheRate() {
        Simulator simulator = new Simulator(1, 1);
        SendBudget budget =
                new SendBudget(simulator.getHost(NodeId.ofHub(1, 1)).start().loop(), 1);
        List<Integer> servedStores = new ArrayList<>();

        for (int store : List.of(1, 2, 3, 2, 4)) {
            budget.runWhenAllowed(NodeId.ofStore(store, 1), () -> {
                servedStores.add(store);
                budget.chargeBytes(1_000);
            });
        }

        simulator.runFor(1_500);
        assertThat(servedStores).containsExactly(1, 2);
        simulator.runFor(5_000);
        assertThat(servedStores).containsExactly(1, 2, 3, 4);
    }
}
