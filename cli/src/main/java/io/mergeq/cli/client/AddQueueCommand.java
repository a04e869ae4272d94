package io.mergeq.cli.client;

import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.client.QueueSettingsClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.core.model.QueueSettings;
import java.time.Clock;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq queue add}. */
@Command(
        name = "add",
        description = "Add a queue for a branch, or one for each branch that matches a pattern.",
        sortOptions = false,
        abbreviateSynopsis = true)
final class AddQueueCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The queue's name.")
    private String name = "";

    @Option(
            names = "--repository",
            paramLabel = "URL",
            converter = Converters.RepositoryUrl.class,
            description = "A git URL without credentials, or a path. Default: the cluster's own repository.")
    private @Nullable String repository;

    @Option(
            names = "--branch",
            paramLabel = "BRANCH",
            description = "The branch, or a pattern such as 'release/*'. Default: the repository's default branch.")
    private @Nullable String branch;

    @Option(
            names = "--code-host",
            description = "Refuse unless the repository is connected, so that only pull requests can land.")
    private boolean requiresCodeHost;

    @Mixin
    private QueueSettingsOptions settings = new QueueSettingsOptions();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        QueueSettingsClient client = clientOptions.createClient().getQueues();
        QueueDetail queue = client.addQueue(
                new AddQueueRequest(name, repository, branch, settings.toOptions(), requiresCodeHost ? true : null));
        new QueueListPrinter(output, Clock.systemUTC()).printSettings(queue);
        if (queue.conditions().contains(QueueDetail.Condition.PAUSED)) {
            output.getErrorWriter()
                    .println("warning: landing is paused in queue " + queue.name() + "; see 'mergeq status --queue "
                            + queue.name() + "'");
        }
        if (queue.hasPattern()) {
            warnOfExcludedBranches(queue, client.listQueues().queues());
        }
        return ExitStatus.SUCCESS;
    }

    /** Names the branches among {@code queues} that match {@code pattern}, but were added on their own. */
    private void warnOfExcludedBranches(QueueDetail pattern, List<QueueDetail> queues) {
        QueueSettings matcher = QueueSettings.INITIAL.withMainline("", Objects.requireNonNull(pattern.branch()));
        for (QueueDetail other : queues) {
            if (other.parent() == null
                    && !other.hasPattern()
                    && other.branch() != null
                    && Objects.equals(other.repository(), pattern.repository())
                    && matcher.matchBranch(other.branch()) != null) {
                output.getErrorWriter()
                        .println("warning: the branch " + other.branch() + " keeps its queue " + other.name()
                                + ", to which the settings and pauses of " + pattern.name() + " do not apply");
            }
        }
    }
}
