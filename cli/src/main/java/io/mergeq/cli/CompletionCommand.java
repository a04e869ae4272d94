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
    /**
     * Precedes each call of {@code compopt}, which Zsh lacks. Picocli's alias for it passes this guard, but is not
     * expanded under {@code eval}, where Zsh parses the whole script before it defines the alias.
     */
    private static final String COMPOPT_GUARD = "type compopt &>/dev/null";

    private static final String BASH_GUARD = "[ -n \"$BASH_VERSION\" ]";

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() {
        String script = AutoComplete.bash("mergeq", Main.createCommandLine())
                .replace(COMPOPT_GUARD, BASH_GUARD + " && " + COMPOPT_GUARD);
        Objects.requireNonNull(spec).commandLine().getOut().println(script);
        return ExitStatus.SUCCESS;
    }
}
