package com.valmere.escrow.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.history.HistoryUploader;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backlog's history waits while its gateway's shard merges a storm, but not for long. All times are simulated. */
class StormDeferralTest {
    private static final int BACKLOG_EVENT_COUNT = 5_000;

    private final ArchiveCluster cluster = new ArchiveCluster(1, 3);
    private final Ledger ledger = cluster.ledgers.get(NodeId.ofHub(1, 1));

    @BeforeEach
    void beginStorm() {
        KeySumsBuilder sums = new KeySumsBuilder();
        LongStream.iterate(Keys.ofAccount("1"), key -> key + 1)
                .filter(key -> Keys.getShard(key, ArchiveCluster.SHARD_COUNT) == 1)
                .limit(150_000)
                .forEach(key -> sums.addCredited(key, 1));
        applyCommand(LedgerCommand.newBuilder()
                .setMergeReport(Report.newBuilder()
                        .setStore(1)
                        .setIsPartial(true)
                        .setEndPosition(1)
                        .setSums(sums.build())));
        cluster.simulator.runFor(200);
        cluster.getLog(1).appendEvents(BACKLOG_EVENT_COUNT);
        cluster.getLog(3).appendEvents(1);
        cluster.simulator.runFor(3_000);
    }

    @Test
    void onlyABacklogWaitsAndOnlyUntilTheStormEnds() {
        assertThat(cluster.getArchivedPosition(1, 1)).isZero();
        assertThat(cluster.getArchivedPosition(1, 3)).isOne();

        while (ledger.needsTick()) {
            applyCommand(LedgerCommand.newBuilder().setTick(Tick.getDefaultInstance()));
        }
        cluster.simulator.runFor(1_000);

        assertThat(cluster.getArchivedPosition(1, 1)).isEqualTo(BACKLOG_EVENT_COUNT);
    }

    @Test
    void aBacklogStillWaitsAfterTheTimeThatTheFullChainNeedsForItsMerges() {
        cluster.simulator.runFor(13_000);

        assertThat(cluster.getArchivedPosition(1, 1)).isZero();
    }

    @Test
    void aStoreDoesNotTakeTheDeferralForAStallOfItsGateway() {
        HistoryUploader uploader = cluster.uploaders.get(NodeId.ofStore(1, 1));
        for (int second = 0; second < 30; second++) {
            uploader.handleHubMessage();
            cluster.simulator.runFor(1_000);
        }

        assertThat(cluster.stallCount).isZero();
        assertThat(cluster.getArchivedPosition(1, 1)).isEqualTo(BACKLOG_EVENT_COUNT);
    }

    @Test
    void aShardThatLosesItsQuorumInAStormDoesNotBlockTheArchive() {
        cluster.awaitAllHubs(1);

        assertThat(ledger.isBusy()).isTrue();
    }

    private void applyCommand(LedgerCommand.Builder command) {
        ledger.apply(
                ledger.getAppliedIndex() + 1,
                command.setFormatVersion(FormatVersion.CURRENT).build());
    }
}
