package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.FoundLimits;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.RecordCorrections;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The files of each format version. Nodes of different releases share one Raft log and exchange their files, so a release
 * must read these and, given the same commands, write the same bytes.
 */
class GoldenFileTest {
    private static final Path DIRECTORY = Path.of("src/test/resources/golden");
    private static final String COMMANDS = "commands";
    private static final String SNAPSHOT = "snapshot";
    private static final long ACCOUNT = Keys.ofAccount("42");

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void theScenarioProducesTheGoldenFiles(int version) throws IOException {
        MachineFixture store = runVersion1Scenario();
        if (version > FormatVersion.V1) {
            continueInVersion2(store);
        }
        for (int later = FormatVersion.V3; later <= version; later++) {
            continueWithStockOperations(store, later);
        }
        Map<String, ByteString> files = captureFiles(store);
        ByteString.Output commands = ByteString.newOutput();
        for (ByteString command : store.commands) {
            BytesValue.of(command).writeDelimitedTo(commands);
        }
        files.put(COMMANDS, commands.toByteString());
        if (Boolean.getBoolean("escrow.updateGolden") && version == FormatVersion.CURRENT) {
            for (Map.Entry<String, ByteString> file : files.entrySet()) {
                Files.write(
                        Files.createDirectories(DIRECTORY.resolve("v" + version))
                                .resolve(file.getKey()),
                        file.getValue().toByteArray());
            }
        }

        assertThat(files).isEqualTo(readGoldenFiles(version));
    }

    @Test
    void theSnapshotOfVersion1RestoresTheWholeState() throws IOException {
        StoreState state = restoreGoldenSnapshot(1);
        assertThat(state.getSlices().getSlice(state.getCatalog().findKey("04006381333931")))
                .isEqualTo(58);
        assertThat(state.getPartitionedPoints(ACCOUNT, 500, 0)).isEqualTo(470);
        assertThat(state.getIntents().findIntent(new Identity("7", 5))).isNotNull();
        assertThat(state.getCharges().getChargeCount()).isEqualTo(1);
        assertThat(state.getLog().findLastReversal(new Identity("7", 1)).getPosition())
                .isEqualTo(2);
    }

