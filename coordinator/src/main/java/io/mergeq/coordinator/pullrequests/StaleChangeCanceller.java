package io.mergeq.coordinator.pullrequests;

import com.google.common.collect.Lists;
import io.mergeq.codehost.reconciler.PreLandingReview;
import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.backup.RestoredQueue;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.Submission;
import io.mergeq.git.submission.AcceptedBranch;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Cancels the changes that a connection or disconnection has left unable to land, as soon as this coordinator leads. */
public final class StaleChangeCanceller {
    private static final Logger LOGGER = LoggerFactory.getLogger(StaleChangeCanceller.class);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final QueueService service;
    private final PullRequestRepository repository;
    private final boolean connected;

    StaleChangeCanceller(QueueService service, PullRequestRepository repository, boolean connected) {
        this.service = service;
        this.repository = repository;
        this.connected = connected;
    }

    /** {@code connected} says whether the queue lands only pull requests, or only branches. */
    public static void start(
            QueueService service, PullRequestRepository repository, boolean connected, TaskGroup tasks) {
        tasks.createTask(TaskGroup.Scope.LEADER, new StaleChangeCanceller(service, repository, connected)::runAttempt)
                .requestStep(0);
    }

    private long runAttempt() {
        try {
            if (service.getNodeStatus().isLeader() && tryCancelChanges()) {
                return TaskGroup.NO_DELAY_SET;
            }
        } catch (RuntimeException e) {
            LOGGER.debug("Cancelling stale changes failed and will be repeated", e);
        }
        return RETRY_DELAY.toMillis();
    }

    boolean tryCancelChanges() {
        // Until an operator resumes a restored queue, its new directory may still lack the connection.
        if (service.readState(RestoredQueue::hasRestorePause).join()) {
            return false;
        }
        List<Submission> changes =
                service.readSubmissions(view -> view.readSubmissionLog(null)).join().requireSubmissions().stream()
                        .filter(change -> connected
                                ? AcceptedBranch.fromSubmission(change)
                                                .analysis()
                                                .pullRequest()
                                        == null
                                : DisconnectedCheck.isFromCodeHost(change))
                        .toList();
        if (!changes.isEmpty() && !repository.isMainlineInspected(/* current= */ true)) {
            return false;
        }
        String actor = connected ? PreLandingReview.BRANCH_CANCELLATION_ACTOR : DisconnectedCheck.ACTOR;
        // A stack's child comes first, so that it is cancelled and does not fail with its parent.
        Lists.reverse(changes)
                .forEach(change -> service.executeCommand(
                                new Command.CancelChange(change.spec().id(), actor, /* administrator= */ true))
                        .join());
        return true;
    }
}
