package io.mergeq.cli.client;

import io.mergeq.api.ReceiverList;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq notifications discard}. */
@Command(
        name = "discard",
        description = {
            "Discard the notifications that a receiver has not accepted yet.",
            "Also run it after deleting a receiver from notifications.yaml on every coordinator."
        })
final class DiscardNotificationsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RECEIVER", description = "The receiver, as 'mergeq notifications list' shows it.")
    private String name = "";

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        ReceiverList list = clientOptions.createClient().getNotifications().discardNotifications(name);
        boolean remains =
                list.receivers().stream().anyMatch(receiver -> receiver.name().equals(name));
        output.printResponse(
                list,
                writer -> writer.println(
                        remains
                                ? "Discarded the undelivered notifications of " + name
                                : "Removed the receiver " + name));
        return ExitStatus.SUCCESS;
    }
}
