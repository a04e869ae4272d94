package io.mergeq.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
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
        System.exit(createCommandLine(arguments).execute(arguments));
    }

    /** Creates a parser that can execute {@code arguments}. Callers may redirect its output before they do. */
    public static CommandLine createCommandLine(String... arguments) {
        CommandLine root = new CommandLine(new Main());
        root.getCommandSpec().version("mergeq " + Main.class.getPackage().getImplementationVersion());
        CommandRegistry.addCommands(root, arguments.length == 0 ? "" : arguments[0]);
        ErrorHandler errorHandler = new ErrorHandler();
        return root.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setUsageHelpLongOptionsMaxWidth(30)
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
                .setParameterExceptionHandler(errorHandler)
                .setExecutionExceptionHandler(errorHandler);
    }
}
