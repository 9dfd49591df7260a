package com.valmere.escrow.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.Archive;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import org.junit.jupiter.api.Test;

class ArchiveLoopTest {
    @Test
    void historyIsArchivedWithoutTheLedgersEventLoop() {
        ArchiveCluster cluster = new ArchiveCluster(1, 1);
        SimulatedHost stoppedHost = cluster.simulator.getHost(NodeId.ofStore(2, 1));
        EventLoop stoppedLoop = stoppedHost.start().loop();
        for (int hub = 1; hub <= 3; hub++) {
            SimulatedHost host = cluster.getArchiveHost(hub, 1);
            host.crash();
            Ledger ledger = new Ledger(1, ArchiveCluster.SHARD_COUNT, 0, new RecordFile(host.getDisk(), _ -> {}));
            new Archive(host.start(), Runnable::run, stoppedLoop, cluster, ledger).registerRoutes(host.getRoutes());
        }
        stoppedHost.crash();

        cluster.getLog(1).appendEvents(50_000);
        cluster.simulator.runFor(10_000);

        assertThat(cluster.confirmedPositions[1]).isEqualTo(50_000);
    }
}
