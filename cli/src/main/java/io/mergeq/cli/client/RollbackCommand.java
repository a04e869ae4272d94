package io.mergeq.cli.client;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.MainlineStatus.RollbackAction;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.QueueOption;
import io.mergeq.git.landing.RemoteRefs;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq rollback}. */
@Command(name = "rollback", description = "Resume landing after the git remote has moved back.")
public final class RollbackCommand extends AbstractControlCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_POLL_COUNT = 240;

    @ArgGroup(multiplicity = "1")
    private Decision decision = new Decision();

    @Mixin
    private QueueOption queueOption = new QueueOption();

    private static final class Decision {
        @Option(names = "--push", required = true, description = "Push the lost commits again, as a fast-forward.")
        private boolean pushes;

        @Option(names = "--accept-loss", required = true, description = "Continue without them, as after a force-push.")
        private boolean acceptsLoss;
    }

    /** Waits for at most a minute, until the rollback has ended or the remote reports a new error. */
    @Override
    QueueSummary applyControl(QueueClient clusterClient) throws InterruptedException {
        QueueClient client = clusterClient.forQueue(queueOption.getName());
        QueueSummary queue = client.getQueueSummary();
        Optional<String> earlierError = findRemoteError(queue);
        MainlineStatus.Rollback rollback = findRollback(queue)
                .orElseThrow(
                        () -> new ApiException(ErrorCode.INVALID_REQUEST, "the remote has no unresolved rollback"));
        if (decision.pushes && hasNoBranch(rollback)) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "the queue's branch does not exist; push it again, also at an older commit, and then repeat this command");
        }
        queue = client.getControls()
                .resolveRollback(
                        rollback.remoteCommit(),
                        Objects.requireNonNull(queue.mainline()).commit(),
                        decision.acceptsLoss && !decision.pushes ? RollbackAction.ACCEPT_LOSS : RollbackAction.PUSH);
        for (int count = 0;
                count < MAX_POLL_COUNT && !hasNoBranch(rollback) && (!isComplete(queue) || hasRollbackProblem(queue));
                count++) {
            Optional<String> error = findRemoteError(queue);
            if (error.isPresent() && !error.equals(earlierError)) {
                break;
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
            queue = client.getQueueSummary();
        }
        return queue;
    }

    @Override
    boolean isComplete(QueueSummary queue) {
        // Without a branch there is nothing to follow, and the decision allows the removal of the queue.
        return findRollback(queue).filter(rollback -> !hasNoBranch(rollback)).isEmpty();
    }

    private static boolean hasNoBranch(MainlineStatus.Rollback rollback) {
        return rollback.remoteCommit().equals(RemoteRefs.NO_COMMIT);
    }

    private static Optional<MainlineStatus.Rollback> findRollback(QueueSummary queue) {
        return Optional.ofNullable(queue.mainline()).map(MainlineStatus::rollback);
    }

    /** The problem outlasts the rollback by up to two seconds. */
    private static boolean hasRollbackProblem(QueueSummary queue) {
        return queue.problems().stream().anyMatch(problem -> problem.kind() == HealthProblem.Kind.REMOTE_ROLLED_BACK);
    }

    private static Optional<String> findRemoteError(QueueSummary queue) {
        return Optional.ofNullable(queue.mainline()).map(MainlineStatus::remoteError);
    }
}
