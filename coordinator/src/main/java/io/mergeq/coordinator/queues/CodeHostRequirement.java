package io.mergeq.coordinator.queues;

import io.mergeq.config.ConfigException;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.QueueSetting;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import java.util.List;
import java.util.Optional;

/**
 * Maintains and enforces {@link QueueSettings#usesCodeHost} and {@link QueueSettings#usesRepositoryFile}. A coordinator that lacks a further
 * repository's file would otherwise treat the repository as disconnected: it would cancel pull requests, accept branches without a review, and
 * use another fence. If the file has got another URL, it would land on the old one, without the file's settings.
 */
final class CodeHostRequirement {
    private static final String ACTOR = "mergeq connect";
    private static final String FILE_ACTOR = "mergeq";
    private static final long RETRY_DELAY_MS = 1_000;

    private CodeHostRequirement() {}

    /** Returns {@code settings} with the requirements of a further repository that {@code rulesVersion} can store. The cluster's own is disconnected in place. */
    static QueueSettings applyTo(QueueSettings settings, ManagedRepository repository, int rulesVersion) {
        return settings.repository().isEmpty()
                ? settings
                : settings.withRequirements(
                        repository.getConfig().codeHost().isPresent(),
                        repository.hasFile() && rulesVersion >= RulesVersion.V6);
    }

    /** Throws a {@link ConfigException} if {@code settings} require a code host or a file that {@code repository} lacks. */
    static void requireConfig(NodeContext node, QueueSettings settings, ManagedRepository repository) {
        if (settings.usesCodeHost() && repository.getConfig().codeHost().isEmpty()) {
            throw new ConfigException(settings.repository() + " is connected to a code host, but "
                    + node.config().nodeId() + " has no valid file with that connection in "
                    + RepositoryCatalog.DIRECTORY_NAME
                    + "/; copy the file from another coordinator, or run 'mergeq connect --repository' again");
        }
        if (settings.usesRepositoryFile() && !repository.hasFile()) {
            throw new ConfigException(
                    settings.repository() + " has had a file in " + RepositoryCatalog.DIRECTORY_NAME
                            + "/, but " + node.config().nodeId()
                            + " has no valid file with that url; restore the file. If the"
                            + " repository has moved, run 'mergeq queue remove --force' on the queue, which cancels its changes, and add it with the new URL");
        }
    }

    /** Returns whether the queue was added before its repository got its file or its connection, and that can be recorded now. */
    static boolean isRecordingDue(QueueSummary queue, ManagedRepository repository) {
        return !applyTo(queue.settings(), repository, queue.rulesVersion()).equals(queue.settings());
    }

    /** Records the requirements that the queue lacks, as soon as this coordinator leads and the rules version allows it. */
    static void startRecording(
            QueueService cluster, QueueSummary queue, ManagedRepository repository, TaskGroup tasks) {
        if (!applyTo(queue.settings(), repository, RulesVersion.LATEST).equals(queue.settings())) {
            tasks.createTask(TaskGroup.Scope.LEADER, () -> runRecordingStep(cluster, queue, repository))
                    .requestStep(0);
        }
    }

    /** The new settings restart the queue's services, which ends this task. */
    private static long runRecordingStep(QueueService cluster, QueueSummary queue, ManagedRepository repository) {
        // The control version makes the command stale if an operator changes or removes the queue meanwhile.
        cluster.readState(view -> Optional.ofNullable(view.getCluster().findQueue(queue.name()))
                        .filter(current -> queue.hasSameServices(current.getSettings(), current.getFirstSequence())
                                && isRecordingDue(QueueSummary.fromView(current), repository))
                        .<Command>map(current -> new Command.ApplyControl(
                                new Control.SetQueue(
                                        queue.name(),
                                        applyTo(current.getSettings(), repository, view.getRulesVersion()),
                                        repository.getConfig().codeHost().isPresent() ? ACTOR : FILE_ACTOR,
                                        /* onlyIfAbsent= */ false,
                                        List.of(QueueSetting.values())),
                                view.getControlVersion())))
                .join()
                .ifPresent(command -> cluster.executeCommand(command).join());
        return RETRY_DELAY_MS;
    }
}
