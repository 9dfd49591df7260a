package com.valmere.escrow.store.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.DirectiveBatch;
import com.valmere.escrow.store.wire.ModeChange;
import com.valmere.escrow.store.wire.StoreCommand;
import com.valmere.escrow.transport.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the state machine on a real disk, without consensus: sells, restarts, replays old outcomes and reports a backlog.
 * {@code -Dstore.sales=20000000} prints the figures of a full week.
 */
class StoreCostTest {
    private static final int SALE_COUNT = Integer.getInteger("store.sales", 60_000);
    private static final int BACKLOG_SALE_COUNT = Math.min(SALE_COUNT, 720_000);
    private static final int SHARD_COUNT = 8;
    private static final int ITEM_COUNT = 400_000;
    private static final int TILL_COUNT = 256;
    private static final int LINE_COUNT = 10;
    private static final int REPLAY_COUNT = 5_000;

    @Test
    void oldOutcomesAreReplayedAndABacklogIsReportedInBoundedParts(@TempDir Path directory) throws IOException {
        LogFiles files = new LogFiles(LocalDisk.open(directory), LogSettings.DEFAULT, _ -> {});
        StoreStateMachine machine = new StoreStateMachine(1, SHARD_COUNT, files);
        machine.reset();
        importCatalog(machine);
        long applyNs = 0;
        for (int sale = 0; sale < SALE_COUNT; sale++) {
            ByteString command = createSale(sale, LINE_COUNT);
            long startNs = System.nanoTime();
            machine.apply(sale, command);
            applyNs += System.nanoTime() - startNs;
        }
        printFigure("apply_us_per_sale", applyNs / 1e3 / SALE_COUNT);

        restartFromSnapshot(machine);
        replayOutcomes(machine);
        reportBacklog(machine);
        sellLargestBaskets(machine);
    }

    private static void importCatalog(StoreStateMachine machine) {
        for (int shard = 1; shard <= SHARD_COUNT; shard++) {
            CatalogPage.Builder page = CatalogPage.newBuilder();
            for (int index = 0; index < ITEM_COUNT / SHARD_COUNT; index++) {
                page.addSkus(Long.toString(4_000_000_000_000L + Keys.ofItem(index, shard, SHARD_COUNT)))
                        .addSlices(1_000_000_000);
            }
            machine.apply(
                    0,
                    encodeCommand(StoreCommand.newBuilder()
                            .setModeChange(ModeChange.newBuilder()
                                    .setShard(shard)
                                    .setTarget(SessionMode.SESSION_MODE_RECOVERY))));
            machine.apply(
                    0,
                    encodeCommand(StoreCommand.newBuilder()
                            .setDirectives(DirectiveBatch.newBuilder()
                                    .setShard(shard)
                                    .setEpoch(1)
                                    .addDirectives(
                                            Directive.newBuilder().setNumber(1).setCatalogPage(page)))));
        }
    }

    private static void restartFromSnapshot(StoreStateMachine machine) throws IOException {
        ByteString.Output image = ByteString.newOutput();
        long startNs = System.nanoTime();
        try (Snapshot snapshot = machine.captureSnapshot()) {
            printFigure("capture_ms", (System.nanoTime() - startNs) / 1e6);
            snapshot.writeTo(image);
            printFigure("snapshot_mib", image.size() / 1048576.0);
            printFigure(
                    "disk_bytes_per_sale",
                    (double) snapshot.getFiles().stream()
                                    .mapToLong(Snapshot.FilePrefix::sizeBytes)
                                    .sum()
                            / SALE_COUNT);
        }
        startNs = System.nanoTime();
        machine.restoreSnapshot(image.toByteString().newInput());
        printFigure("restore_ms", (System.nanoTime() - startNs) / 1e6);
    }

