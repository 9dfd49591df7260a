package com.valmere.escrow.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * A Markdown page whose {@code sh} blocks run in one Bash session. A {@code text} block directly after one is its exact
 * standard output, and a block without one prints nothing.
 */
public final class ExecutableDocument {
    private static final Pattern STEP =
            Pattern.compile("^```sh\\n(.*?)^```\\n(?:\\n```text\\n(.*?)^```\\n)?", Pattern.MULTILINE | Pattern.DOTALL);
    private static final String END_OF_STEP = "--- end of step ---\n";
    private static final String TIMEOUT = "8m";

    private record Step(String commands, String expectedOutput) {}

    private final List<Step> steps;

    /** {@code page} is relative to the project's root. */
    public ExecutableDocument(String page) throws IOException {
        steps = STEP.matcher(Files.readString(Distribution.PROJECT_DIRECTORY.resolve(page)))
                .results()
                .map(match -> new Step(match.group(1), Objects.requireNonNullElse(match.group(2), "")))
                .toList();
        assertThat(steps).as("sh blocks of %s", page).isNotEmpty();
    }

    /** Runs the steps in {@code directory}, which is also their TMPDIR, with the distribution's {@code escrow}. */
    public void assertOutputs(Path directory, Map<String, String> environment) throws IOException {
        StringBuilder script =
                new StringBuilder("set -euo pipefail\ntrap 'jobs -p | xargs -r kill 2>/dev/null || true' EXIT\n");
        steps.forEach(step -> script.append(step.commands)
                .append("echo '")
                .append(END_OF_STEP.strip())
                .append("'\n"));
        Path scriptFile = Files.writeString(directory.resolve("steps.sh"), script);

        ProcessBuilder bash =
                new ProcessBuilder("timeout", TIMEOUT, "bash", scriptFile.toString()).directory(directory.toFile());
        bash.environment().putAll(environment);
        bash.environment().put("TMPDIR", directory.toString());
        bash.environment().put("PATH", Distribution.getHome().resolve("bin") + ":" + System.getenv("PATH"));
        CommandResult result = CommandResult.runProcess(bash);

        List<String> outputs = List.of(result.output().split(END_OF_STEP, -1));
        for (int index = 0; index < Math.min(steps.size(), outputs.size()); index++) {
            Step step = steps.get(index);
            assertThat(outputs.get(index))
                    .as("output of:%n%s%nstandard error:%n%s", step.commands, result.errorOutput())
                    .isEqualTo(step.expectedOutput);
        }
        result.requireSuccess();
    }
}
