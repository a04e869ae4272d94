package io.mergeq.cli.client;

import picocli.CommandLine.Command;

/** {@code mergeq queue}. */
@Command(
        name = "queue",
        description = "Add, list, change and remove queues.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {AddQueueCommand.class, ListQueuesCommand.class, SetQueueCommand.class, RemoveQueueCommand.class})
public final class QueueCommand {}
