package com.valmere.escrow.allowances;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.allowances.wire.PageBody;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A page has the same bytes on disk and between nodes. */
class PageFormatTest {
    private static final String GOLDEN_PAGE =
            "000000237e4baaeb08011003180929ffffffffffffffff3005380242040001012c4a03f403605203000100";

    @Test
    void readsTheGoldenPageOfVersion1() throws InvalidProtocolBufferException {
        Page page = Page.parse(ByteString.fromHex(GOLDEN_PAGE));

        assertThat(List.of(page.getFromIndex(), page.getToIndex())).containsExactly(3L, 9L);
        assertThat(page.decodeKeys()).containsExactly(5, 6, 306);
        assertThat(IntStream.range(0, page.getEntryCount()).mapToObj(page::getAllowance))
                .containsExactly(500L, 96L, 500L);
    }

    @Test
    void rejectsALaterVersion() {
        Page page = Page.of(PageBody.newBuilder().setVersion(2).build());

        assertThatThrownBy(() -> Page.parse(page.getFrame())).hasMessageContaining("version 2");
    }
}
