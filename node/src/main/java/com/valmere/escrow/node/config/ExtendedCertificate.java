package com.valmere.escrow.node.config;

import java.nio.file.Path;

/**
 * A later certificate for the key in a node's credentials. It has its own file, because the node writes it: rewriting
 * the credentials could undo a revocation that an operator is copying at the same moment.
 *
 * @param certificate in DER encoding
 */
public record ExtendedCertificate(byte[] certificate) {
    public static Path getFile(Path credentialsFile) {
        return credentialsFile.resolveSibling("certificate.json");
    }
}
