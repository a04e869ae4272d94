package io.mergeq.faults;

import io.mergeq.cli.Main;
import io.mergeq.faults.pulls.GroupsCommand;
import io.mergeq.faults.pulls.TeamCiCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code fault-tests/run}. */
@Command(
        name = "fault-tests/run",
        description = "Inject faults into real processes under peak load, and verify the promises.",
        subcommands = {
            RandomFaultsCommand.class,
            FailoverCommand.class,
            QuorumLossCommand.class,
            DeadCoordinatorCommand.class,
            LinkFaultsCommand.class,
            DeadWorkerCommand.class,
            GitFaultsCommand.class,
            TeamCiCommand.class,
            GroupsCommand.class,
            LoadCommand.class,
            GitRepositoryCommand.class,
            GitLoadCommand.class
        })
public final class FaultTestCommand {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    private FaultTestCommand() {}

    public static void main(String[] arguments) {
        System.exit(Main.configureCommandLine(new CommandLine(new FaultTestCommand()))
                .execute(arguments));
    }
}
