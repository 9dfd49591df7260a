package com.valmere.escrow.node.config;

import java.nio.file.Path;

/**
 * The secret of one store's nodes, which the store takes as its gift-card seed. It has its own file, because a node of release
 * 0.3.0 rejects credentials with an unknown field.
 *
 * @param revocationCount the number of revocations of the store's nodes for which {@code value} was derived
 */
public record GroupSecret(int revocationCount, byte[] value) {
    public static Path getFile(Path credentialsFile) {
        return credentialsFile.resolveSibling("group-secret.json");
    }

    @Override
    public String toString() {
        return "GroupSecret[revocationCount=" + revocationCount + "]";
    }
}
