package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.RetireStore;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/**
 * The golden file has the logs of release 0.1.0's tests and simulations, with the snapshots that it wrote at several indexes. A log
 * is a ledger's three arguments and a count of commands. A command is its index, its bytes and a snapshot, which may be empty.
 */
class Version1UpgradeTest {
    @Test
    void replicasAreEqualAfterTheUpgradeWhicheverSnapshotTheyRestored() throws IOException {
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(
                new GZIPInputStream(getClass().getResourceAsStream("logs-with-snapshots-v1.gz"))))) {
            int logCount = input.readInt();
            for (int logIndex = 0; logIndex < logCount; logIndex++) {
                List<Ledger> replicas = replayLog(input);
                for (Ledger replica : replicas) {
                    replica.apply(
                            replica.getAppliedIndex() + 1,
                            LedgerCommand.newBuilder()
                                    .setFormatVersion(FormatVersion.V3)
                                    .setTick(Tick.getDefaultInstance())
                                    .build());
                }
                byte[] expected = ModelChain.serialize(replicas.getFirst().captureSnapshot());
                for (Ledger replica : replicas) {
                    assertThat(ModelChain.serialize(replica.captureSnapshot()))
                            .as("log %d", logIndex)
                            .isEqualTo(expected);
                }
            }
            assertThat(logCount).isGreaterThan(50);
        }
    }

    @Test
    void storeThatVersion1RetiredByForceAwaitsItsFinalReport() throws IOException {
        Ledger ledger = ModelChain.createLedger(1, new SimulatedDisk(0));
        ledger.apply(
                1,
                LedgerCommand.newBuilder()
                        .setFormatVersion(FormatVersion.V1)
                        .setRetireStore(RetireStore.newBuilder().setStore(1).setIsForced(true))
                        .build());

        ledger.apply(
                2,
                LedgerCommand.newBuilder()
                        .setFormatVersion(FormatVersion.V3)
                        .setTick(Tick.getDefaultInstance())
                        .build());

        assertThat(ledger.query(LedgerQuery.newBuilder()
                                .setListSessions(ModelChain.FIRST_PAGE)
                                .build())
                        .getSessions(0)
                        .getAwaitsFinalReport())
                .isTrue();
    }

    /** Returns a replica that applied every command, and one for each snapshot of either release. */
    private static List<Ledger> replayLog(DataInputStream input) throws IOException {
        int shard = input.readInt();
        int shardCount = input.readInt();
        SimulatedDisk disk = new SimulatedDisk(0);
        Ledger first = new Ledger(shard, shardCount, input.readInt(), new RecordFile(disk, _ -> {}));
        List<Ledger> replicas = new ArrayList<>(List.of(first));
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            long index = input.readLong();
            ByteString command = ByteString.copyFrom(input.readNBytes(input.readInt()));
            List<CommandResult> results = replicas.stream()
                    .map(replica -> replica.apply(index, command))
                    .toList();
            assertThat(results).containsOnly(results.getFirst());
            byte[] releaseSnapshot = input.readNBytes(input.readInt());
            if (releaseSnapshot.length > 0) {
                byte[] ownSnapshot = ModelChain.serialize(first.captureSnapshot());
                assertThat(ByteBuffer.wrap(ownSnapshot).getInt())
                        .as("the version of a snapshot that release 0.1.0 may fetch")
                        .isEqualTo(FormatVersion.V1);
                for (byte[] snapshot : List.of(releaseSnapshot, ownSnapshot)) {
                    replicas.add(new Ledger(shard, shardCount, 0, new RecordFile(disk.copy(), _ -> {})));
                    replicas.getLast().restoreSnapshot(new ByteArrayInputStream(snapshot));
                }
            }
        }
        return replicas;
    }
}
