package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Releases 0.3.0 and 0.4.0 wrote the golden files, so never record them again. Those of version 4 are states of that release's simulations.
 * The first snapshot of version 3 has an overrun, implicit shares, counts, a
 * block, balances, actions and a staged backlog. The others are the final states of release 0.2.0's tests and simulations, raised to
 * version 3.
 */
class LedgerFormatTest {
    /** @param resultByQuery what the release answered */
    record GoldenShard(
            int shard,
            int shardCount,
            byte[] snapshot,
            byte[] recordFile,
            Map<LedgerQuery, QueryResult> resultByQuery) {
        RecordFile openRecordFile() throws IOException {
            SimulatedDisk disk = new SimulatedDisk(0);
            try (DiskFile file = disk.openFile(RecordFile.FILE_NAME)) {
                file.write(0, ByteBuffer.wrap(recordFile));
            }
            return new RecordFile(disk, _ -> {});
        }

        Ledger open(byte[] snapshotBytes) throws IOException {
            Ledger ledger = new Ledger(shard, shardCount, 0, openRecordFile());
            ledger.restoreSnapshot(new ByteArrayInputStream(snapshotBytes));
            return ledger;
        }
    }

    @Test
    void onlyAVersion5CommandApplies() {
        Ledger ledger = ModelChain.createLedger(0, new SimulatedDisk(0));
        ledger.apply(1, ByteString.fromHex("5a0208077805"));

        assertThatThrownBy(() -> ledger.apply(2, ByteString.fromHex("5a0208087804")))
                .hasMessageContainingAll("index 2", "format version 4", "escrow host migrate");
        assertThatThrownBy(() -> ledger.apply(2, ByteString.fromHex("5a0208087806")))
                .hasMessageContainingAll("format version 6", "upgrade this node");
        assertThat(ledger.getStores()).containsExactly(7);
    }

    @ParameterizedTest
    @ValueSource(bytes = {1, 2})
    void snapshotBeforeVersion3IsRefused(byte version) {
        Ledger ledger = ModelChain.createLedger(0, new SimulatedDisk(0));

        assertThatThrownBy(() -> ledger.restoreSnapshot(new ByteArrayInputStream(new byte[] {0, 0, 0, version})))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("escrow host migrate");
    }

    @Test
    void version3SnapshotsGiveTheSameAnswersBeforeAndAfterTheyAreRewritten() throws IOException {
        List<GoldenShard> shards = readShards("snapshots-v3.gz");
        assertThat(shards).hasSizeGreaterThan(50);
        for (GoldenShard golden : shards) {
            Ledger converted = golden.open(golden.snapshot());
            byte[] currentSnapshot = ModelChain.serialize(converted.captureSnapshot());
            assertThat(ModelChain.serialize(golden.open(golden.snapshot()).captureSnapshot()))
                    .isEqualTo(currentSnapshot);
            assertThat(converted.getIncarnation()).isZero();
            golden.resultByQuery()
                    .forEach((query, expected) -> assertThat(normalize(converted.query(query)))
                            .as("shard %d of the file, %s", shards.indexOf(golden), query)
                            .isEqualTo(normalize(expected)));

            converted.restoreSnapshot(new ByteArrayInputStream(currentSnapshot));
            assertThat(ModelChain.serialize(converted.captureSnapshot())).isEqualTo(currentSnapshot);
        }
    }

    @Test
    void version4SnapshotsGiveTheSameAnswersBeforeAndAfterTheyAreRewritten() throws IOException {
        List<GoldenShard> shards = readShards("snapshots-v4.gz");
        assertThat(shards).hasSizeGreaterThan(100);
        for (GoldenShard golden : shards) {
            Ledger ledger = golden.open(golden.snapshot());
            for (int rewriteCount = 0; rewriteCount < 2; rewriteCount++) {
                golden.resultByQuery()
                        .forEach((query, expected) -> assertThat(normalizeVersion4(ledger.query(query)))
                                .as("shard %d of the file, %s", shards.indexOf(golden), query)
                                .isEqualTo(normalizeVersion4(expected)));
                ledger.restoreSnapshot(new ByteArrayInputStream(ModelChain.serialize(ledger.captureSnapshot())));
            }
        }
    }

