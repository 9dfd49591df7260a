package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A surviving disk has an acknowledged gift-card issue without its decision, and the hubs were restored from before it. */
class PendingIntentSalvageTest extends SalvageFixture {
    private static final int CARD_AMOUNT = 500;
    private static final long COMMIT_TIME_MS = 100;

    private final List<StoppedLog> pendingLogs = new ArrayList<>();

    @Test
    void pendingIssueOfAnOldCopyStaysValid() throws IOException {
        String code = issueCardAndRollBack();

        salvage.restartStores(STORES, List.of());

        assertCardIsRecovered(code);
    }

    @Test
    void pendingIssueOfAStoppedDiskStaysValid() throws IOException {
        String code = issueCardAndRollBack();

        rebuildStore(pendingLogs);
        salvage.restartStores(STORES, List.of());

        assertCardIsRecovered(code);
    }

    /** Returns the card's code. Store 1 then runs from a copy with the pending issue, and the hubs have another branch. */
    private String issueCardAndRollBack() throws IOException {
        Map<NodeId, SimulatedDisk> initialBackups = createBackups(listHubNodes());
        initialBackups.putAll(createBackups(STORE_NODES));
        SimulatedNetwork.Cut cut = cutStore();
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
        client.send(issue, _ -> {});
        simulator.runFor(COMMIT_TIME_MS);
        Map<NodeId, SimulatedDisk> pendingBackups = createBackups(STORE_NODES);
        pendingLogs.addAll(copyLogs());
        cut.heal();
        String code = client.await(issue).required("code").asString();

        restoreBackups(
                Stream.concat(listHubNodes().stream(), STORE_NODES.stream()).toList(), initialBackups);
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 1);
        salvage.restartStores(STORES, List.of());
        restoreBackups(STORE_NODES, pendingBackups);
        simulator.runFor(SETTLE_TIME_MS);
        return code;
    }

    private void assertCardIsRecovered(String code) {
        assertThat(progressLines)
                .contains("Store 1: no log has the outcome, so counted as accepted: till t, sequence 1.");
        assertRecovered(1);
        assertThat(payByCard(2, code, CARD_AMOUNT + 1)).isEqualTo(409);
        assertThat(payByCard(2, code, CARD_AMOUNT)).isEqualTo(201);
    }
}
