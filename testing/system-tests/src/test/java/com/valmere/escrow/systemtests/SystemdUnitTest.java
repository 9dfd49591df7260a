package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The runbooks' tests run without systemd, so this one applies the rules of systemd.exec(5) to the unit. */
class SystemdUnitTest {
    private static final Path PROJECT_DIRECTORY = Path.of("../..");
    private static final Pattern REPOSITORY_OPTION = Pattern.compile("--backup-url file:(/\\S+)");

    @Test
    void aHubCanWriteToTheRepositoryOfTheRunbook() throws IOException {
        List<String> settings = Files.readAllLines(PROJECT_DIRECTORY.resolve("deploy/escrow-node@.service"));
        List<String> repositoryPaths = REPOSITORY_OPTION
                .matcher(Files.readString(PROJECT_DIRECTORY.resolve("docs/operations.md")))
                .results()
                .map(result -> result.group(1))
                .toList();

        assertThat(settings)
                .noneMatch(
                        line -> line.matches("ProtectSystem=strict|(DynamicUser|ReadOnlyPaths|InaccessiblePaths)=.*"));
        assertThat(repositoryPaths)
                .isNotEmpty()
                .noneMatch(path -> path.matches("/(usr|boot|efi|etc|home|root|run/user|tmp|var/tmp)/.*"));
    }
}
