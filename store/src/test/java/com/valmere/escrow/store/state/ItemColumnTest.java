package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ItemColumnTest {
    private static final int KEY_COUNT = 5_000;

    @Test
    void wideningPagesChangesNeitherOtherValuesNorAnOpenSnapshot() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        ItemColumn column = new ItemColumn();
        long[] expected = new long[KEY_COUNT];
        for (int shift = Long.SIZE - 1; shift >= 0; shift--) {
            long[] expectedInSnapshot = expected.clone();
            SnapshotPart snapshot = column.captureSnapshot();
            for (int i = 0; i < 200; i++) {
                int key = random.nextInt(KEY_COUNT);
                expected[key] = random.nextLong() >> shift;
                column.setValue(key, expected[key]);
            }

            assertThat(readValues(column)).isEqualTo(expected);
            assertThat(readValues(restoreColumn(snapshot))).isEqualTo(expectedInSnapshot);
            snapshot.releasePages();
        }
    }

    private static ItemColumn restoreColumn(SnapshotPart snapshot) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        snapshot.writeTo(output);
        output.flush();
        ItemColumn column = new ItemColumn();
        column.readFrom(bytes.toByteString().newCodedInput());
        return column;
    }

    private static long[] readValues(ItemColumn column) {
        return LongStream.range(0, KEY_COUNT).map(column::getValue).toArray();
    }
}
