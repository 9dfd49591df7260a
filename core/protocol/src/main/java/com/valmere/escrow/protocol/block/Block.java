package com.valmere.escrow.protocol.block;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.Chunk;
import com.valmere.escrow.protocol.wire.Fetch;
import com.valmere.escrow.protocol.wire.RequestHashes;
import com.valmere.escrow.protocol.wire.TillRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A range of one store's history, with verified checksums. Immutable.
 *
 * <p>The layout is a prefix (version byte, header size, header CRC-32C), a {@link BlockHeader}, and the compressed
 * columns. The header has a checksum of its own, so that a lookup can trust it without reading the body.
 */
public final class Block {
    public static final int PREFIX_SIZE_BYTES = 9;
    public static final int MAX_SIZE_BYTES = 12 << 20;

    private static final int HEADER_SIZE_OFFSET = 1;
    private static final int CHECKSUM_OFFSET = 5;

    private final BlockHeader header;
    private final ByteString bytes;

    private Block(BlockHeader header, ByteString bytes) {
        this.header = header;
        this.bytes = bytes;
    }

    static Block assemble(int version, BlockHeader.Builder headerBuilder, ByteString body) {
        BlockHeader header = headerBuilder
                .setBodySizeBytes(body.size())
                .setBodyChecksum(computeChecksum(body))
                .build();
        ByteString headerBytes = header.toByteString();
        ByteBuffer prefix = ByteBuffer.allocate(PREFIX_SIZE_BYTES)
                .put((byte) version)
                .putInt(headerBytes.size())
                .putInt(computeChecksum(headerBytes));
        return new Block(
                header, ByteString.copyFrom(prefix.flip()).concat(headerBytes).concat(body));
    }

    /** Verifies and returns the block at the start of {@code input}, without decoding its operations. */
    public static Block parse(ByteString input) throws MalformedBlockException {
        BlockHeader header = parseHeader(input);
        int bodyOffset = parseBodyOffset(input);
        long sizeBytes = bodyOffset + Integer.toUnsignedLong(header.getBodySizeBytes());
        if (sizeBytes > Math.min(input.size(), MAX_SIZE_BYTES)) {
            throw new MalformedBlockException("block size is " + sizeBytes + ", input size is " + input.size());
        }
        Block block = new Block(header, input.substring(0, (int) sizeBytes));
        if (computeChecksum(block.getBody()) != header.getBodyChecksum()) {
            throw new MalformedBlockException("body checksum mismatch in " + block);
        }
        return block;
    }

    /** Returns the size of the prefix and the header, from the first {@link #PREFIX_SIZE_BYTES} of a block. */
    public static int parseBodyOffset(ByteString input) throws MalformedBlockException {
        if (input.size() < PREFIX_SIZE_BYTES) {
            throw new MalformedBlockException("input size " + input.size() + " is below the block prefix size");
        }
        int version = input.byteAt(0);
        // No checksum covers the version, but no flipped bit turns one of these into another.
        if (version != FormatVersion.V1 && version != FormatVersion.V2 && version != FormatVersion.V4) {
            throw new MalformedBlockException("block version is " + version + ", expected 1, 2 or 4");
        }
        int headerSizeBytes = readInt(input, HEADER_SIZE_OFFSET);
        if (headerSizeBytes < 0 || headerSizeBytes > MAX_SIZE_BYTES) {
            throw new MalformedBlockException("header size is out of range: " + headerSizeBytes);
        }
        return PREFIX_SIZE_BYTES + headerSizeBytes;
    }

    /** Verifies and returns the header, from the first {@link #parseBodyOffset} bytes of a block. */
    public static BlockHeader parseHeader(ByteString input) throws MalformedBlockException {
        int bodyOffset = parseBodyOffset(input);
        if (bodyOffset > input.size()) {
            throw new MalformedBlockException("header ends at " + bodyOffset + ", input size is " + input.size());
        }
        ByteString headerBytes = input.substring(PREFIX_SIZE_BYTES, bodyOffset);
        if (computeChecksum(headerBytes) != readInt(input, CHECKSUM_OFFSET)) {
            throw new MalformedBlockException("header checksum mismatch");
        }
        BlockHeader header;
        try {
            header = BlockHeader.parseFrom(headerBytes);
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedBlockException("header is not a BlockHeader", e);
        }
        if (header.getAfterPosition() < 0 || header.getLastPosition() <= header.getAfterPosition()) {
            throw new MalformedBlockException("header has no valid position range: " + formatRange(header));
        }
        return header;
    }

