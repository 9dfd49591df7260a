package com.valmere.escrow.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockTest {
    private static final int STORE = 7;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 63, 64, 5_000})
    void decodesEveryKindOfOperation(int count) throws IOException {
        List<RecordedOperation> operations = new RandomOperations(count).createOperations(count);

        Block block = Block.parse(encodeBlock(0, operations).getBytes());

        assertThat(decodeBlocks(List.of(block))).isEqualTo(operations);
        assertThat(operations)
                .allMatch(recorded ->
                        Block.mayContain(block.getHeader(), recorded.request().identity()));
        assertThat(Block.mayContain(block.getHeader(), new Identity("other till", 1)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void decodesTheGoldenFileAndEncodesItsOperationsInTheSameVersion(int version) throws IOException {
        List<RecordedOperation> operations = new RandomOperations(1, version).createOperations(100);
        ByteString encoded = encodeBlock(0, operations).getBytes();
        Path file = Path.of("src/test/resources/com/valmere/escrow/protocol/block/version-" + version + ".block");
        if (Boolean.getBoolean("escrow.updateGolden") && version == FormatVersion.V4) {
            Files.write(file, encoded.toByteArray());
        }

        assertThat(decodeBlocks(List.of(Block.parse(ByteString.copyFrom(Files.readAllBytes(file))))))
                .isEqualTo(operations);
        assertThat(encoded.byteAt(0)).isEqualTo((byte) version);
    }

    @Test
    void coversPositionsWithoutOperations() throws IOException {
        Block block = Block.parse(new BlockEncoder(STORE, 10).finish(25).getBytes());

        assertThat(block.getLastPosition()).isEqualTo(25);
        assertThat(decodeBlocks(List.of(block))).isEmpty();
    }

    @Test
    void staysWithinTheSizeLimitOnIncompressibleBaskets() throws IOException {
        Random random = new Random(1);
        BlockEncoder encoder = new BlockEncoder(STORE, 0);
        List<RecordedOperation> operations = new ArrayList<>();
        while (!encoder.isFull()) {
            List<Line> lines = Stream.generate(() -> new Line(
                            random.nextLong(1L << 32),
                            random.nextLong(Limits.MAX_QUANTITY),
                            random.nextLong(Long.MAX_VALUE)))
                    .limit(Limits.MAX_LINE_COUNT)
                    .toList();
            long position = operations.size() + 1L;
            TillRequest request =
                    new TillRequest(new Identity("1", position), new Operation.WriteOff(lines), null, null);
            operations.add(new RecordedOperation(position, 0, Mode.CONNECTED, request, null));
            encoder.add(operations.getLast());
        }

        Block block = Block.parse(encoder.finish(operations.size()).getBytes());

        assertThat(decodeBlocks(List.of(block))).isEqualTo(operations);
    }

    @Test
    void mergesOverlappingBlocksIntoAnExactRange() throws IOException {
        List<RecordedOperation> operations = new RandomOperations(2).createOperations(20_000);
        List<Block> blocks = new ArrayList<>();
        for (int start = 0; start + 700 <= operations.size(); start += 500) {
            long afterPosition = start == 0 ? 0 : operations.get(start - 1).position();
            blocks.add(encodeBlock(afterPosition, operations.subList(start, start + 700)));
        }
        long afterPosition = operations.get(99).position();
        long lastPosition = operations.get(18_999).position();

        List<Block> merged = BlockMerger.merge(blocks, afterPosition, lastPosition);

        assertThat(decodeBlocks(merged)).isEqualTo(operations.subList(100, 19_000));
        assertThat(merged).hasSizeBetween(2, 10);
        long position = afterPosition;
        for (Block block : merged) {
            assertThat(block.getAfterPosition()).isEqualTo(position);
            position = block.getLastPosition();
            assertThat(block.getHeader().getIsFull()).isEqualTo(position < lastPosition);
        }
        assertThat(position).isEqualTo(lastPosition);
    }

    @Test
    void keepsAPrunedRangeApartFromTheOperationsAroundIt() throws IOException {
        List<RecordedOperation> operations = new RandomOperations(4).createOperations(30);
        Block before = encodeBlock(0, operations.subList(0, 10));
        Block pruned = BlockEncoder.createPrunedBlock(
                0, operations.get(19).position(), List.of(before.getHeader()), new IdentitySet());
        Block after = encodeBlock(pruned.getLastPosition(), operations.subList(20, 30));

        List<Block> merged = BlockMerger.merge(List.of(before, pruned, after), 0, after.getLastPosition());

        assertThat(merged).map(block -> block.getHeader().getIsPruned()).containsExactly(false, true, false);
        assertThat(merged)
                .map(Block::getAfterPosition)
                .containsExactly(0L, before.getLastPosition(), pruned.getLastPosition());
        assertThat(decodeBlocks(merged)).isEqualTo(decodeBlocks(List.of(before, after)));
        assertThat(merged.get(1).getHeader().getTillsList())
                .isNotEmpty()
                .isEqualTo(pruned.getHeader().getTillsList());
    }

    @Test
    void detectsEveryFlippedBitAndEveryTruncation() {
        byte[] bytes = encodeBlock(0, new RandomOperations(3).createOperations(5))
                .getBytes()
                .toByteArray();
        for (int index = 0; index < bytes.length; index++) {
            ByteString truncated = ByteString.copyFrom(bytes, 0, index);
            assertThatThrownBy(() -> Block.parse(truncated)).isInstanceOf(MalformedBlockException.class);
            byte[] flipped = bytes.clone();
            flipped[index] ^= (byte) (1 << (index % 8));
            assertThatThrownBy(() -> Block.parse(ByteString.copyFrom(flipped)))
                    .isInstanceOf(MalformedBlockException.class);
        }
    }

    /** The checksums are recomputed after each mutation, so the decoder itself has to reject it. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rejectsMutatedBodiesOnlyWithMalformedBlockException(long seed) {
        Random random = new Random(seed);
        Block original = encodeBlock(0, new RandomOperations(seed).createOperations(seed == 1 ? 10 : 150));
        int rejectedCount = 0;
        for (int attempt = 0; attempt < 2_000; attempt++) {
            byte[] body = original.getBody().toByteArray();
            for (int i = random.nextInt(3); i >= 0; i--) {
                body[random.nextInt(body.length)] = (byte) random.nextInt();
            }
            BlockHeader.Builder header = original.getHeader().toBuilder();
            if (attempt % 10 == 0) {
                header.setOperationCount(random.nextInt() >> random.nextInt(32));
            }
            try {
                List<RecordedOperation> decoded =
                        decodeBlocks(List.of(Block.assemble(FormatVersion.V4, header, ByteString.copyFrom(body))));
                assertThat(decoded).allMatch(recorded -> recorded.position() <= original.getLastPosition());
            } catch (MalformedBlockException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isPositive();
    }

    private static Block encodeBlock(long afterPosition, List<RecordedOperation> operations) {
        BlockEncoder encoder = new BlockEncoder(STORE, afterPosition);
        operations.forEach(encoder::add);
        return encoder.finish(encoder.getLastPosition());
    }

    private static List<RecordedOperation> decodeBlocks(List<Block> blocks) throws MalformedBlockException {
        List<RecordedOperation> operations = new ArrayList<>();
        for (Block block : blocks) {
            new BlockDecoder(block).forEachRemaining(operations::add);
        }
        return operations;
    }
}