    private static void replayOutcomes(StoreStateMachine machine) {
        SplittableRandom random = new SplittableRandom(1);
        long replayNs = 0;
        for (int i = 0; i < REPLAY_COUNT; i++) {
            int sale = random.nextInt(SALE_COUNT);
            ByteString command = createSale(sale, LINE_COUNT);
            long startNs = System.nanoTime();
            Result.Recorded replay = (Result.Recorded) machine.apply(0, command);
            replayNs += System.nanoTime() - startNs;
            assertThat(replay.record().getPosition()).isEqualTo(sale + 1);
        }
        printFigure("replay_us", replayNs / 1e3 / REPLAY_COUNT);
    }

    private static void reportBacklog(StoreStateMachine machine) throws IOException {
        List<Report> reports = new ArrayList<>();
        long startNs = System.nanoTime();
        for (long cursor = (long) SALE_COUNT - BACKLOG_SALE_COUNT;
                cursor < SALE_COUNT;
                cursor = reports.getLast().getEndPosition()) {
            ReportBuilder builder = new ReportBuilder(1, machine.getState(), ReportSettings.DEFAULT.maxKeyCount());
            for (int shard = 1; shard <= SHARD_COUNT; shard++) {
                builder.addReport(Report.newBuilder()
                        .setShard(shard)
                        .setStartPosition(cursor)
                        .setEndPosition(cursor));
            }
            builder.buildReports(SALE_COUNT).forEach(report -> reports.add(report.build()));
        }
        printFigure("backlog_report_ms", (System.nanoTime() - startNs) / 1e6);
        printFigure(
                "backlog_report_mib",
                reports.stream().mapToInt(Report::getSerializedSize).sum() / 1048576.0);
        long[] spent = {0};
        for (Report report : reports) {
            KeySumsReader.forEach(report.getSums(), sum -> spent[0] += sum.spent);
            assertThat(report.getSums().getKeyCount())
                    .isLessThanOrEqualTo(ReportSettings.DEFAULT.maxKeyCount() + LINE_COUNT);
        }
        assertThat(reports).map(Report::getRequestHashesList).containsOnly(ReportHashes.OMITTED);
        assertThat(spent[0]).isEqualTo((long) BACKLOG_SALE_COUNT * LINE_COUNT);
    }

    private static void sellLargestBaskets(StoreStateMachine machine) {
        List<ByteString> commands = IntStream.range(SALE_COUNT, SALE_COUNT + 200)
                .mapToObj(sale -> createSale(sale, 1_000))
                .toList();
        long startNs = System.nanoTime();
        commands.forEach(command -> machine.apply(0, command));
        printFigure("apply_us_per_1000_line_sale", (System.nanoTime() - startNs) / 1e3 / commands.size());
    }

    /** Draws from 36,000 items with a skew. Four sales in five go to the store's own 6,667 accounts. */
    private static ByteString createSale(int sale, int lineCount) {
        SplittableRandom random = new SplittableRandom(sale);
        List<Line> lines = new ArrayList<>();
        for (int i = 0; i < lineCount; i++) {
            lines.add(new Line(
                    11 * Math.round(36_000 * Math.pow(random.nextDouble(), 5)), 1, random.nextInt(50, 2_000)));
        }
        long account = Keys.ofAccount(Integer.toString(random.nextInt(random.nextInt(5) == 0 ? 12_000_000 : 6_667)));
        Identity identity = new Identity("till " + sale % TILL_COUNT, sale / TILL_COUNT);
        TillRequest request = new TillRequest(identity, new Operation.Sale(lines, account, 20, 0, null), null, null);
        return encodeCommand(StoreCommand.newBuilder()
                .setAttempt(Attempt.newBuilder()
                        .setRequest(RequestCodec.encodeRequest(request))
                        .setFingerprint(random.nextLong())));
    }

    private static ByteString encodeCommand(StoreCommand.Builder command) {
        return command.setFormatVersion(FormatVersion.CURRENT)
                .setWallTimeMs(1_800_000_000_000L)
                .build()
                .toByteString();
    }

    private static void printFigure(String name, double value) {
        System.out.printf("%s=%.2f%n", name, value);
    }
}
