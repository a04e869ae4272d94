package io.mergeq.cli.client;

import picocli.CommandLine.Command;

/** {@code mergeq notifications}. */
@Command(
        name = "notifications",
        description = "List and test the receivers of notifications.yaml. For administrators.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ListReceiversCommand.class, TestReceiverCommand.class, DiscardNotificationsCommand.class})
public final class NotificationsCommand {}
