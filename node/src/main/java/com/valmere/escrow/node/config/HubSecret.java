package com.valmere.escrow.node.config;

import java.nio.file.Path;

/**
 * The secret from which all hub nodes derive each {@code gift_card_key}. It never changes. Like {@link GroupSecret}, it has a file
 * of its own.
 */
public record HubSecret(byte[] value) {
    public static Path getFile(Path credentialsFile) {
        return credentialsFile.resolveSibling("hub-secret.json");
    }

    @Override
    public String toString() {
        return "HubSecret[redacted]";
    }
}
