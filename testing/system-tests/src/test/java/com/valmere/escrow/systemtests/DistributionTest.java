package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.CommandResult.runProcess;
import static com.valmere.escrow.systemtests.harness.Distribution.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.StartsChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The distribution archive, unpacked outside the checkout. */
class DistributionTest {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]*)(?:#([^)]+))?\\)");

    @Test
    void everyRelativeLinkHasATarget() throws IOException {
        try (Stream<Path> files = Files.walk(Distribution.getHome())) {
            assertThat(files.filter(file -> file.toString().endsWith(".md")))
                    .isNotEmpty()
                    .allSatisfy(DistributionTest::assertLinksResolve);
        }
    }

    private static void assertLinksResolve(Path page) {
        RELATIVE_LINK.matcher(contentOf(page.toFile())).results().forEach(link -> {
            Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
            assertThat(target).exists();
            if (link.group(2) != null) {
                assertThat(listAnchors(target)).as("anchors of %s", target).contains(link.group(2));
            }
        });
    }

    private static List<String> listAnchors(Path page) {
        return contentOf(page.toFile())
                .lines()
                .filter(line -> line.startsWith("#"))
                .map(heading -> heading.replaceAll("^#+ |[^\\w -]", "")
                        .replace(' ', '-')
                        .toLowerCase(Locale.ROOT))
                .toList();
    }

    @Test
    void onlyTheBenchArchiveHasTheBenchmarks() {
        String benchJarPattern = ".*(bench|traffic|simulat|postgresql|jedis).*";
        assertThat(Distribution.getHome().resolve("lib")).isDirectoryNotContaining("regex:.*/lib/" + benchJarPattern);
        CommandResult result = runProcess(buildCommand("bench", "store", "--rate", 33));
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errorOutput()).contains("escrow-bench-VERSION.tar.gz");

        Path benchHome = Distribution.unpackBenchArchive();
        ProcessBuilder help =
                new ProcessBuilder(benchHome.resolve("bin", "escrow").toString(), "bench", "--help");
        assertThat(runProcess(help).requireSuccess()).contains("flash-sale");
        assertThat(benchHome.resolve("lib", "classpath.txt"))
                .content()
                .contains("escrow-node")
                .doesNotContainPattern(benchJarPattern);
    }

    @Test
    @StartsChain
    void theDemoShowsAnOverrunAndLeavesNothingBehind(@TempDir Path temporaryDirectory) {
        ProcessBuilder demo = buildCommand("demo");
        demo.environment().put("ESCROW_JAVA_OPTIONS", "-Djava.io.tmpdir=" + temporaryDirectory);
        assertThat(runProcess(demo).requireSuccess())
                .containsSubsequence(
                        "replayed",
                        "Sell all 24 bottles: accepted",
                        "refused, insufficient_stock (partitioned)",
                        "refused, blocked_while_partitioned",
                        "14 sold, 0 on hand, 2 owed",
                        "1 compensation: a backorder of 2 units",
                        "recorded 1 charge",
                        "Hub 3: 7 operations, no difference");
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    @Test
    void theMavenWrapperWorksWithItsOwnDirectoryOnThePath() {
        Path scriptDirectory = Distribution.PROJECT_DIRECTORY.resolve("bin");
        ProcessBuilder maven = new ProcessBuilder(scriptDirectory.resolve("mvn").toString(), "--version");
        maven.environment().put("PATH", scriptDirectory + ":" + System.getenv("PATH"));
        assertThat(runProcess(maven).requireSuccess()).contains("Apache Maven");
    }

    @Test
    void theLauncherWorksThroughASymbolicLink(@TempDir Path directory) throws IOException {
        Path link = Files.createSymbolicLink(
                directory.resolve("escrow"), Distribution.getHome().resolve("bin", "escrow"));
        assertThat(runProcess(new ProcessBuilder(link.toString(), "--version")).requireSuccess())
                .isEqualTo(Distribution.NAME.replaceFirst("-", " ") + "\n");
        Files.delete(link);
    }
}
