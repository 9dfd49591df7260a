package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.actions.SegmentFiles;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The objects of one node's administrative actions, and the files that a restore makes of them. */
class ActionMirrorTest {
    private static final NodeId ORIGIN = NodeId.ofHub(1, 1);

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedRepository repository = new SimulatedRepository(simulator);
    private final ActionObjects objects = new ActionObjects(new VerifiedRepository(repository, 1), ORIGIN);
    private final SegmentFiles files =
            new SegmentFiles(simulator.getHost(ORIGIN).getDisk(), ORIGIN);

    @Test
    void aSegmentKeepsFewObjectsAndIsRestoredWhole() throws IOException {
        appendAndUpload(1, 1);
        appendAndUpload(2, 3 * ActionMirror.MAX_RANGE_COUNT);

        assertThat(repository.getObjects()).hasSizeLessThanOrEqualTo(1 + ActionMirror.MAX_RANGE_COUNT);
        objects.verifyLog();
        assertThat(restoreSegments()).hasSize(2).isEqualTo(readSegments(files));
    }

    @Test
    void aSegmentThatKeepsGrowingDelaysNoEarlierOne() throws IOException {
        appendLine(1);
        appendLine(2);
        ActionMirror mirror = new ActionMirror(objects, files);

        for (int step = 0; step < 5; step++) {
            appendLine(3);
            mirror.uploadRange();
        }

        assertThat(restoreSegments()).hasSize(3).isEqualTo(readSegments(files));
    }

    @Test
    void aMergeDuringTheVerificationRepeatsNoEarlierSegment() throws IOException {
        appendAndUpload(1, 2);
        appendAndUpload(2, 1);
        appendAndUpload(3, ActionMirror.MAX_RANGE_COUNT);
        String firstKey = repository.getObjects().firstKey();
        List<String> readKeys = new ArrayList<>();
        repository.setReadListener(key -> {
            readKeys.add(key);
            if (readKeys.size() == 1) {
                assertThatNoException().isThrownBy(() -> appendAndUpload(3, 1));
            }
        });

        objects.verifyLog();

        assertThat(readKeys)
                .containsOnlyOnce(firstKey)
                .endsWith(repository.getObjects().lastKey());
    }

    @Test
    void aDamagedObjectFailsTheVerificationButNotTheRestore() throws IOException {
        appendAndUpload(1, 2);
        appendAndUpload(2, 1);
        repository.getObjects().firstEntry().getValue()[0] ^= 1;

        assertThatThrownBy(objects::verifyLog)
                .hasMessageContaining(repository.getObjects().firstKey());
        assertThat(restoreSegments()).isEqualTo(Map.of(2L, readSegments(files).get(2L)));
    }

    @Test
    void aLostObjectAndALostResponseAreRepaired() throws IOException {
        appendAndUpload(1, 3);
        repository.getObjects().pollFirstEntry();
        assertThatThrownBy(objects::verifyLog).hasMessageContaining("are missing");
        repository.setLosesResponses(true);
        assertThatThrownBy(() -> appendAndUpload(1, 1)).hasMessageContaining("Connection reset");
        repository.setLosesResponses(false);

        appendAndUpload(1, 1);

        objects.verifyLog();
        assertThat(restoreSegments()).isEqualTo(readSegments(files));
    }

    @Test
    void theObjectsOfAPrunedSegmentAreDeleted() throws IOException {
        appendAndUpload(1, 2);
        for (long generation = 2; !files.isPruned(1); generation++) {
            appendLine(generation);
        }

        appendAndUpload(2, 1);

        assertThat(restoreSegments()).doesNotContainKey(1L).isEqualTo(readSegments(files));
        assertThat(objects.listRanges()).noneMatch(range -> range.generation() == 1);
    }

    private void appendAndUpload(long generation, int lineCount) throws IOException {
        ActionMirror mirror = new ActionMirror(objects, files);
        for (int index = 0; index < lineCount; index++) {
            appendLine(generation);
            boolean hasMore = true;
            while (hasMore) {
                hasMore = mirror.uploadRange();
                mirror.deleteRanges(mirror.removeObsoleteRanges());
            }
            assertThat(mirror.getUploadedSizes()).isEqualTo(files.getSizes());
        }
    }

    private void appendLine(long generation) throws IOException {
        int offset = files.loadSizes().getOrDefault(generation, 0);
        String entry = "{\"offset\": " + offset + "}";
        CRC32C checksum = new CRC32C();
        checksum.update(entry.getBytes(StandardCharsets.UTF_8));
        String line = HexFormat.of().toHexDigits((int) checksum.getValue()) + " " + entry + "\n";
        files.appendLines(generation, offset, ByteString.copyFromUtf8(line));
    }

    private Map<Long, ByteString> restoreSegments() throws IOException {
        SimulatedHost host = simulator.getHost(NodeId.ofHub(2, 1));
        objects.restoreLog(host.getDisk());
        return readSegments(new SegmentFiles(host.getDisk(), ORIGIN));
    }

    private static Map<Long, ByteString> readSegments(SegmentFiles source) throws IOException {
        Map<Long, ByteString> segments = new TreeMap<>();
        for (long generation : source.loadSizes().keySet()) {
            segments.put(generation, source.readLines(generation, 0, Integer.MAX_VALUE));
        }
        return segments;
    }
}
