package io.mergeq.cli;

import io.mergeq.api.QueueNames;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of commands that address one queue, those of a pattern, or all. */
public final class QueueSelectionOptions {
    @Option(
            names = "--queue",
            paramLabel = "NAME",
            description = "The queue, and those of its pattern. Default: default.")
    private @Nullable String name;

    @Option(names = "--all-queues", description = "Every queue that you may read.")
    private boolean selectsAll;

    /** Returns the value of the API's parameter {@code queue}. */
    public String getName() {
        if (selectsAll && name != null) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "pass either --queue or --all-queues");
        }
        return selectsAll ? QueueNames.ALL : Objects.requireNonNullElse(name, QueueNames.DEFAULT);
    }
}
