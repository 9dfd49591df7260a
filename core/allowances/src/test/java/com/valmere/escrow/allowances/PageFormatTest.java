package com.valmere.escrow.allowances;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.allowances.wire.PageBody;
import com.valmere.escrow.protocol.Keys;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A page has the same bytes on disk and between nodes. */
class PageFormatTest {
    private static final String GOLDEN_PAGE =
            "000000237e4baaeb08011003180929ffffffffffffffff3005380242040001012c4a03f403605203000100";
    private static final String GOLDEN_PAGE_OF_VERSION_2 =
            "000000289aa6087e08021003180929ffffffffffffffff30054208020202012c0200014a03f403605206030103000100";

    @Test
    void readsTheGoldenPageOfVersion1() throws IOException {
        Page page = Page.parse(ByteString.fromHex(GOLDEN_PAGE));

        assertThat(List.of(page.getFromIndex(), page.getToIndex())).containsExactly(3L, 9L);
        assertThat(page.decodeKeys()).containsExactly(5, 6, 306);
        assertThat(page.decodeAllowances(3)).containsExactly(500, 96, 500);
    }

    @Test
    void writesTheGoldenPageOfVersion2() throws IOException {
        Page page = SegmentEncoder.encode(1, 3, 9, new long[] {306, 6, 5, 6}, new long[] {500, 80, 500, 96})
                .getFirst();

        assertThat(HexFormat.of().formatHex(page.getFrame().toByteArray())).isEqualTo(GOLDEN_PAGE_OF_VERSION_2);
    }

    @Test
    void theLargestPageIsReadable() throws IOException {
        long[] keys = LongStream.range(0, Page.MAX_ENTRY_COUNT)
                .map(i -> i == 0 ? 1 : (1L << 62) + 1_000 * i * i)
                .toArray();
        long[] allowances = LongStream.range(0, keys.length)
                .map(i -> Long.MAX_VALUE - i % 255)
                .toArray();
        Page page = Page.parse(
                SegmentEncoder.encode(1, 0, 1, keys, allowances).getFirst().getFrame());

        assertThat(page.decodeKeys()).isEqualTo(keys);
        assertThat(page.decodeAllowances(keys.length)).isEqualTo(allowances);
    }

    @Test
    void consecutiveAccountsTakeNoBytesForTheirKeys() throws IOException {
        long firstKey = Keys.ofAccount("7000000000");
        long[] keys = LongStream.iterate(firstKey, key -> key + 1)
                .filter(key -> Keys.getShard(key, 8) == 3 && key % 500 != 0)
                .limit(Page.MAX_ENTRY_COUNT)
                .toArray();
        long[] allowances = LongStream.generate(() -> 500).limit(keys.length).toArray();

        Page page = SegmentEncoder.encode(8, 0, 1, keys, allowances).getFirst();

        assertThat(page.getFrame().size()).isLessThan(keys.length / Byte.SIZE);
        assertThat(page.decodeKeys()).isEqualTo(keys);
    }

    @Test
    void rejectsALaterVersion() {
        Page page = Page.of(PageBody.newBuilder().setVersion(3).build());

        assertThatThrownBy(() -> Page.parse(page.getFrame())).hasMessageContaining("version 3");
    }
}
