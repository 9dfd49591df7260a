package com.valmere.escrow.node.config;

import com.valmere.escrow.transport.Address;
import java.nio.file.Path;

/**
 * Makes the process with a certificate of {@code generation} a standby, until a {@link MoveTable} names that generation.
 *
 * @param address the peer port of the process whose data directory it copies
 */
public record Predecessor(int generation, Address address) {
    public static Path getFile(Path credentialsFile) {
        return credentialsFile.resolveSibling("predecessor.json");
    }
}
