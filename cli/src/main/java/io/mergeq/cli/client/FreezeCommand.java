package io.mergeq.cli.client;

import io.mergeq.api.ControlEndpoint.FreezeWindowRequest;
import io.mergeq.api.FreezeWindowDetail;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.TimeText;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueOption;
import io.mergeq.cli.Table;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq freeze}. */
@Command(
        name = "freeze",
        description = "Set, list, lift and remove recurring freeze windows.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            FreezeCommand.SetWindow.class,
            FreezeCommand.ListWindows.class,
            FreezeCommand.LiftFreeze.class,
            FreezeCommand.RemoveWindow.class
        })
public final class FreezeCommand {
    /** A command that prints the windows of the queue after its request. */
    abstract static class WindowCommand implements Callable<Integer> {
        @Mixin
        private QueueOption queueOption = new QueueOption();

        @Mixin
        private ClientOptions clientOptions = new ClientOptions();

        @Mixin
        private OutputOptions output = new OutputOptions();

        abstract QueueSummary sendRequest(QueueClient client);

        @Override
        public Integer call() {
            QueueSummary queue = sendRequest(clientOptions.createClient().forQueue(queueOption.getName()));
            output.printResponse(queue, writer -> printWindows(queue, writer));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "set", description = "Add or replace a window in which nothing lands. Builds continue.")
    static final class SetWindow extends WindowCommand {
        @Parameters(paramLabel = "NAME", description = "The window's name.")
        private String name = "";

        @Option(
                names = "--from",
                required = true,
                paramLabel = "TIME",
                description = "The start, such as 22:00 (daily), 'Fri 16:00' or 'Mon-Fri 09:00'.")
        private String from = "";

        @Option(
                names = "--to",
                required = true,
                paramLabel = "TIME",
                description = "The end, such as 06:00 (the next one) or 'Mon 08:00'.")
        private String to = "";

        @Option(
                names = "--zone",
                required = true,
                paramLabel = "ZONE",
                description = "The time zone, such as Europe/Berlin or UTC.")
        private String zone = "";

        @Option(
                names = "--reason",
                paramLabel = "TEXT",
                description = "Why, as 'mergeq status' shows it to every user.")
        private @Nullable String reason;

        @Option(names = "--allow-urgent", description = "Let urgent changes and their stack ancestors land.")
        private boolean allowUrgent;

        @Override
        QueueSummary sendRequest(QueueClient client) {
            return client.getControls()
                    .setFreezeWindow(new FreezeWindowRequest(name, from, to, zone, reason, allowUrgent));
        }
    }

    @Command(name = "list", description = "List the windows, and when each next starts and ends.")
    static final class ListWindows extends WindowCommand {
        @Override
        QueueSummary sendRequest(QueueClient client) {
            return client.getQueueSummary();
        }
    }

    @Command(name = "lift", description = "Let changes land during the current freeze. The windows recur as before.")
    static final class LiftFreeze extends WindowCommand {
        @Option(names = "--only-urgent", description = "Let only urgent changes and their stack ancestors land.")
        private boolean onlyUrgent;

        @Override
        QueueSummary sendRequest(QueueClient client) {
            return client.getControls().liftFreeze(onlyUrgent);
        }
    }

    @Command(name = "remove", description = "Remove a window, and end its current freeze.")
    static final class RemoveWindow extends WindowCommand {
        @Parameters(paramLabel = "NAME", description = "The window's name.")
        private String name = "";

        @Override
        QueueSummary sendRequest(QueueClient client) {
            return client.getControls().removeFreezeWindow(name);
        }
    }

    private static void printWindows(QueueSummary queue, PrintWriter writer) {
        if (queue.freezeWindows() == null) {
            writer.println("Queue " + queue.queue() + " has no freeze window.");
        } else {
            Table table = new Table("NAME", "FROM", "TO", "ZONE", "URGENT", "STATE", "REASON");
            queue.freezeWindows()
                    .forEach(window -> table.addRow(
                            window.name()
                                    + (window.inheritedFrom() == null ? "" : " (of " + window.inheritedFrom() + ")"),
                            window.from(),
                            window.to(),
                            window.zone(),
                            window.allowUrgent() ? "land" : "wait",
                            describeState(window),
                            window.reason()));
            table.printRows(writer);
        }
    }

    private static String describeState(FreezeWindowDetail window) {
        Long liftedUntilMs = window.liftedUntilMs();
        if (liftedUntilMs != null) {
            return (window.startMs() < liftedUntilMs ? "lifted for urgent changes until " : "lifted until ")
                    + TimeText.formatTime(liftedUntilMs, window.zone());
        }
        return window.inEffect()
                ? "in effect until " + TimeText.formatTime(window.endMs(), window.zone())
                : "starts " + TimeText.formatTime(window.startMs(), window.zone());
    }
}
