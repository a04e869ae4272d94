package io.mergeq.coordinator.queues;

import io.mergeq.config.ConfigException;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.QueueSetting;
import io.mergeq.core.model.QueueSettings;
import java.util.List;
import java.util.Optional;

/**
 * Maintains and enforces {@link QueueSettings#usesCodeHost}. A coordinator that lacks a further repository's file would otherwise treat the
 * repository as disconnected: it would cancel pull requests, accept branches without a review, and use another fence.
 */
final class CodeHostRequirement {
    private static final String ACTOR = "mergeq connect";
    private static final long RETRY_DELAY_MS = 1_000;

    private CodeHostRequirement() {}

    /** Returns {@code settings} with the requirement if {@code config} connects a further repository. The cluster's own is disconnected in place. */
    static QueueSettings applyTo(QueueSettings settings, RepositoryConfig config) {
        return !settings.repository().isEmpty() && config.codeHost().isPresent() ? settings.withCodeHost() : settings;
    }

    /** Throws a {@link ConfigException} if {@code settings} require a code host that {@code config} lacks. */
    static void requireConfig(NodeContext node, QueueSettings settings, RepositoryConfig config) {
        if (settings.usesCodeHost() && config.codeHost().isEmpty()) {
            throw new ConfigException(settings.repository() + " is connected to a code host, but "
                    + node.config().nodeId() + " has no valid file with that connection in "
                    + RepositoryCatalog.DIRECTORY_NAME
                    + "/; copy the file from another coordinator, or run 'mergeq connect --repository' again");
        }
    }

    /** Records the requirement of a queue that was added before its repository was connected, as soon as this coordinator leads. */
    static void startRecording(QueueService cluster, QueueSummary queue, RepositoryConfig config, TaskGroup tasks) {
        if (!applyTo(queue.settings(), config).equals(queue.settings())) {
            tasks.createTask(TaskGroup.Scope.LEADER, () -> runRecordingStep(cluster, queue))
                    .requestStep(0);
        }
    }

    private static long runRecordingStep(QueueService cluster, QueueSummary queue) {
        // The control version makes the command stale if an operator changes or removes the queue meanwhile.
        Optional<Command> command = cluster.readState(view -> Optional.ofNullable(
                                view.getCluster().findQueue(queue.name()))
                        .filter(current -> queue.hasSameServices(current.getSettings(), current.getFirstSequence()))
                        .<Command>map(current -> new Command.ApplyControl(
                                new Control.SetQueue(
                                        queue.name(),
                                        current.getSettings().withCodeHost(),
                                        ACTOR,
                                        /* onlyIfAbsent= */ false,
                                        List.of(QueueSetting.values())),
                                view.getControlVersion())))
                .join();
        if (command.isEmpty()) {
            return TaskGroup.NO_DELAY_SET;
        }
        cluster.executeCommand(command.get()).join();
        return RETRY_DELAY_MS;
    }
}
