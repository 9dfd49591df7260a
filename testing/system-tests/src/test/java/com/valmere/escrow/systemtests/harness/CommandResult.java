package com.valmere.escrow.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.cli.EscrowCommand;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** The exit code and the output of a command. */
public record CommandResult(int exitCode, String output, String errorOutput) {
    /** Runs {@code escrow} in this JVM, which saves a JVM start. Each argument is converted to a string. */
    public static CommandResult runEscrow(Object... arguments) {
        Distribution.selectInstallation();
        StringWriter output = new StringWriter();
        StringWriter errorOutput = new StringWriter();
        int exitCode = EscrowCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        return new CommandResult(exitCode, output.toString(), errorOutput.toString());
    }

    /** Runs a process, and reads its pipes to their end: a descendant that keeps one open makes the test time out. */
    public static CommandResult runProcess(ProcessBuilder builder) {
        Process process;
        try {
            process = builder.start();
            process.getOutputStream().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        CompletableFuture<String> errorOutput = CompletableFuture.supplyAsync(
                () -> readText(process.getErrorStream()), Thread.ofPlatform().daemon()::start);
        String output = readText(process.getInputStream());
        return new CommandResult(process.onExit().join().exitValue(), output, errorOutput.join());
    }

    /** Asserts the exit code 0, and returns the standard output. */
    public String requireSuccess() {
        assertThat(exitCode)
                .as("exit code, after:%n%s%n%s", output, errorOutput)
                .isZero();
        return output;
    }

    /** Asserts {@code expectedExitCode}, and returns the standard error. */
    public String requireFailure(int expectedExitCode) {
        assertThat(exitCode)
                .as("exit code, after:%n%s%n%s", output, errorOutput)
                .isEqualTo(expectedExitCode);
        assertThat(errorOutput).as("a message, not a stack trace").doesNotContain("\tat ");
        return errorOutput;
    }

    public JsonNode parseJson() {
        return Json.MAPPER.readTree(requireSuccess());
    }

    private static String readText(InputStream input) {
        try (input) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
