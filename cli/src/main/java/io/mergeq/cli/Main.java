package io.mergeq.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of the {@code mergeq} command. */
@Command(
        name = "mergeq",
        description = "A speculative merge queue.",
        synopsisSubcommandLabel = "COMMAND",
        footer = "%nExit status: 0 success, 1 negative result, 2 usage or input error, 3 unavailable.")
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Show the version.")
    boolean versionRequested;

    private Main() {}

    public static void main(String[] arguments) {
        if (arguments.length > 0 && CommandRegistry.isClientCommand(arguments[0])) {
            ClientPreloader.startPreloading();
        }
        System.exit(createCommandLine(arguments).execute(arguments));
    }

    /** Creates a parser that can execute {@code arguments}. Callers may redirect its output before they do. */
    public static CommandLine createCommandLine(String... arguments) {
        CommandLine root = new CommandLine(new Main());
        root.getCommandSpec().version("mergeq " + Main.class.getPackage().getImplementationVersion());
        CommandRegistry.addCommands(root, arguments.length == 0 ? "" : arguments[0]);
        return configureCommandLine(root);
    }

    /** Applies the output encoding, error messages and exit statuses of {@code mergeq} to {@code root}. */
    public static CommandLine configureCommandLine(CommandLine root) {
        ErrorHandler errorHandler = new ErrorHandler();
        return root.setExpandAtFiles(false)
                .setExecutionStrategy(Main::executeCommand)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setUsageHelpLongOptionsMaxWidth(30)
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
                .setParameterExceptionHandler(errorHandler)
                .setExecutionExceptionHandler(errorHandler);
    }

    private static int executeCommand(CommandLine.ParseResult parsed) {
        // The JVM replaces the bytes that it cannot decode, which would make distinct ids or targets equal.
        if (parsed.originalArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
            List<CommandLine> commands = parsed.asCommandLineList();
            throw new CommandLine.ParameterException(
                    commands.get(commands.size() - 1),
                    "an argument is not valid in the locale's encoding; use UTF-8 text and a UTF-8 locale");
        }
        return new CommandLine.RunLast().execute(parsed);
    }
}
