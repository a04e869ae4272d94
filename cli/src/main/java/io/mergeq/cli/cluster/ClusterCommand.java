package io.mergeq.cli.cluster;

import picocli.CommandLine.Command;

/** {@code mergeq cluster}. */
@Command(
        name = "cluster",
        description = "Run a cluster on this machine, or configure one for several.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            ClusterUpCommand.class,
            ClusterStatusCommand.class,
            ClusterDownCommand.class,
            ClusterInitCommand.class,
            AddCoordinatorCommand.class,
            RemoveCoordinatorCommand.class,
            ReplaceCoordinatorCommand.class,
            RecoverCommand.class,
            AddWorkerCommand.class,
            RemoveWorkerCommand.class,
            AddUserCommand.class,
            RemoveUserCommand.class,
            RotateTokenCommand.class
        })
public final class ClusterCommand {}
