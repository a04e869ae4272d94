package io.mergeq.cli;

import io.mergeq.api.ApiException;
import io.mergeq.config.ConfigException;
import io.mergeq.coordinator.storage.StorageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Turns an exception into a short message and an exit status. Setting {@code MERGEQ_DEBUG} adds the stack trace. */
final class ErrorHandler implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        PrintWriter errors = command.getErr();
        errors.printf(
                "mergeq: %s (see '%s --help')%n",
                exception.getMessage(), command.getCommandSpec().qualifiedName());
        boolean hasSuggestions = CommandLine.UnmatchedArgumentException.printSuggestions(exception, errors);
        if (!hasSuggestions && !command.getSubcommands().isEmpty()) {
            command.usage(errors);
        }
        return ExitStatus.USAGE_ERROR;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine command, CommandLine.ParseResult parseResult) {
        CommandException failure = classifyException(exception);
        command.getOut().flush();
        command.getErr().println("mergeq: " + TerminalText.sanitizeText(String.valueOf(failure.getMessage())));
        if (System.getenv("MERGEQ_DEBUG") != null) {
            exception.printStackTrace(command.getErr());
        }
        return failure.getExitStatus();
    }

    private static CommandException classifyException(Exception exception) {
        if (exception instanceof CommandException failure) {
            return failure;
        }
        if (exception instanceof ApiException failure) {
            return new CommandException(failure.getCode().getExitStatus(), failure.getMessage());
        }
        if (exception instanceof ConfigException) {
            return new CommandException(ExitStatus.USAGE_ERROR, exception.getMessage());
        }
        if (exception instanceof StorageException) {
            return new CommandException(ExitStatus.UNAVAILABLE, exception.getMessage());
        }
        if (exception instanceof UncheckedIOException unchecked) {
            return classifyException(Objects.requireNonNull(unchecked.getCause()));
        }
        if (exception instanceof IOException failure) {
            return new CommandException(ExitStatus.USAGE_ERROR, describeIoFailure(failure));
        }
        return new CommandException(
                ExitStatus.UNAVAILABLE, "unexpected error: " + exception + " (set MERGEQ_DEBUG=1 for the stack trace)");
    }

    /** The messages of these exceptions hold only a path. */
    private static String describeIoFailure(IOException failure) {
        if (failure instanceof NoSuchFileException) {
            return failure.getMessage() + ": no such file or directory";
        }
        if (failure instanceof AccessDeniedException) {
            return failure.getMessage() + ": permission denied";
        }
        if (failure instanceof FileAlreadyExistsException) {
            return failure.getMessage() + ": file exists";
        }
        return Objects.requireNonNullElseGet(failure.getMessage(), failure::toString);
    }
}
