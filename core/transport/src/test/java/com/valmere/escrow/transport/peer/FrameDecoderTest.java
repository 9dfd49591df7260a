package com.valmere.escrow.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class FrameDecoderTest {
    /** Version 1: HELLO, PING, ACK of 258 bytes, "hi" on RAFT, and an empty message on ARCHIVE. */
    private static final String GOLDEN_FRAMES =
            "010000000001" + "020000000000" + "030000000102" + "0401000000026869" + "050900000000";

    private static final int[] BOUNDARY_SIZES = {
        0,
        1,
        FrameType.MAX_PAYLOAD_SIZE_BYTES,
        FrameType.MAX_PAYLOAD_SIZE_BYTES + 1,
        2 * FrameType.MAX_PAYLOAD_SIZE_BYTES
    };

    private record Message(int channelId, ByteString payload) {}

    private final List<String> controlFrames = new ArrayList<>();
    private final List<Message> messages = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(new FrameDecoder.Listener() {
        @Override
        public void handleHello() {
            controlFrames.add("HELLO");
        }

        @Override
        public void handlePing() {
            controlFrames.add("PING");
        }

        @Override
        public void handleAck(int receivedBytes) {
            controlFrames.add("ACK " + receivedBytes);
        }

        @Override
        public void handleChunk(int sizeBytes) {}

        @Override
        public void handleMessage(int channelId, ByteString payload) {
            messages.add(new Message(channelId, payload));
        }
    }));

    static IntStream listSeeds() {
        return IntStream.range(0, 50);
    }

    @Test
    void decodesTheGoldenFrames() {
        writeHex(GOLDEN_FRAMES);

        assertThat(controlFrames).containsExactly("HELLO", "PING", "ACK 258");
        assertThat(messages)
                .containsExactly(
                        new Message(Channel.RAFT.getId(), ByteString.copyFromUtf8("hi")),
                        new Message(Channel.ARCHIVE.getId(), ByteString.EMPTY));
    }

    @ParameterizedTest
    @CsvSource({
        "010000000002, 'version must be 1, got: 2'",
        "020000000000, HELLO must be the first frame",
        "010000000001010000000001, HELLO must be the first frame",
        "010000000001090000000000, unknown frame type 9",
        "010000000001040101000001, message size must be 0 to 16777216",
        "0100000000010401ffffffff, message size must be 0 to 16777216"
    })
    void rejectsMalformedInputAndDiscardsTheRest(String frames, String expectedMessage) {
        assertThatThrownBy(() -> writeHex(frames)).hasMessageContaining(expectedMessage);

        writeHex(GOLDEN_FRAMES);
        assertThat(messages).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void reassemblesInterleavedMessagesFromAnyFragmentation(int seed) {
        Random random = new Random(seed);
        List<Message> expected = new ArrayList<>();

        writeFragments(encodeRandomStream(random, expected, new ArrayList<>()), random);

        for (Channel messageChannel : List.of(Channel.RAFT, Channel.ARCHIVE)) {
            assertThat(selectChannel(messages, messageChannel)).isEqualTo(selectChannel(expected, messageChannel));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void failsOnlyWithACorruptedFrameOnMutatedHeaders(int seed) {
        Random random = new Random(seed);
        List<Integer> frameOffsets = new ArrayList<>();
        byte[] stream = encodeRandomStream(random, new ArrayList<>(), frameOffsets);
        for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
            int offset = frameOffsets.get(random.nextInt(frameOffsets.size()));
            stream[offset + random.nextInt(FrameType.HEADER_SIZE_BYTES)] ^= (byte) (1 << random.nextInt(8));
        }

        try {
            writeFragments(stream, random);
        } catch (CorruptedFrameException e) {
            int messageCount = messages.size();
            writeHex(GOLDEN_FRAMES);
            assertThat(messages).hasSize(messageCount);
        }

        assertThat(messages.stream()
                        .mapToLong(message -> message.payload().size())
                        .sum())
                .isLessThan(stream.length);
    }

    private static byte[] encodeRandomStream(Random random, List<Message> encoded, List<Integer> frameOffsets) {
        SendQueue regularQueue = new SendQueue(FrameType.DATA, Long.MAX_VALUE);
        SendQueue bulkQueue = new SendQueue(FrameType.BULK_DATA, Long.MAX_VALUE);
        for (int i = 0; i < 20; i++) {
            byte[] payload = new byte
                    [random.nextBoolean()
                            ? BOUNDARY_SIZES[random.nextInt(BOUNDARY_SIZES.length)]
                            : random.nextInt(60_000)];
            random.nextBytes(payload);
            Channel messageChannel = random.nextBoolean() ? Channel.RAFT : Channel.ARCHIVE;
            (messageChannel.isBulk() ? bulkQueue : regularQueue).offer(messageChannel, ByteString.copyFrom(payload), 0);
            encoded.add(new Message(messageChannel.getId(), ByteString.copyFrom(payload)));
        }
        ByteBuf output = Unpooled.buffer();
        FrameType.HELLO.writeHeader(output, 0, FrameType.VERSION);
        while (!regularQueue.isEmpty() || !bulkQueue.isEmpty()) {
            SendQueue queue = random.nextBoolean() ? regularQueue : bulkQueue;
            if (!queue.isEmpty()) {
                frameOffsets.add(output.writerIndex());
                queue.writeFrame(output);
            }
        }
        return ByteBufUtil.getBytes(output);
    }

    private static List<Message> selectChannel(List<Message> all, Channel messageChannel) {
        return all.stream()
                .filter(message -> message.channelId() == messageChannel.getId())
                .toList();
    }

    private void writeFragments(byte[] stream, Random random) {
        for (int offset = 0; offset < stream.length; ) {
            int sizeBytes = Math.min(stream.length - offset, 1 + random.nextInt(random.nextBoolean() ? 8 : 20_000));
            channel.writeInbound(Unpooled.copiedBuffer(stream, offset, sizeBytes));
            offset += sizeBytes;
        }
    }

    private void writeHex(String frames) {
        channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(frames)));
    }
}
