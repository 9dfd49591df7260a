package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.ChainModel;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.LedgerStep;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.store.StoreSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.JsonNodeFactory;

/** Runs the model on an overrun that a mistyped count hides, and that a correction in a second cut reveals. */
class RevealedOverrunTest {
    private static final String SKU = "apple";
    private static final long SETTLE_TIME_MS = 20_000;
    private static final RunPlan PLAN = new RunPlan(
            2,
            1,
            Timeouts.DEFAULT,
            List.of(),
            List.of(),
            false,
            true,
            false,
            false,
            RunPlan.Interlude.NO_SECOND_ROUND,
            StoreSettings.DEFAULT,
            300,
            100,
            1_000,
            1,
            RunPlan.Workload.TILLS);

    private final ChainModel model = new ChainModel(PLAN.storeCount(), PLAN.shardCount());
    private final SimulatedChain chain = new SimulatedChain(1, PLAN, model);
    private long lastSequence;

    @Test
    void aRevealedOverrunIsWithinTheBoundAndIsCompensatedOnce() {
        chain.runScript(() -> {
            revealOverrun();

            assertLedger(-6, 2L, 4L);
            for (int store = 1; store <= PLAN.storeCount(); store++) {
                model.getHistory()
                        .recordListing(store, new ChainInspector(chain).listOperations(chain.hubNodes, store));
            }
            model.checkCompleteHistory();
        });
    }

    @Test
    void theModelRejectsASaleBeyondARevealedOverrun() {
        chain.runScript(this::revealOverrun);
        TillOperation sale = recordRequest(2, OperationKind.SALE, 1);

        assertThatThrownBy(() -> model.recordOutcome(
                        sale,
                        201,
                        JsonNodeFactory.instance
                                .objectNode()
                                .put("position", 1_000)
                                .put("mode", "partitioned")))
                .hasMessageContaining("oversold by 7, above the bound 6");
    }

    /** A mistyped count of store 2 hides 4 of the 6 units that store 1 oversells, until it is corrected. */
    private void revealOverrun() {
        chain.client.await(Request.ofWrite(chain.hubNodes, "PUT", "/v1/settings", Map.of("reclaim_policy", "full")));
        chain.client.await(Request.ofWrite(chain.hubNodes, "PUT", "/v1/items/" + SKU, Map.of("name", SKU)));
        chain.simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, OperationKind.DELIVERY, 18);
        chain.simulator.runFor(SETTLE_TIME_MS);

        SimulatedNetwork.Cut cut = cutStore(1);
        chain.simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, OperationKind.SALE, 24);
        postOperation(2, OperationKind.COUNT, 4);
        healCut(cut);
        assertLedger(-2, 2L);

        postOperation(2, OperationKind.COUNT, 0);
        chain.simulator.runFor(SETTLE_TIME_MS);
    }

    private SimulatedNetwork.Cut cutStore(int store) {
        return chain.simulator.getNetwork().isolate(ApiClient.getStoreNodes(store)::contains);
    }

    private void healCut(SimulatedNetwork.Cut cut) {
        cut.heal();
        chain.simulator.runFor(SETTLE_TIME_MS);
    }

    private TillOperation recordRequest(int store, OperationKind kind, long quantity) {
        TillOperation operation = new TillOperation(store, kind, "till", ++lastSequence);
        operation.addLine(SKU, quantity);
        if (kind != OperationKind.COUNT) {
            operation.addChange(Key.ofItem(SKU), kind == OperationKind.SALE ? -quantity : quantity);
        }
        model.recordRequest(operation);
        return operation;
    }

    private void postOperation(int store, OperationKind kind, long quantity) {
        TillOperation operation = recordRequest(store, kind, quantity);
        ApiClient.Answer answer = chain.client.awaitAnswer(Request.ofOperation(operation));
        model.recordOutcome(operation, answer.status(), answer.body());
        assertThat(operation.isAccepted()).as("%s", operation).isTrue();
    }

    private void assertLedger(long expectedBalance, Long... expectedCompensations) {
        LedgerStep step = model.getLastSteps().getFirst();
        assertThat(step.keys().get(Key.ofItem(SKU)).balance()).isEqualTo(expectedBalance);
        assertThat(step.compensations()).extracting(Compensation::getQuantity).containsExactly(expectedCompensations);
    }
}
