package com.valmere.escrow.cli;

import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that prints results to standard output and notes to standard error, and fails by throwing. */
abstract class BaseCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    abstract void execute() throws IOException;

    @Override
    public final Integer call() throws IOException {
        execute();
        return ExitCode.OK;
    }

    final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    final PrintWriter getErrorOutput() {
        return spec.commandLine().getErr();
    }

    final void printJson(Object value) {
        getOutput().println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value));
    }

    final ParameterException createUsageError(String message) {
        return new ParameterException(spec.commandLine(), message);
    }
}
