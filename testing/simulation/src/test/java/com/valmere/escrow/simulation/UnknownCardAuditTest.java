package com.valmere.escrow.simulation;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A salvage adds a payment and its void on a gift card whose issue no disk has kept. */
class UnknownCardAuditTest extends SalvageFixture {
    @Override
    boolean hasRepository() {
        return false;
    }

    @Test
    void auditPassesAfterTheSalvageOfAmountsThatCancelOut() throws IOException {
        List<NodeId> nodes = cluster.getNodeIds();
        Map<NodeId, SimulatedDisk> backups = createBackups(nodes);
        Map<String, ?> payment = Map.of("code", issueCard(2, 83), "amount", 21);
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "gift_card", payment));
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        List<StoppedLog> logs = copyLogs();
        restoreBackups(nodes, backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        salvage.restartStores(List.of(1), logs);

        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }
}
