package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The files of format version 1. Nodes of different releases share one Raft log and exchange their files, so a release
 * must read these and, given the same commands, write the same bytes.
 */
class GoldenFileTest {
    private static final Path DIRECTORY = Path.of("src/test/resources/golden/v1");
    private static final String COMMANDS = "commands";
    private static final String SNAPSHOT = "snapshot";
    private static final long ACCOUNT = Keys.ofAccount("42");

    @Test
    void theScenarioProducesTheGoldenFiles() throws IOException {
        MachineFixture store = runScenario();
        Map<String, ByteString> files = captureFiles(store);
        ByteString.Output commands = ByteString.newOutput();
        for (ByteString command : store.commands) {
            BytesValue.of(command).writeDelimitedTo(commands);
        }
        files.put(COMMANDS, commands.toByteString());
        if (Boolean.getBoolean("escrow.updateGolden")) {
            for (Map.Entry<String, ByteString> file : files.entrySet()) {
                Files.write(
                        Files.createDirectories(DIRECTORY).resolve(file.getKey()),
                        file.getValue().toByteArray());
            }
        }

        assertThat(files).isEqualTo(readGoldenFiles());
    }

    @Test
    void theGoldenSnapshotRestoresTheWholeState() throws IOException {
        Map<String, ByteString> golden = readGoldenFiles();
        golden.remove(COMMANDS);
        MachineFixture store = new MachineFixture();
        for (Map.Entry<String, ByteString> file : golden.entrySet()) {
            try (DiskFile output = store.disk.openFile(file.getKey())) {
                output.write(0, file.getValue().asReadOnlyByteBuffer());
            }
        }

        store.machine.restoreSnapshot(golden.get(SNAPSHOT).newInput());

        StoreState state = store.getState();
        assertThat(state.getSlices().getSlice(state.getCatalog().findKey("04006381333931")))
                .isEqualTo(58);
        assertThat(state.getPartitionedPoints(ACCOUNT, 500, 0)).isEqualTo(470);
        assertThat(state.getIntents().findIntent(new Identity("7", 5))).isNotNull();
        assertThat(state.getCharges().getChargeCount()).isEqualTo(1);
        assertThat(state.getLog().findLastReversal(new Identity("7", 1)).getPosition())
                .isEqualTo(2);
        assertThat(captureFiles(store)).isEqualTo(golden);
    }

    private static MachineFixture runScenario() {
        MachineFixture store = new MachineFixture();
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
        store.applyOperation(new Operation.Delivery(lines, true));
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

    private static Map<String, ByteString> readGoldenFiles() throws IOException {
        Map<String, ByteString> files = new TreeMap<>();
        try (Stream<Path> paths = Files.list(DIRECTORY)) {
            for (Path path : paths.toList()) {
                files.put(path.getFileName().toString(), ByteString.copyFrom(Files.readAllBytes(path)));
            }
        }
        return files;
    }
}
