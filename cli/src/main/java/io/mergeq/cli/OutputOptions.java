package io.mergeq.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.mergeq.api.ApiJson;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option and the standard output of a command that reports. */
public final class OutputOptions {
    @Option(names = "--json", description = "Print JSON instead of text.")
    private boolean json;

    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    public boolean isJson() {
        return json;
    }

    public PrintWriter getWriter() {
        return Objects.requireNonNull(command).commandLine().getOut();
    }

    /** Returns standard error, for messages that are not part of the result. */
    public PrintWriter getErrorWriter() {
        return Objects.requireNonNull(command).commandLine().getErr();
    }

    /** Prints an API response through {@code textPrinter}, or with {@code --json} in the form that the API gives it. */
    public void printResponse(Object response, Consumer<PrintWriter> textPrinter) {
        if (json) {
            getWriter().println(TerminalText.sanitizeJson(ApiJson.formatJson(response)));
        } else {
            textPrinter.accept(getWriter());
        }
    }

    /** Prints a command's own result through {@code textPrinter}, or with {@code --json} through {@link #printJson}. */
    public void printResult(Object result, Consumer<PrintWriter> textPrinter) {
        if (json) {
            printJson(result);
        } else {
            textPrinter.accept(getWriter());
        }
    }

    /** Prints {@code value} as one line of JSON, with its null fields and with property names in snake case. */
    public void printJson(Object value) {
        try {
            getWriter()
                    .println(new ObjectMapper()
                            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                            .writeValueAsString(value));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(
                    "cannot serialize " + value.getClass().getName(), e);
        }
    }
}
