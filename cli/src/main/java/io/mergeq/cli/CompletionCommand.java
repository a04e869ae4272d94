package io.mergeq.cli;

import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code mergeq completion}. */
@Command(name = "completion", description = "Print the completion script for Bash and Zsh.")
public final class CompletionCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() {
        Objects.requireNonNull(spec)
                .commandLine()
                .getOut()
                .println(AutoComplete.bash("mergeq", Main.createCommandLine()));
        return ExitStatus.SUCCESS;
    }
}
