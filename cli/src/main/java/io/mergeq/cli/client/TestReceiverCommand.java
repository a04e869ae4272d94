package io.mergeq.cli.client;

import io.mergeq.api.ReceiverTestResult;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.TerminalText;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq notifications test}. */
@Command(name = "test", description = "Send a test notification, and show how the receiver answered.")
final class TestReceiverCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RECEIVER", description = "Its name in notifications.yaml.")
    private String name = "";

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        ReceiverTestResult result =
                clientOptions.createClient().getNotifications().testReceiver(name);
        String subject = "The test notification from " + result.coordinator() + " to " + result.receiver();
        output.printResponse(
                result,
                writer -> writer.println(TerminalText.sanitizeText(
                        subject + (result.error() == null ? " was delivered" : " failed: " + result.error()))));
        return result.error() == null ? ExitStatus.SUCCESS : ExitStatus.NEGATIVE_RESULT;
    }
}
