package com.valmere.escrow.admin.salvage;

import static com.valmere.escrow.admin.salvage.BlockCopier.MIN_BLOCK_SIZE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCopierTest {
    private static final int FILE_SIZE_BYTES = 600_000;
    private static final int SECTOR_SIZE_BYTES = 512;

    @ParameterizedTest
    @ValueSource(ints = {0, 300_000, FILE_SIZE_BYTES - 1})
    void zeroesOnlyTheBlockWithAnUnreadableSector(int unreadableOffset) throws IOException {
        byte[] content = new byte[FILE_SIZE_BYTES];
        new Random(1).nextBytes(content);
        BlockCopier.Source source = (destination, offset) -> {
            if (offset / SECTOR_SIZE_BYTES == unreadableOffset / SECTOR_SIZE_BYTES) {
                throw new IOException("Input/output error");
            }
            int length = Math.min(SECTOR_SIZE_BYTES, destination.remaining());
            destination.put(content, (int) offset, length);
            return length;
        };
        ByteArrayOutputStream output = new ByteArrayOutputStream();

        long unreadableBytes = BlockCopier.copyBytes(source, FILE_SIZE_BYTES, output);

        int startOffset = unreadableOffset - unreadableOffset % MIN_BLOCK_SIZE_BYTES;
        int endOffset = Math.min(startOffset + MIN_BLOCK_SIZE_BYTES, FILE_SIZE_BYTES);
        byte[] expected = content.clone();
        Arrays.fill(expected, startOffset, endOffset, (byte) 0);
        assertThat(output.toByteArray()).isEqualTo(expected);
        assertThat(unreadableBytes).isEqualTo(endOffset - startOffset);
    }
}
