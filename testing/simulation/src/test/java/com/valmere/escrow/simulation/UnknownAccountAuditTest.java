package com.valmere.escrow.simulation;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A salvage adds an earning sale and its void on an account that the ledger lacks. */
class UnknownAccountAuditTest extends SalvageFixture {
    @Test
    void auditPassesAfterTheSalvageOfPointsThatCancelOut() throws IOException {
        List<StoppedLog> logs = recordAbandonedBranch(this::earnAndVoidPoints);

        salvage.restartStores(List.of(1), logs);

        assertRecovered(0);
    }

    @Test
    void auditPassesAfterTheReportOfPointsThatCancelOut() {
        SimulatedNetwork.Cut cut = cutStore();
        earnAndVoidPoints();
        cut.heal();

        assertRecovered(0);
    }

    private void earnAndVoidPoints() {
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "account", "404", "earn_points", 12));
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
    }
}
