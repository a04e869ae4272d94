package io.mergeq.cli;

import io.mergeq.api.QueueNames;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --queue} option of commands that address one queue. */
public final class QueueOption {
    @Option(names = "--queue", paramLabel = "NAME", description = "The queue. Default: default.")
    private @Nullable String name;

    public @Nullable String findName() {
        return name;
    }

    public String getName() {
        return Objects.requireNonNullElse(name, QueueNames.DEFAULT);
    }
}
