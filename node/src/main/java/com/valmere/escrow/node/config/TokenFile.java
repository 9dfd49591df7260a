package com.valmere.escrow.node.config;

import com.valmere.escrow.transport.security.NamedToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A node's named tokens. They have their own file, because a node of release 0.3.0 rejects credentials with an unknown field. */
public record TokenFile(List<NamedToken> tokens) {
    public TokenFile {
        tokens = List.copyOf(tokens);
    }

    public static Path getFile(Path credentialsFile) {
        return credentialsFile.resolveSibling("tokens.json");
    }

    /** Returns no tokens if the file does not exist. */
    public static List<NamedToken> readTokens(Path credentialsFile) throws IOException {
        Path file = getFile(credentialsFile);
        return Files.exists(file) ? ConfigFiles.readJson(file, TokenFile.class).tokens() : List.of();
    }
}
