package io.mergeq.cli.client;

import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangeState;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueSelectionOptions;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq status}. */
@Command(name = "status", description = "Show one change, or the queue.")
public final class StatusCommand implements Callable<Integer> {
    private static final int OLDEST_CHANGE_COUNT = 10;

    @Parameters(arity = "0..1", paramLabel = "ID", description = "The change to show. Without it, show the queue.")
    private @Nullable String id;

    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        QueueClient client = clientOptions.createClient().forQueue(queues.getName());
        ChangePrinter printer = new ChangePrinter(output, Clock.systemUTC());
        if (id != null) {
            if (output.isJson()) {
                output.printResponse(client.getChange(id), writer -> {});
            } else {
                ChangeExplanation explanation = client.explainChange(id, Duration.ZERO);
                printer.createChangeTable(explanation).printRows(output.getWriter());
                printer.printBuilds(explanation, output.getWriter());
            }
            return ExitStatus.SUCCESS;
        }
        QueueSummary queue = client.getQueueSummary();
        new QueuePrinter(output, Clock.systemUTC()).printQueue(queue);
        if (!output.isJson() && queue.pendingCount() > 0) {
            output.getWriter().println();
            printer.printChanges(
                    client.listChanges(new ChangeFilter(ChangeState.PENDING, null, null), null, OLDEST_CHANGE_COUNT));
        }
        return ExitStatus.SUCCESS;
    }
}
