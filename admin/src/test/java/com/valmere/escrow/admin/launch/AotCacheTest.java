package com.valmere.escrow.admin.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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
    void isAbsentAfterAFailedTrainingRunWhichIsRepeatedOnlyAfterADelay() throws IOException {
        Path runs = directory.resolve("runs");
        AotCache cache = new AotCache(List.of("sh", "-c", "echo run >> \"$0\"; exit 1", runs.toString()), List.of());

        assertThat(cache.findOrCreate(List.of(directory))).isEmpty();
        assertThat(cache.findOrCreate(List.of(directory))).isEmpty();
        assertThat(runs).hasContent("run");

        try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory, "*.log")) {
            Files.setLastModifiedTime(logs.iterator().next(), FileTime.fromMillis(0));
        }
        assertThat(cache.findOrCreate(List.of(directory))).isEmpty();
        assertThat(runs).hasContent("run\nrun");
    }

    private Path findOrCreateCache(Path jar) {
        return new AotCache(FAKE_JAVA, List.of(jar))
                .findOrCreate(List.of(directory.resolve("absent"), directory))
                .orElseThrow();
    }
}
