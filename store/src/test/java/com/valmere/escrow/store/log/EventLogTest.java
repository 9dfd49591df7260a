package com.valmere.escrow.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Snapshot.FilePrefix;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.LogSnapshot;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Refusal;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class EventLogTest {
    private static final long RETENTION_MS = LogSettings.DEFAULT.retentionMs();

    private final SimulatedDisk disk = new SimulatedDisk(1);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lookupsAndScansMatchAModel(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        EventLog log = openLog(disk, 700, LogSnapshot.getDefaultInstance());
        List<LogRecord> records = new ArrayList<>();
        Map<Identity, LogRecord> model = new HashMap<>();
        while (records.size() < 4_000) {
            Identity identity = new Identity(
                    "till " + random.nextInt(5), random.nextLong(random.nextBoolean() ? 1_500 : Long.MAX_VALUE));
            assertThat(log.findOutcome(identity)).isEqualTo(model.get(identity));
            if (!model.containsKey(identity)) {
                records.add(log.appendRecord(createSale(identity, random.nextInt(100) == 0 ? 30_000 : 3), 0));
                model.put(identity, records.getLast());
            }
            if (random.nextInt(500) == 0) {
                log = openLog(disk, 700, log.captureSnapshot().get());
            }
        }
        for (int i = 0; i < 20; i++) {
            int after = random.nextInt(records.size());
            int last = random.nextInt(after, records.size() + 1);
            assertThat(scanLog(log, after, last)).isEqualTo(records.subList(after, last));
        }
    }

    @Test
    void aReplicaThatRestoresAndReplaysWritesTheSameBytes() throws IOException {
        EventLog steady = openLog(disk, 300, LogSnapshot.getDefaultInstance());
        appendSales(steady, 1, 1_000, 0);
        SimulatedDisk otherDisk = new SimulatedDisk(2);
        EventLog restarted = openLog(otherDisk, 300, LogSnapshot.getDefaultInstance());
        appendSales(restarted, 1, 450, 0);
        LogSnapshot snapshot = restarted.captureSnapshot().get();
        appendSales(restarted, 451, 800, 0);

        restarted = openLog(otherDisk, 300, snapshot);
        appendSales(restarted, 451, 1_000, 0);

        assertThat(restarted.captureSnapshot().get())
                .isEqualTo(steady.captureSnapshot().get());
        assertThat(readFiles(otherDisk)).isEqualTo(readFiles(disk));
    }

    @Test
    void anOldRecordsHashIsReadFromTheDiskOnce() throws IOException {
        EventLog log = openLog(disk, 300, LogSnapshot.getDefaultInstance());
        appendSales(log, 1, 2_000, 0);
        long expectedHash = LogReader.getHash(scanLog(log, 9, 10).getFirst());
        assertThat(log.readHash(10)).isEqualTo(expectedHash);

        disk.delete(LogFiles.getLogName(0));

        assertThat(log.readHash(10)).isEqualTo(expectedHash);
    }

    @Test
    void aSegmentExpiresOnlyWhenOldAndAcknowledged() throws IOException {
        EventLog log = openLog(disk, 10, LogSnapshot.getDefaultInstance());
        appendSales(log, 11, 20, 0);
        appendSales(log, 5, 5, RETENTION_MS / 2);

        log.expireSegments(RETENTION_MS - 1, 11);
        log.expireSegments(RETENTION_MS, 9);
        assertThat(log.findOutcome(new Identity("7", 11))).isNotNull();

        log.expireSegments(RETENTION_MS, 11);
        assertThat(log.findOutcome(new Identity("7", 11))).isNull();
        assertThat(log.isExpired(new Identity("7", 20))).isTrue();
        assertThat(log.isExpired(new Identity("7", 21))).isFalse();
        assertThat(log.findOutcome(new Identity("7", 5)))
                .as("it arrived late, and has its own 7 days")
                .isNotNull();
        assertThatThrownBy(() -> scanLog(log, 9, 11)).isInstanceOf(IOException.class);
    }

    @Test
    void expiredFilesStayUntilASnapshotWithoutThemIsDurable() throws IOException {
        EventLog log = openLog(disk, 10, LogSnapshot.getDefaultInstance());
        appendSales(log, 1, 10, 0);
        LogSnapshot earlier = log.captureSnapshot().get();
        log.expireSegments(RETENTION_MS, 10);

        log.deleteOmittedFiles();
        assertThat(disk.listFiles())
                .containsExactlyInAnyOrderElementsOf(EventLog.listFiles(earlier).stream()
                        .map(FilePrefix::name)
                        .toList());

        LogSnapshot later = log.captureSnapshot().get();
        log.deleteOmittedFiles();
        assertThat(disk.listFiles()).isEmpty();
        assertThat(openLog(disk, 10, later).isExpired(new Identity("7", 10))).isTrue();
    }

    @Test
    void aFlippedBitIsDetectedAndNeverChangesAnAnswer() throws IOException {
        EventLog original = openLog(disk, 40, LogSnapshot.getDefaultInstance());
        appendSales(original, 1, 60, 0);
        LogSnapshot snapshot = original.captureSnapshot().get();
        List<FilePrefix> files = EventLog.listFiles(snapshot);
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 600; i++) {
            SimulatedDisk damaged = disk.copy();
            FilePrefix file = files.get(random.nextInt(files.size()));
            damaged.flipBit(file.name(), random.nextLong(8 * file.sizeBytes()));

            assertThatThrownBy(() -> {
                        EventLog log = openLog(damaged, 40, snapshot);
                        for (long sequence = 1; sequence <= 60; sequence++) {
                            Identity identity = new Identity("7", sequence);
                            assertThat(log.findOutcome(identity)).isEqualTo(original.findOutcome(identity));
                        }
                    })
                    .isInstanceOf(CorruptStateException.class);
        }
    }

    @Test
    void anUnreadableSectorCountsAsCorruption() throws IOException {
        EventLog original = openLog(disk, 40, LogSnapshot.getDefaultInstance());
        appendSales(original, 1, 60, 0);
        LogSnapshot snapshot = original.captureSnapshot().get();
        for (FilePrefix file : EventLog.listFiles(snapshot)) {
            SimulatedDisk damaged = disk.copy();
            damaged.makeUnreadable(file.name(), file.sizeBytes() / 2);

            assertThatThrownBy(() -> {
                        EventLog log = openLog(damaged, 40, snapshot);
                        for (long sequence = 1; sequence <= 60; sequence++) {
                            log.findOutcome(new Identity("7", sequence));
                        }
                    })
                    .isInstanceOf(CorruptStateException.class);
        }
    }

    @Test
    void theVerifierFindsAFlippedBitInEveryByte() throws IOException {
        EventLog log = openLog(disk, 40, LogSnapshot.getDefaultInstance());
        appendSales(log, 1, 60, 0);
        LogFiles files = new LogFiles(disk, LogSettings.DEFAULT, _ -> {});
        for (FilePrefix prefix : EventLog.listFiles(log.captureSnapshot().get())) {
            try (DiskFile file = disk.openFile(prefix.name())) {
                for (long offset = 0; offset < prefix.sizeBytes(); offset++) {
                    files.verifyFile(prefix.name(), file, 0, prefix.sizeBytes());
                    disk.flipBit(prefix.name(), offset * Byte.SIZE);
                    assertThatThrownBy(() -> files.verifyFile(prefix.name(), file, 0, prefix.sizeBytes()))
                            .isInstanceOf(CorruptStateException.class);
                    disk.flipBit(prefix.name(), offset * Byte.SIZE);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTruncatedOrDeletedFileIsReportedAsCorruption(boolean isDeleted) throws IOException {
        List<CorruptStateException> corruptions = new ArrayList<>();
        EventLog log = new EventLog(
                new LogFiles(disk, new LogSettings(40, RETENTION_MS), corruptions::add),
                LogSnapshot.getDefaultInstance());
        appendSales(log, 1, 60, 0);
        for (String name : List.of(LogFiles.getLogName(0), LogFiles.getIndexName(0))) {
            try (DiskFile file = disk.openFile(name)) {
                file.truncate(100);
            }
            if (isDeleted) {
                disk.delete(name);
            }
        }

        assertThatThrownBy(() -> scanLog(log, 0, 60)).isInstanceOf(CorruptStateException.class);
        assertThatThrownBy(() -> log.findOutcome(new Identity("7", 1))).isInstanceOf(CorruptStateException.class);
        assertThat(corruptions).hasSize(1);
    }

    @Test
    void aFileThatExpiresUnderAReaderIsNoCorruption() throws IOException {
        EventLog log = openLog(disk, 40, LogSnapshot.getDefaultInstance());
        appendSales(log, 1, 60, 0);
        LogReader reader = log.createReader();

        log.expireSegments(RETENTION_MS, 60);
        log.captureSnapshot();
        log.deleteOmittedFiles();

        assertThatThrownBy(() -> reader.readRecord(1)).isInstanceOf(FileNotFoundException.class);
    }

    @Test
    void aRestoredLogEvictsItsOldestConflictFirst() throws IOException {
        EventLog log = openLog(disk, 40, LogSnapshot.getDefaultInstance());
        Identity identity = new Identity("7", 1);
        for (int fingerprint = 1; fingerprint <= RecentConflicts.MAX_REQUEST_COUNT; fingerprint++) {
            assertThat(log.getConflicts().isFull()).isFalse();
            log.getConflicts().addRequest(identity, fingerprint);
        }

        RecentConflicts restored =
                openLog(disk, 40, log.captureSnapshot().get()).getConflicts();
        restored.addRequest(identity, 0);

        assertThat(restored.isFull()).isTrue();
        assertThat(List.of(0, 1, 2))
                .filteredOn(fingerprint -> restored.hasRequest(identity, fingerprint))
                .containsExactly(0, 2);
    }

    @Test
    void aRestoredLogKeepsItsLatestRefusals() throws IOException {
        assertThat(hasFirstRefusalAfterRestore(RecentConflicts.MAX_REQUEST_COUNT))
                .isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRefusalOutlastsAnyNumberOfLaterOnes() throws IOException {
        assertThat(hasFirstRefusalAfterRestore(RecentConflicts.MAX_REQUEST_COUNT + 1))
                .isTrue();
    }

    private boolean hasFirstRefusalAfterRestore(int refusalCount) throws IOException {
        EventLog log = openLog(disk, 700, LogSnapshot.getDefaultInstance());
        for (int sequence = 1; sequence <= refusalCount; sequence++) {
            LogRecord.Builder sale = createSale(new Identity("7", sequence), 3);
            sale.getOutcomeBuilder().setFormatVersion(FormatVersion.V3).setRefusal(Refusal.getDefaultInstance());
            log.appendRecord(sale, 0);
        }
        return openLog(disk, 700, log.captureSnapshot().get()).getConflicts().hasRequest(new Identity("7", 1), 0);
    }

    private static EventLog openLog(SimulatedDisk disk, int segmentEntryCount, LogSnapshot snapshot)
            throws IOException {
        return new EventLog(new LogFiles(disk, new LogSettings(segmentEntryCount, RETENTION_MS), _ -> {}), snapshot);
    }

    private static void appendSales(EventLog log, long firstSequence, long lastSequence, long timeMs) {
        for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
            log.appendRecord(createSale(new Identity("7", sequence), 3), timeMs);
        }
    }

    private static LogRecord.Builder createSale(Identity identity, int referenceLength) {
        EncodedRequest.Builder request = EncodedRequest.newBuilder()
                .setTill(identity.till())
                .setSequence(identity.sequence())
                .setReference("x".repeat(referenceLength));
        return LogRecord.newBuilder().setOutcome(Outcome.newBuilder().setRequest(request));
    }

    private static List<LogRecord> scanLog(EventLog log, long afterPosition, long lastPosition) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        log.createReader().scanRecords(afterPosition, lastPosition, records::add);
        return records;
    }

    private static Map<String, ByteBuffer> readFiles(SimulatedDisk disk) throws IOException {
        Map<String, ByteBuffer> contents = new TreeMap<>();
        for (String name : disk.listFiles()) {
            try (DiskFile file = disk.openFile(name)) {
                ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
                file.read(0, content);
                contents.put(name, content.flip());
            }
        }
        return contents;
    }
}
