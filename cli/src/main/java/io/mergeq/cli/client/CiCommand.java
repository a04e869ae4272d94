package io.mergeq.cli.client;

import picocli.CommandLine.Command;

/** {@code mergeq ci}. */
@Command(
        name = "ci",
        description = "List and release the runs on the team's CI, and upload their test reports.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ListCiRunsCommand.class, ReleaseCiRunsCommand.class, UploadReportsCommand.class})
public final class CiCommand {}
