package com.valmere.escrow.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.simulator.SimulatedHost;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class ArchiveBranchTest {
    private static final long CHECKPOINT_WAIT_MS = 40_000;

    @Test
    void aCursorOfAnotherBranchHidesNoReturn() {
        Operation saleReturn = new Operation.Return(
                List.of(new Line(0, 1, Line.NO_PRICE)),
                Operation.NO_ACCOUNT,
                0,
                true,
                new Operation.OriginalSale(2, new Identity("unknown-till", 1)));
        ArchiveCluster otherBranch = archiveOperation(position -> new RecordedOperation(
                position, 999, Mode.CONNECTED, new TillRequest(new Identity("t", 1), saleReturn, null, null), null));
        ArchiveCluster cluster = archiveOperation(FakeEventLog::createSale);

        for (int hub = 1; hub <= 3; hub++) {
            SimulatedHost host = cluster.getArchiveHost(hub, 1);
            host.crash();
            host.replaceDisk(otherBranch.getArchiveHost(hub, 1).getDisk().copy());
            cluster.startArchive(host.getId());
        }
        cluster.simulator.runFor(10_000);

        assertThat(cluster.getJson(1, "/v1/discrepancies").findValuesAsString("kind"))
                .containsOnlyOnce("excess_return");
    }

    private static ArchiveCluster archiveOperation(LongFunction<RecordedOperation> operationFactory) {
        ArchiveCluster cluster = new ArchiveCluster(1, 2);
        cluster.getLog(1).operationFactory = operationFactory;
        cluster.getLog(1).appendEvents(1);
        cluster.simulator.runFor(CHECKPOINT_WAIT_MS);
        return cluster;
    }
}