    @Test
    void backlogThatVersion3StagedIsMergedAtItsFingerprint() throws IOException {
        GoldenShard golden = readShards("snapshots-v3.gz").getFirst();
        Ledger ledger = golden.open(golden.snapshot());
        Reply reply = ledger.createReply(2, 0, 0).build();
        LedgerQuery query = LedgerQuery.newBuilder().setGetItem("item-2").build();
        long oldBalance = ledger.query(query).getItems(0).getBalance();
        Report.Builder report = Report.newBuilder()
                .setStore(2)
                .setFormatVersion(FormatVersion.CURRENT)
                .setEpoch(reply.getEpoch() + 1)
                .setStartPosition(reply.getCursor())
                .setEndPosition(reply.getCursor())
                .setAppliedDirective(reply.getAppliedDirective())
                .setCatalogSize(3);

        assertThat(ledger.changesState(report.setStartHash(6).build())).isFalse();
        ledger.apply(
                ledger.getAppliedIndex() + 1,
                LedgerCommand.newBuilder()
                        .setMergeReport(report.setStartHash(Integer.toUnsignedLong(-5)))
                        .build());

        assertThat(reply.getCursorFingerprint()).isEqualTo(-5);
        assertThat(ledger.query(query).getItems(0).getBalance()).isEqualTo(oldBalance - 3);
    }

    @Test
    void chargeOfAnEarlierReleaseIsKnownAndOneThatReusesItsIdentityIsKept() throws IOException {
        LedgerQuery query =
                LedgerQuery.newBuilder().setListActions(ModelChain.FIRST_PAGE).build();
        int checkedCount = 0;
        for (GoldenShard golden : readShards("snapshots-v3.gz")) {
            Ledger ledger = golden.open(golden.snapshot());
            List<ExternalAction> actions = ledger.query(query).getActionsList();
            if (actions.size() != 1 || !actions.getFirst().getHasIdentityKey()) {
                continue;
            }
            SupplierCharge known = actions.getFirst().getSupplierCharge();
            SupplierCharge other = known.toBuilder().setReference("other").build();
            SessionView session = ledger.getSession(actions.getFirst().getStore());
            Report.Builder report = Report.newBuilder()
                    .setStore(session.getStore())
                    .setEpoch(session.getEpoch() + 1)
                    .setStartPosition(session.getCursor())
                    .setEndPosition(session.getCursor() + 1)
                    .addAllSupplierCharges(List.of(other, known, other));

            ledger.apply(
                    ledger.getAppliedIndex() + 1,
                    LedgerCommand.newBuilder().setMergeReport(report).build());

            assertThat(ledger.query(query).getActionsList())
                    .map(ExternalAction::getSupplierCharge)
                    .containsExactly(known, other);
            checkedCount++;
        }
        assertThat(checkedCount)
                .as("the first snapshot, and at least one of release 0.2.0")
                .isGreaterThan(1);
    }

    @ParameterizedTest
    @CsvSource({"0, escrow store resync", "1, the salvage of store 2 is unfinished"})
    void version3SnapshotWithAnUnfinishedRepairIsRefused(int index, String expectedMessage) throws IOException {
        GoldenShard golden = readShards("unfinished-repairs-v3.gz").get(index);

        assertThatThrownBy(() -> golden.open(golden.snapshot()))
                .isInstanceOf(IOException.class)
                .hasMessageContainingAll("release 0.3.0", expectedMessage);
    }

    /** Clears the fields that only one version has, and the table's size. */
    private static QueryResult normalize(QueryResult result) {
        QueryResult.Builder builder = result.toBuilder();
        builder.getItemsBuilderList()
                .forEach(item ->
                        item.clearDebt().clearShortfall().setUnknownFields(UnknownFieldSet.getDefaultInstance()));
        builder.getSessionsBuilderList()
                .forEach(
                        session -> session.clearDefersCharges().setUnknownFields(UnknownFieldSet.getDefaultInstance()));
        builder.getSummaryBuilder().clearStateSizeBytes();
        return builder.build();
    }

    /** Clears the table's size. */
    private static QueryResult normalizeVersion4(QueryResult result) {
        QueryResult.Builder builder = result.toBuilder();
        builder.getSummaryBuilder().clearStateSizeBytes();
        return builder.build();
    }

    static List<GoldenShard> readShards(String fileName) throws IOException {
        List<GoldenShard> shards = new ArrayList<>();
        try (DataInputStream input =
                new DataInputStream(new GZIPInputStream(LedgerFormatTest.class.getResourceAsStream(fileName)))) {
            for (int shardCount = input.readInt(); shards.size() < shardCount; ) {
                GoldenShard shard = new GoldenShard(
                        input.readInt(), input.readInt(), readBytes(input), readBytes(input), new LinkedHashMap<>());
                for (int queryCount = input.readInt(); queryCount > 0; queryCount--) {
                    shard.resultByQuery()
                            .put(LedgerQuery.parseFrom(readBytes(input)), QueryResult.parseFrom(readBytes(input)));
                }
                shards.add(shard);
            }
        }
        return shards;
    }

    private static byte[] readBytes(DataInputStream input) throws IOException {
        return input.readNBytes(input.readInt());
    }
}
