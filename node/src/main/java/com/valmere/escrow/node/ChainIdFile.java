package com.valmere.escrow.node;

import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.protocol.Sha256;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;

/** Identifies the chain of a store node's data directory, by a hash of the gift-card secret, which never changes. */
public final class ChainIdFile {
    public static final String FILE_NAME = "chain-id";

    private ChainIdFile() {}

    public static void writeIfAbsent(Path dataDirectory, byte[] giftCardSecret) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            ConfigFiles.writeText(file, computeContent(giftCardSecret));
        }
    }

    /** Returns false for a directory without the file, as releases before 0.3.0 leave it. */
    public static boolean isFromOtherChain(Path dataDirectory, byte[] giftCardSecret) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        return Files.exists(file)
                && !Arrays.equals(
                        Files.readAllBytes(file), computeContent(giftCardSecret).getBytes(StandardCharsets.US_ASCII));
    }

    private static String computeContent(byte[] giftCardSecret) {
        HexFormat hex = HexFormat.of();
        return hex.formatHex(Sha256.computeDigest("chain id " + hex.formatHex(giftCardSecret))) + "\n";
    }
}
