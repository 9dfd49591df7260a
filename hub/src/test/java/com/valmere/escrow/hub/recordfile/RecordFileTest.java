package com.valmere.escrow.hub.recordfile;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.wire.RecordFileImage;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordFileTest {
    private final SimulatedDisk disk = new SimulatedDisk(0);
    private final List<CorruptStateException> corruptions = new ArrayList<>();
    private final RecordFile file = new RecordFile(disk, corruptions::add);

    @Test
    void verifierFindsAFlippedBitInEveryEntry() throws IOException {
        file.put(ByteString.copyFromUtf8("first"), ByteString.copyFrom(new byte[100_000]));
        long startOffset = file.captureImage().getSizeBytes();
        file.put(ByteString.copyFromUtf8("second"), ByteString.copyFromUtf8("value"));
        file.put(ByteString.copyFromUtf8("third"), ByteString.EMPTY);
        long endOffset = file.captureImage().getSizeBytes();

        try (DiskFile source = disk.openFile(RecordFile.FILE_NAME)) {
            for (long offset = startOffset; offset < endOffset; offset++) {
                file.verifyFile(RecordFile.FILE_NAME, source, 0, endOffset);
                disk.flipBit(RecordFile.FILE_NAME, offset * Byte.SIZE);
                assertThatThrownBy(() -> file.verifyFile(RecordFile.FILE_NAME, source, startOffset, endOffset))
                        .isInstanceOf(CorruptStateException.class);
                disk.flipBit(RecordFile.FILE_NAME, offset * Byte.SIZE);
            }
        }
    }

    @Test
    void findsTheNewestValueOfKeysThatShareBuckets() {
        int keyCount = 20_000;
        for (int i = 0; i < keyCount + keyCount / 2; i++) {
            file.put(copyFromUtf8("key-" + i % keyCount), copyFromUtf8("value-" + i));
        }

        assertThat(file.captureImage().getBucketsCount()).isLessThan(keyCount);
        for (int i = keyCount / 2; i < keyCount + keyCount / 2; i++) {
            assertThat(file.get(copyFromUtf8("key-" + i % keyCount))).isEqualTo(copyFromUtf8("value-" + i));
            assertThat(file.get(copyFromUtf8("absent-" + i))).isNull();
        }
    }

    @Test
    void restoreDiscardsLaterPuts() throws IOException {
        file.put(copyFromUtf8("key"), copyFromUtf8("old"));
        RecordFileImage image = file.captureImage();
        file.put(copyFromUtf8("key"), copyFromUtf8("new"));
        file.captureImage();

        file.restoreImage(image);

        assertThat(file.get(copyFromUtf8("key"))).isEqualTo(copyFromUtf8("old"));
        assertThat(disk.getSizeBytes(RecordFile.FILE_NAME)).isEqualTo(image.getSizeBytes());
    }

    @Test
    void everyFlippedBitIsReported() throws IOException {
        file.put(copyFromUtf8("key"), copyFromUtf8("value"));
        int bitCount = Math.toIntExact(file.captureImage().getSizeBytes() * Byte.SIZE);

        for (int bit = 0; bit < bitCount; bit++) {
            disk.flipBit(RecordFile.FILE_NAME, bit);
            assertThatThrownBy(() -> file.get(copyFromUtf8("key"))).isInstanceOf(CorruptStateException.class);
            disk.flipBit(RecordFile.FILE_NAME, bit);
        }

        assertThat(corruptions).hasSize(bitCount);
    }

    @Test
    void anUnreadableSectorIsReported() throws IOException {
        file.put(copyFromUtf8("key"), copyFromUtf8("value"));
        file.captureImage();

        disk.makeUnreadable(RecordFile.FILE_NAME, 0);

        assertThatThrownBy(() -> file.get(copyFromUtf8("key"))).isInstanceOf(CorruptStateException.class);
        assertThat(corruptions).hasSize(1);
    }

    @Test
    void writesTheGoldenBytesOfVersion1() throws IOException {
        file.put(copyFromUtf8("key"), copyFromUtf8("value"));
        ByteBuffer bytes = ByteBuffer.allocate((int) file.captureImage().getSizeBytes());

        disk.openFile(RecordFile.FILE_NAME).read(0, bytes);

        assertThat(HexFormat.of().formatHex(bytes.array()))
                .isEqualTo("ffffffffffffffff40a4756d0000000300000005e1e00363853becf06b657976616c7565");
    }
}
