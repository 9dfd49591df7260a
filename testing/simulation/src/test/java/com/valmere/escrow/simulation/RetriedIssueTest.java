package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A till retries a gift-card issue at a store that has lost it, and that derives codes from another seed. */
class RetriedIssueTest extends SalvageFixture {
    @Test
    void issueRetriedAfterARebuildFundsOneCard() throws IOException {
        SimulatedNetwork.Cut cut = blockUploads();
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", 500));
        client.await(issue);
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(List.of());

        assertRetryFundsOneCard(client.awaitAnswer(issue));
    }

    /** The store is lost before it learns the decision, so only the shard knows the issue's identity. */
    @Test
    void undecidedIssueRetriedAfterARebuildFundsOneCard() throws IOException {
        SimulatedNetwork.Cut cut = simulator
                .getNetwork()
                .cutOneWay((sender, recipient) -> sender.role() == NodeId.Role.HUB && isStore(recipient, 1));
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", 500));
        findStoreLeader().sendPost(issue.target(), Json.MAPPER.writeValueAsString(issue.body()));
        simulator.runFor(UPLOAD_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        assertThat(countGiftCards()).isOne();
        rebuildStore(List.of());

        assertRetryFundsOneCard(client.awaitAnswer(issue));
    }

    @Test
    void issueRetriedAfterTheStoreIsRolledBackAcrossARebuildFundsOneCard() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        rebuildStore(List.of());
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", 500));
        client.await(issue);
        restoreBackups(STORE_NODES, backups);
        simulator.runFor(SETTLE_TIME_MS);
        List<ApiClient.Answer> answers = new ArrayList<>();
        client.send(issue, answers::add);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(answers).isEmpty();

        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(answers).hasSize(1);
        assertRetryFundsOneCard(answers.getFirst());
    }

    void assertRetryFundsOneCard(ApiClient.Answer answer) {
        assertThat(answer.status()).isEqualTo(410);
        assertThat(countGiftCards()).isOne();
    }
}
