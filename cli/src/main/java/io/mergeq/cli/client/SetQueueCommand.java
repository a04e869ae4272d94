package io.mergeq.cli.client;

import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueOptions;
import io.mergeq.api.UpdateQueueRequest;
import io.mergeq.api.client.QueueSettingsClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq queue set}. */
@Command(
        name = "set",
        description = "Change settings of a queue, and of the queues of its pattern. Without options, show them.",
        sortOptions = false,
        abbreviateSynopsis = true)
final class SetQueueCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The queue.")
    private String name = "";

    @Mixin
    private QueueSettingsOptions settings = new QueueSettingsOptions();

    @Option(
            names = "--reset",
            split = ",",
            paramLabel = "SETTING",
            description = "Return settings to their defaults, such as max-slots.")
    private List<String> resetOptions = new ArrayList<>();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        QueueOptions options = settings.toOptions();
        QueueSettingsClient client = clientOptions.createClient().getQueues();
        QueueDetail queue = options.equals(QueueOptions.NONE) && resetOptions.isEmpty()
                ? client.listQueues(name, null).queues().stream()
                        .filter(each -> each.name().equals(name))
                        .findAny()
                        .orElseThrow(() ->
                                new CommandException(ExitStatus.USAGE_ERROR, "NAME must name one queue, got " + name))
                : client.updateQueue(
                        name,
                        new UpdateQueueRequest(
                                options,
                                resetOptions.stream()
                                        .map(SetQueueCommand::toFieldName)
                                        .toList()));
        new QueueListPrinter(output, Clock.systemUTC()).printSettings(queue);
        return ExitStatus.SUCCESS;
    }

    private static String toFieldName(String option) {
        List<String> fields = QueueOptions.listFieldNames();
        List<String> options = fields.stream()
                .map(field -> field.replaceFirst("_ms$", "").replace('_', '-'))
                .toList();
        if (!options.contains(option)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "--reset must be one of " + options + ", but was '" + option + "'");
        }
        return fields.get(options.indexOf(option));
    }
}
