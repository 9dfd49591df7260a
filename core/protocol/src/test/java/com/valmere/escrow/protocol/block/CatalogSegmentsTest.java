package com.valmere.escrow.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.block.CatalogSegments.Entry;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.CatalogSegment;
import com.valmere.escrow.protocol.wire.Directive;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CatalogSegmentsTest {
    private static final List<Entry> ENTRIES = List.of(
            new Entry("4006381333931", 7, 0, 0),
            new Entry("00042", 0, 2, 3),
            new Entry("9999999999999999999", 1L << 50, 9, 1),
            new Entry("Käse 🧀", 3, 1, 1),
            new Entry("0", 0, 0, 0));

    @Test
    void everyStoreGetsTheSkusAsImportedAndItsOwnSlices() {
        CatalogSegment segment = CatalogSegments.encodeItems(ENTRIES);

        assertThat(expandPage(segment, 1).getSkusList())
                .isEqualTo(ENTRIES.stream().map(Entry::sku).toList());
        assertThat(expandPage(segment, 1).getSlicesList()).containsExactly(7L, 0L, (1L << 50) + 1, 4L, 0L);
        assertThat(expandPage(segment, 3).getSlicesList()).containsExactly(7L, 1L, 1L << 50, 3L, 0L);
    }

    @Test
    void aWithheldSliceIsZero() {
        CatalogSegment segment = CatalogSegments.encodeItems(ENTRIES).toBuilder()
                .setWithheldSlices(ByteString.copyFrom(new byte[] {0b101}))
                .build();

        assertThat(expandPage(segment, 1).getSlicesList()).containsExactly(0L, 0L, 0L, 4L, 0L);
    }

    @Test
    void aRandomBarcodeTakesUnderSixBytes() {
        List<Entry> entries = new SplittableRandom(1)
                .longs(2_000, 0, 10_000_000_000_000L)
                .mapToObj(number -> new Entry("%013d".formatted(number), 0, 0, 0))
                .toList();

        assertThat(CatalogSegments.encodeItems(entries).getSerializedSize()).isLessThan(6 * entries.size());
    }

    @Test
    void aSegmentOfAnotherKindIsRejected() {
        assertThatThrownBy(() -> expandPage(CatalogSegments.encodeFoundLimits(new long[] {12}), 1))
                .isInstanceOf(UncheckedIOException.class);
    }

    private static CatalogPage expandPage(CatalogSegment segment, int store) {
        Directive directive = Directive.newBuilder()
                .setCatalogPage(CatalogPage.getDefaultInstance())
                .setSegment(segment)
                .build();
        return CatalogSegments.expandDirective(directive, store).getCatalogPage();
    }
}
