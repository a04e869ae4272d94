package io.mergeq.cli.simulation;

import picocli.CommandLine.Command;

/** The parent of the commands that create workload files. */
@Command(
        name = "workload",
        description = "Create workloads for simulate and replay.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {GenerateCommand.class, ImportCommand.class})
public final class WorkloadCommand {}