    /** Returns the highest sequence of each till in {@code headers}, in till order. */
    public static List<TillRange> listHighestSequences(List<BlockHeader> headers) {
        Map<String, Long> sequenceByTill = new TreeMap<>();
        for (BlockHeader header : headers) {
            header.getTillsList()
                    .forEach(range -> sequenceByTill.merge(range.getTill(), range.getMaxSequence(), Math::max));
        }
        return sequenceByTill.entrySet().stream()
                .map(entry -> TillRange.newBuilder()
                        .setTill(entry.getKey())
                        .setMaxSequence(entry.getValue())
                        .build())
                .toList();
    }

    /** Returns false only if the block of {@code header} has no operation with {@code identity}. */
    public static boolean mayContain(BlockHeader header, Identity identity) {
        for (TillRange range : header.getTillsList()) {
            if (identity.sequence() >= range.getMinSequence()
                    && identity.sequence() <= range.getMaxSequence()
                    && range.getTill().equals(identity.till())) {
                return true;
            }
        }
        return false;
    }

    public BlockHeader getHeader() {
        return header;
    }

    public int getStore() {
        return header.getStore();
    }

    public long getAfterPosition() {
        return header.getAfterPosition();
    }

    public long getLastPosition() {
        return header.getLastPosition();
    }

    public ByteString getBytes() {
        return bytes;
    }

    /** Returns the header's checksum, which covers the body's checksum and so the whole block. */
    public int getChecksum() {
        return readInt(bytes, CHECKSUM_OFFSET);
    }

    /** Returns this block with {@code is_full} set, so that no node encodes it again. */
    public Block markFull() {
        return assemble(bytes.byteAt(0), header.toBuilder().setIsFull(true), getBody());
    }

    /** Returns the same operations under {@code newHeader}. */
    public Block withHeader(BlockHeader.Builder newHeader) {
        return assemble(getVersion(), newHeader, getBody());
    }

    /** Returns this pruned block with {@code hashes} as its {@code pruned_requests}. */
    public Block withPrunedRequests(List<RequestHashes> hashes) {
        return assemble(bytes.byteAt(0), header.toBuilder().addAllPrunedRequests(hashes), getBody());
    }

    /** Returns this part of the pruned block of {@code source}, with the request hashes of that whole block. */
    Block withPrunedRequestsOf(BlockHeader source) {
        return assemble(
                bytes.byteAt(0),
                header.toBuilder()
                        .addAllPrunedRequests(source.getPrunedRequestsList())
                        .setHashedAfterPosition(
                                source.hasHashedAfterPosition()
                                        ? source.getHashedAfterPosition()
                                        : source.getAfterPosition()),
                getBody());
    }

    /** Returns the bytes that {@code fetch} asks for, or those of them that exist. */
    public Chunk createChunk(Fetch fetch, long serviceTimeMs) {
        int start = Math.clamp(fetch.getOffset(), 0, bytes.size());
        int end = Math.clamp((long) start + fetch.getMaxSizeBytes(), start, bytes.size());
        return Chunk.newBuilder()
                .setLastPosition(getLastPosition())
                .setBlockSizeBytes(bytes.size())
                .setBlockChecksum(getChecksum())
                .setData(bytes.substring(start, end))
                .setServiceTimeMs((int) serviceTimeMs)
                .build();
    }

    int getVersion() {
        return bytes.byteAt(0);
    }

    ByteString getBody() {
        return bytes.substring(bytes.size() - header.getBodySizeBytes());
    }

    @Override
    public String toString() {
        return "block " + formatRange(header);
    }

    private static String formatRange(BlockHeader header) {
        return "(" + header.getAfterPosition() + ", " + header.getLastPosition() + "] of store " + header.getStore();
    }

    private static int readInt(ByteString input, int offset) {
        return ByteBuffer.wrap(input.substring(offset, offset + Integer.BYTES).toByteArray())
                .getInt();
    }

    /** Returns the time up to which a prune has deleted operations without keeping their transfers, or 0. */
    public static long getLostTransfersTimeMs(BlockHeader header) {
        return header.getIsPruned() && !header.hasTransfersAfterTimeMs()
                ? header.getLastTimeMs()
                : header.getTransfersAfterTimeMs();
    }
}
