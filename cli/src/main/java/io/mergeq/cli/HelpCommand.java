package io.mergeq.cli;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code mergeq help}. Picocli's own help command conflicts with the inherited {@code --help} option. */
@Command(name = "help", description = "Show the help of a command.")
public final class HelpCommand implements Callable<Integer> {
    @Parameters(paramLabel = "COMMAND", description = "A command, and optionally its subcommand.")
    private List<String> commandNames = List.of();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() {
        CommandLine self = Objects.requireNonNull(spec).commandLine();
        String[] arguments =
                Stream.concat(commandNames.stream(), Stream.of("--help")).toArray(String[]::new);
        return Main.createCommandLine(arguments)
                .setOut(self.getOut())
                .setErr(self.getErr())
                .execute(arguments);
    }
}
