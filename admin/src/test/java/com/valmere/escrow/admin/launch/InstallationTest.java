package com.valmere.escrow.admin.launch;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstallationTest {
    @Test
    void namesAJarThatIsMissingOrTruncated(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("classpath.txt"), "./first.jar:./second.jar");
        new ZipOutputStream(Files.newOutputStream(directory.resolve("first.jar"))).close();
        Path secondJar = directory.resolve("second.jar");
        assertThatThrownBy(() -> Installation.listNodeJars(directory))
                .hasMessageStartingWith("cannot read " + secondJar);

        Files.writeString(secondJar, "PK");

        assertThatThrownBy(() -> Installation.listNodeJars(directory))
                .hasMessageStartingWith("cannot read " + secondJar);
    }
}
