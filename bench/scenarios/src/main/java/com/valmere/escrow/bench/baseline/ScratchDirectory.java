package com.valmere.escrow.bench.baseline;

import com.valmere.escrow.admin.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A new directory that is deleted, with its contents, when it is closed. */
public record ScratchDirectory(Path path) implements AutoCloseable {
    public static ScratchDirectory createIn(Path parentDirectory) throws IOException {
        return new ScratchDirectory(Files.createTempDirectory(
                Files.createDirectories(parentDirectory).toAbsolutePath(), "escrow-bench-"));
    }

    @Override
    public void close() throws IOException {
        FileTrees.deleteRecursively(path);
    }
}
