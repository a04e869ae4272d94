package io.mergeq.cli.client;

import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueList;
import io.mergeq.api.QueueNames;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq queue list}. */
@Command(name = "list", description = "List the queues that you may read.")
final class ListQueuesCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "NAME", description = "Only this queue, and those of its pattern.")
    private String name = QueueNames.ALL;

    @Option(names = "--active", description = "Only queues with pending changes or a condition, such as a pause.")
    private boolean listsActiveOnly;

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        List<QueueDetail> queues = clientOptions.createClient().getQueues().listQueues(name, null).queues().stream()
                .filter(queue -> !listsActiveOnly || queue.hasActivity())
                .toList();
        new QueueListPrinter(output, Clock.systemUTC()).printQueues(new QueueList(queues));
        return ExitStatus.SUCCESS;
    }
}
