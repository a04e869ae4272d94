package io.mergeq.cli.faults;

import picocli.CommandLine.Command;

/** {@code mergeq fault-test}. */
@Command(
        name = "fault-test",
        description = "Inject faults into real processes under peak load, and verify the promises.",
        subcommands = {
            RandomFaultsCommand.class,
            FailoverCommand.class,
            QuorumLossCommand.class,
            DeadWorkerCommand.class,
            GitFaultsCommand.class,
            LoadCommand.class
        })
public final class FaultTestCommand {}
