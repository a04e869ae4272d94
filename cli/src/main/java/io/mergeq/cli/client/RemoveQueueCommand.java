package io.mergeq.cli.client;

import io.mergeq.api.QueueList;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.TerminalText;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq queue remove}. */
@Command(name = "remove", description = "Remove a queue without pending changes, and the queues of its pattern.")
final class RemoveQueueCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The queue.")
    private String name = "";

    @Option(
            names = "--force",
            description =
                    "Cancel its changes and release its CI runs first, without its remote. Only for a repository that is gone for good.")
    private boolean isForced;

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        QueueList removed = clientOptions.createClient().getQueues().removeQueue(name, isForced);
        output.printResponse(
                removed,
                writer -> removed.queues()
                        .forEach(queue -> writer.println(TerminalText.sanitizeText("Removed queue " + queue.name()))));
        return ExitStatus.SUCCESS;
    }
}
