package com.valmere.escrow.protocol.block;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Compresses the planes of columns with pooled contexts, of which there are as many as concurrent calls. In a virtual
 * machine, creating a context takes longer than decoding a small block. Thread-safe.
 */
final class ZstdCodec {
    private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
    private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

    private ZstdCodec() {}

    static byte[] compressPlane(byte[] plane) {
        ZstdCompressCtx compressor = Objects.requireNonNullElseGet(COMPRESSORS.poll(), ZstdCodec::createCompressor);
        try {
            return compressor.compress(plane);
        } finally {
            COMPRESSORS.push(compressor);
        }
    }

    /** Throws {@link ZstdException} for an invalid frame. Each call resets its context, so that affects no later one. */
    static byte[] decompressPlane(byte[] frame, int length) {
        ZstdDecompressCtx decompressor = Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        try {
            return decompressor.decompress(frame, length);
        } finally {
            DECOMPRESSORS.push(decompressor);
        }
    }

    /** The planes have no long repeats. Short matches cost more than the Huffman codes that they replace. */
    private static ZstdCompressCtx createCompressor() {
        return new ZstdCompressCtx().setLevel(1).setMinMatch(7).setHashLog(6);
    }
}
