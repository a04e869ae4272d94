package io.mergeq.cli.client;

import io.mergeq.api.ApiJson;
import io.mergeq.api.ReceiverList;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.cli.TerminalText;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq notifications list}. */
@Command(name = "list", description = "List the receivers and their filters.")
final class ListReceiversCommand implements Callable<Integer> {
    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        ReceiverList list = clientOptions.createClient().getNotifications().listReceivers();
        output.printResponse(list, writer -> printReceivers(list, writer));
        return list.fileError() == null ? ExitStatus.SUCCESS : ExitStatus.NEGATIVE_RESULT;
    }

    private static void printReceivers(ReceiverList list, PrintWriter writer) {
        Table table = new Table("RECEIVER", "STATE", "SIGNED", "QUEUES", "EVENTS");
        for (ReceiverList.Receiver receiver : list.receivers()) {
            if (receiver.state() == ReceiverList.ReceiverState.MISSING) {
                table.addRow(receiver.name(), ApiJson.formatEnum(receiver.state()), null, null, null);
            } else {
                table.addRow(
                        receiver.name(),
                        ApiJson.formatEnum(receiver.state()),
                        receiver.signed() ? "yes" : "no",
                        receiver.queues().isEmpty() ? "all" : String.join(", ", receiver.queues()),
                        String.join(", ", receiver.events()));
            }
        }
        if (!list.receivers().isEmpty()) {
            table.printRows(writer);
        }
        if (list.fileError() != null) {
            writer.println(
                    TerminalText.sanitizeText("Invalid file on " + list.coordinator() + ": " + list.fileError()));
        } else if (list.receivers().isEmpty()) {
            writer.println("No receivers. Add them to notifications.yaml beside each coordinator's configuration.");
        }
    }
}
