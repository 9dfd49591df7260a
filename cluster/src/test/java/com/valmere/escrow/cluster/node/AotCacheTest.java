package com.valmere.escrow.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheTest {
    /** Stands in for the JVM: it creates the file that -XX:AOTCacheOutput names. */
    private static final List<String> FAKE_JAVA = List.of(
            "sh",
            "-c",
            "for option; do case $option in -XX:AOTCacheOutput=*) : > \"${option#*=}\";; esac; done",
            "java");

    @TempDir
    Path directory;

    @Test
    void reusesTheCacheUntilAJarChanges() throws IOException {
        Path jar = Files.writeString(directory.resolve("node.jar"), "first");
        Path firstCache = findOrCreateCache(jar);
        Files.writeString(firstCache, "trained");
        assertThat(findOrCreateCache(jar)).hasContent("trained");

        Files.writeString(jar, "second build");

        assertThat(findOrCreateCache(jar)).isEmptyFile();
        assertThat(firstCache).doesNotExist();
    }

    @Test
    void isAbsentAfterAFailedTrainingRun() {
        assertThat(new AotCache(List.of("false"), List.of()).findOrCreate(List.of(directory)))
                .isEmpty();
    }

    private Path findOrCreateCache(Path jar) {
        return new AotCache(FAKE_JAVA, List.of(jar))
                .findOrCreate(List.of(directory.resolve("absent"), directory))
                .orElseThrow();
    }
}