    @Test
    void theSnapshotOfVersion2RestoresTheWholeState() throws IOException {
        StoreState state = restoreGoldenSnapshot(2);

        assertThat(state.getSlices().getExclusive(0)).isEqualTo(7);
        assertThat(state.getSlices().getStandby(0)).isEqualTo(60);
        assertThat(state.getStockRecords().getStock(0)).isEqualTo(4);
        assertThat(state.getStockRecords().isCarried(1)).isFalse();
        assertThat(state.getStockRecords().getRemainingFoundLimit(0, 0)).isEqualTo(5);
        assertThat(state.getPendingDeliveries().getLines()).hasSize(1);
        assertThat(state.getSession(1).soldOutMarkers.getCause(1))
                .isEqualTo(ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aLaterSnapshotRestoresTheFoundLimit(int version) throws IOException {
        StoreState state = restoreGoldenSnapshot(version);

        assertThat(state.getStockRecords().getRemainingFoundLimit(0, Long.MAX_VALUE))
                .isEqualTo(10);
    }

    /** Also checks that the restored state writes the same files again. */
    private static StoreState restoreGoldenSnapshot(int version) throws IOException {
        Map<String, ByteString> golden = readGoldenFiles(version);
        golden.remove(COMMANDS);
        MachineFixture store = new MachineFixture();
        for (Map.Entry<String, ByteString> file : golden.entrySet()) {
            try (DiskFile output = store.disk.openFile(file.getKey())) {
                output.write(0, file.getValue().asReadOnlyByteBuffer());
            }
        }
        store.machine.restoreSnapshot(golden.get(SNAPSHOT).newInput());
        assertThat(captureFiles(store)).isEqualTo(golden);
        return store.getState();
    }

    private static void continueInVersion2(MachineFixture store) {
        store.formatVersion = 2;
        store.applyCommand(StoreCommand.newBuilder().setUpgrade(true));
        store.applyDirective(Directive.newBuilder()
                .setFoundLimits(FoundLimits.newBuilder().addLimits(12).addLimits(9_600)));
        store.applyDirective(Directive.newBuilder()
                .setStandbyGrant(KeyQuantities.newBuilder().addKeys(0).addQuantities(5)));
        store.changeMode(Mode.PARTITIONED);
        List<Line> lines = List.of(new Line(0, 70, 199));
        store.applyOperation(new Operation.Sale(lines, ACCOUNT, 0, 10, null, true));
        store.applyOperation(new Operation.WriteOff(lines, true));
        store.applyOperation(new Operation.Return(
                lines, ACCOUNT, 0, true, new Operation.OriginalSale(1, new Identity("7", 9)), 10, List.of()));
        store.applyOperation(new Operation.Count(List.of(new Line(0, 4, Line.NO_PRICE))));
        store.applyOperation(new Operation.Delivery(
                List.of(), DeliveryReason.TRANSFER, List.of(new PendingLine("tea", 4, 250)), null));
        store.changeMode(Mode.RECOVERY);
        store.applyDirective(Directive.newBuilder()
                .setPromotion(KeyQuantities.newBuilder().addKeys(0).addQuantities(70)));
        store.applyDirective(Directive.newBuilder()
                .setDemotion(KeyQuantities.newBuilder().addKeys(0).addQuantities(7)));
        store.applyDirective(Directive.newBuilder()
                .setSoldOut(KeyList.newBuilder().addKeys(1))
                .setCause(ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE));
    }

    /** These commands have other effects in each version from 3 on. */
    private static void continueWithStockOperations(MachineFixture store, int version) {
        store.formatVersion = version;
        store.applyCommand(StoreCommand.newBuilder().setUpgrade(true));
        store.applyDirective(Directive.newBuilder()
                .setRecordCorrections(RecordCorrections.newBuilder()
                        .addKeys(0)
                        .addStockChanges(3)
                        .addFoundChanges(-7)));
        store.applyAttempt(store.createAttempt(new Operation.Sale(List.of(), ACCOUNT, 0, 900, null))
                .setDenials(KeyQuantities.newBuilder().addKeys(ACCOUNT).addQuantities(800))
                .addDenialCauses(ShortageCause.SHORTAGE_CAUSE_EXHAUSTED));
        store.changeMode(Mode.PARTITIONED);
        List<Line> lines = List.of(new Line(0, 30, 199));
        store.applyOperation(new Operation.WriteOff(lines));
        Attempt.Builder delivery = store.createAttempt(new Operation.Delivery(lines));
        store.applyAttempt(delivery);
        store.applyOperation(new Operation.VoidSale(RequestCodec.getIdentity(delivery.getRequest())));
        store.applyOperation(new Operation.Count(List.of(new Line(0, 35, Line.NO_PRICE))));
        store.applyOperation(new Operation.Count(List.of(new Line(0, 12, Line.NO_PRICE))));
        List<Line> shortLines = List.of(new Line(0, store.getState().getSlices().getSlice(0) + 2, 199));
        store.applyOperation(new Operation.Sale(shortLines, Operation.NO_ACCOUNT, 0, 0, null, true));
        store.changeMode(Mode.RECOVERY);
    }

    private static MachineFixture runVersion1Scenario() {
        MachineFixture store = new MachineFixture();
        store.formatVersion = FormatVersion.V1;
        List<Line> lines = List.of(new Line(0, 2, 199), new Line(1, 350, Line.NO_PRICE));
        store.changeMode(Mode.RECOVERY);
        store.applyDirective(Directive.newBuilder()
                .setCatalogPage(CatalogPage.newBuilder()
                        .addSkus("4006381333931")
                        .addSlices(100)
                        .addSkus("cheese")
                        .addSlices(5_000)));
        store.applyDirective(Directive.newBuilder()
                .setGrant(KeyQuantities.newBuilder().addKeys(ACCOUNT).addQuantities(80)));
        store.applyOperation(new Operation.Sale(lines, ACCOUNT, 5, 30, null));
        store.applyOperation(
                new Operation.Return(lines, ACCOUNT, 5, true, new Operation.OriginalSale(1, new Identity("7", 1))));
        store.applyOperation(new Operation.VoidSale(new Identity("8", 1)));
        store.applyOperation(new Operation.Delivery(lines, DeliveryReason.FOUND));
        store.applyOperation(new Operation.AccountSignup(Keys.ofAccount("43")));
        store.applyOperation(new Operation.SupplierCharge("dairy", 500));
        store.applyDirective(Directive.newBuilder()
                .setRecall(KeyQuantities.newBuilder().addKeys(0).addQuantities(60)));
        store.applyDirective(
                Directive.newBuilder().setSoldOut(KeyList.newBuilder().addKeys(0)));
        store.applyDirective(
                Directive.newBuilder().setBlockedItems(KeyList.newBuilder().addKeys(1)));
        store.applyOperation(new Operation.Sale(lines, Operation.NO_ACCOUNT, 0, 0, null));
        store.applyOperation(new Operation.WriteOff(lines));
        return store;
    }

    private static Map<String, ByteString> captureFiles(MachineFixture store) throws IOException {
        Map<String, ByteString> files = new TreeMap<>();
        try (Snapshot snapshot = store.machine.captureSnapshot()) {
            ByteString.Output image = ByteString.newOutput();
            snapshot.writeTo(image);
            files.put(SNAPSHOT, image.toByteString());
            for (Snapshot.FilePrefix prefix : snapshot.getFiles()) {
                try (DiskFile file = store.disk.openFile(prefix.name())) {
                    ByteBuffer content = ByteBuffer.allocate((int) prefix.sizeBytes());
                    file.read(0, content);
                    files.put(prefix.name(), ByteString.copyFrom(content.flip()));
                }
            }
        }
        return files;
    }

    private static Map<String, ByteString> readGoldenFiles(int version) throws IOException {
        Map<String, ByteString> files = new TreeMap<>();
        try (Stream<Path> paths = Files.list(DIRECTORY.resolve("v" + version))) {
            for (Path path : paths.toList()) {
                files.put(path.getFileName().toString(), ByteString.copyFrom(Files.readAllBytes(path)));
            }
        }
        return files;
    }
}
