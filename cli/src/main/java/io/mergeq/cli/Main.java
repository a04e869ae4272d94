package io.mergeq.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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
    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int PIPE_FILE_TYPE = 0x1000;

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
                .setExecutionStrategy(new ExecutionStrategy())
                .setPosixClusteredShortOptionsAllowed(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setUsageHelpLongOptionsMaxWidth(30)
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
                .setParameterExceptionHandler(errorHandler)
                .setExecutionExceptionHandler(errorHandler);
    }

    /** A lambda cannot be archived if its interface targets Java 5, as those of picocli do. */
    private static final class ExecutionStrategy implements CommandLine.IExecutionStrategy {
        @Override
        public int execute(CommandLine.ParseResult parsed) {
            return executeCommand(parsed);
        }
    }

    private static int executeCommand(CommandLine.ParseResult parsed) {
        // The JVM replaces the bytes that it cannot decode, which would make distinct ids or targets equal.
        if (parsed.originalArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
            List<CommandLine> commands = parsed.asCommandLineList();
            throw new CommandLine.ParameterException(
                    commands.get(commands.size() - 1),
                    "an argument is not valid in the locale's encoding; use UTF-8 text and a UTF-8 locale");
        }
        int exitStatus = new CommandLine.RunLast().execute(parsed);
        CommandLine root = parsed.commandSpec().commandLine();
        if (exitStatus == ExitStatus.SUCCESS && root.getOut().checkError() && !isOutputAPipe()) {
            root.getErr().println("mergeq: the command ran, but its standard output could not be written");
            return ExitStatus.USAGE_ERROR;
        }
        return exitStatus;
    }

    /** A write to a pipe fails only after its reader has exited, as {@code head} does, which is no error. */
    private static boolean isOutputAPipe() {
        try {
            return ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_MASK) == PIPE_FILE_TYPE;
        } catch (IOException | UnsupportedOperationException e) {
            return false;
        }
    }
}
