package io.mergeq.cli.client;

import io.mergeq.api.PassReuseMode;
import io.mergeq.api.QueueOptions;
import io.mergeq.cli.Converters;
import io.mergeq.config.LandingConfig;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code queue add} and {@code queue set} share. */
final class QueueSettingsOptions {
    @Option(
            names = "--weight",
            paramLabel = "N",
            description = "The queue's share of scarce slots, relative to the others. Default: 1.")
    private @Nullable Integer weight;

    @Option(
            names = "--max-slots",
            paramLabel = "N",
            description = "The most slots that its builds may hold. Default: no limit.")
    private @Nullable Integer maxSlots;

    @Option(
            names = "--max-group-size",
            paramLabel = "N",
            description = "The most changes that one build may land; 1 turns groups off.")
    private @Nullable Integer maxGroupSize;

    @Option(
            names = "--merge-method",
            paramLabel = "METHOD",
            description = "One of ${COMPLETION-CANDIDATES}. Default: the repository's.")
    private LandingConfig.@Nullable MergeMethod mergeMethod;

    @Option(
            names = "--build-command",
            paramLabel = "COMMAND",
            converter = Converters.ShellCommand.class,
            description = "The shell command that tests a change. Default: the workers'.")
    private @Nullable String buildCommand;

    @Option(
            names = "--build-timeout",
            paramLabel = "DURATION",
            converter = Converters.PositiveDuration.class,
            description = "The longest time of a build, such as 90m. Default: the workers'.")
    private @Nullable Duration buildTimeout;

    @Option(
            names = "--target-command",
            paramLabel = "COMMAND",
            description =
                    "The shell command that prints the target graph, or '' for the targets file. Default: the repository's.")
    private @Nullable String targetCommand;

    @Option(
            names = "--low-priority-authors",
            split = ",",
            paramLabel = "PATTERN",
            description = "The authors or submitters whose changes get the priority low, such as '*bot*'.")
    private @Nullable List<String> lowPriorityAuthors;

    @Option(
            names = "--max-pending-per-author",
            paramLabel = "N",
            description = "Refuse a change whose author has N pending ones. Default: no limit.")
    private @Nullable Integer maxPendingPerAuthor;

    @Option(
            names = "--pass-reuse",
            paramLabel = "MODE",
            description = "Which earlier passes let a build skip targets: off, strict or trusted. Default: strict.")
    private @Nullable PassReuseMode passReuse;

    QueueOptions toOptions() {
        return new QueueOptions(
                weight,
                maxSlots,
                maxGroupSize,
                mergeMethod,
                targetCommand,
                buildCommand,
                buildTimeout == null ? null : buildTimeout.toMillis(),
                lowPriorityAuthors == null
                        ? null
                        : lowPriorityAuthors.stream().map(String::strip).toList(),
                maxPendingPerAuthor,
                passReuse);
    }
}
