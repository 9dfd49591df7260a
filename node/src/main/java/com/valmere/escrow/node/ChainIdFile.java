package com.valmere.escrow.node;

import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.protocol.Sha256;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;

/** Identifies the chain of a store node's data directory, by a hash of the gift-card secret, which never changes. */
public final class ChainIdFile {
    public static final String FILE_NAME = "chain-id";

    private ChainIdFile() {}

    public static void writeIfAbsent(Path dataDirectory, byte[] giftCardSecret) throws IOException {
        if (!hasChainId(dataDirectory)) {
            ConfigFiles.writeText(dataDirectory.resolve(FILE_NAME), formatContent(computeChainId(giftCardSecret)));
        }
    }

    /** A damaged file counts as absent. */
    public static boolean hasChainId(Path dataDirectory) throws IOException {
        return readChainId(dataDirectory).isPresent();
    }

    /** Returns false for a directory without an intact file, as releases before 0.3.0 leave it. */
    public static boolean isFromOtherChain(Path dataDirectory, byte[] giftCardSecret) throws IOException {
        return readChainId(dataDirectory)
                .filter(chainId -> !chainId.equals(computeChainId(giftCardSecret)))
                .isPresent();
    }

    private static Optional<String> readChainId(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        return content.lines().findFirst().filter(chainId -> content.equals(formatContent(chainId)));
    }

    /** The second line is the checksum of the first. */
    private static String formatContent(String chainId) {
        return chainId + "\n" + computeHash(chainId) + "\n";
    }

    public static String computeChainId(byte[] giftCardSecret) {
        return computeHash("chain id " + HexFormat.of().formatHex(giftCardSecret));
    }

    private static String computeHash(String text) {
        return HexFormat.of().formatHex(Sha256.computeDigest(text));
    }
}
