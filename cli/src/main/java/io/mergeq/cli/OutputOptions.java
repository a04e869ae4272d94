package io.mergeq.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.PrintWriter;
import java.util.Objects;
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

    /** Prints {@code value} as one line of JSON, with property names in snake case. */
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
