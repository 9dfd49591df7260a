package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an error as one message on standard error. Only a defect of the program gets a stack trace. */
final class ErrorReporter {
    private ErrorReporter() {}

    static int reportUsageError(ParameterException error, String[] arguments) {
        CommandLine command = error.getCommandLine();
        PrintWriter errors = command.getErr();
        errors.println("escrow: " + error.getMessage());
        UnmatchedArgumentException.printSuggestions(error, errors);
        errors.print(command.getHelp().fullSynopsis());
        errors.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for details and examples.");
        errors.flush();
        return ExitCode.USAGE;
    }

    static int reportFailure(Throwable failure, CommandLine command) {
        boolean isWrapper = failure instanceof UncheckedIOException
                || failure instanceof CompletionException
                || failure instanceof ExecutionException;
        Throwable cause = failure.getCause();
        if (isWrapper && cause != null) {
            return reportFailure(cause, command);
        }
        PrintWriter errors = command.getErr();
        switch (failure) {
            case CommandException _ -> errors.println("escrow: " + failure.getMessage());
            case NoSuchFileException missing -> errors.println("escrow: " + missing.getFile() + " does not exist");
            case AccessDeniedException denied -> errors.println("escrow: permission denied: " + denied.getFile());
            case FileAlreadyExistsException existing ->
                errors.println("escrow: " + existing.getFile() + " exists, and is not a directory");
            case IOException _ ->
                errors.println("escrow: " + Objects.requireNonNullElse(failure.getMessage(), failure));
            default -> failure.printStackTrace(errors);
        }
        errors.flush();
        return failure instanceof InvalidArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }
}
