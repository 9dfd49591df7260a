package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.localcluster.supplier.StubSupplier;
import com.valmere.escrow.localcluster.supplier.StubSupplier.Behavior;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** P4 on real processes: the supplier's own record shows each charge exactly once. */
@ExtendWith(ChainExtension.class)
class SupplierChargeTest {
    private TestChain chain;
    private StubSupplier supplier;
    private Till till;

    @BeforeEach
    void createTill(TestChain runningChain) {
        chain = runningChain;
        supplier = chain.getSupplier();
        till = chain.createTill(1);
    }

    @Test
    void chargesQueuedInACutRunOnceThroughAnOutageLostRepliesAndLeaderCrashes() throws IOException {
        chain.partitionStore(1);
        List.of(1, 2, 3).forEach(this::postCharge);
        assertThat(listActions()).isEmpty();
        assertThat(listChargedAmounts()).isEmpty();

        supplier.setBehavior(_ -> Behavior.FAIL);
        chain.reconnectStore(1);
        waitUntilAsserted(() -> assertThat(listActions())
                .hasSize(3)
                .allMatch(action -> action.path("attempt_count").asInt() > 1));
        assertThat(listChargedAmounts()).isEmpty();

        restartShardLeader(Behavior.LOSE_REPLY);
        waitUntilAsserted(() -> assertThat(listChargedAmounts()).hasSize(3));
        assertThat(listStates()).containsOnly("pending");

        restartShardLeader(Behavior.ACCEPT);
        waitUntilAsserted(() -> assertThat(listStates()).containsExactly("done", "done", "done"));
        assertThat(listChargedAmounts()).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void rejectedChargeDelaysNoOtherAndRunsAfterARetry() {
        supplier.setBehavior(body -> body.path("amount").asInt() == 1 ? Behavior.REJECT : Behavior.ACCEPT);
        List.of(1, 2).forEach(this::postCharge);
        waitUntilAsserted(() -> assertThat(listStates()).containsExactly("failed", "done"));

        supplier.setBehavior(_ -> Behavior.ACCEPT);
        String path = "/v1/external-actions/" + listActions().getFirst().path("id") + "/retry";
        chain.getHubs().api().sendRequest("POST", path, null).requireSuccess();

        waitUntilAsserted(() -> assertThat(listStates()).containsExactly("done", "done"));
        assertThat(listChargedAmounts()).containsExactly(2, 1);
    }

    private void postCharge(int amount) {
        assertThat(till.postOperation("/v1/supplier-charges", Map.of("supplier", "acme", "amount", amount))
                        .status())
                .isEqualTo(202);
    }

    /** Kills the leader of store 1's home shard, and changes the supplier's behavior while that node is down. */
    private void restartShardLeader(Behavior nextBehavior) throws IOException {
        List<NodeId> leader = List.of(chain.waitForLeader(NodeId.ofHub(1, 1)));
        chain.getCluster().killNodes(leader);
        supplier.setBehavior(_ -> nextBehavior);
        chain.getCluster().startNodes(leader);
    }

    private List<JsonNode> listActions() {
        return filterOnTill(chain.getHubs().streamList("/v1/external-actions", "external_actions"))
                .toList();
    }

    private List<String> listStates() {
        return listActions().stream()
                .map(action -> action.path("state").asString())
                .toList();
    }

    private List<Integer> listChargedAmounts() {
        return filterOnTill(supplier.listCharges().stream().map(charge -> charge.body()))
                .map(body -> body.path("amount").asInt())
                .toList();
    }

    private Stream<JsonNode> filterOnTill(Stream<JsonNode> documents) {
        return documents.filter(document -> document.path("till").asString().equals(till.getName()));
    }
}
