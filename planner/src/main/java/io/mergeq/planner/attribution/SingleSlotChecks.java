package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.Failures;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a worker with one slot a check as its next build, once it has repeated a change's failure. That failure counts only after
 * the worker has passed a build. A worker with more slots passes one meanwhile, but this one's next build would be cancelled or
 * fail in half of the cases. See journal/where-the-time-goes.md.
 */
final class SingleSlotChecks implements Monitor {
    /** These checks take at most one slot in this many, and so none of a small budget. */
    private static final int SLOTS_PER_CHECK = 16;

    private final QueueView queue;
    private final CheckSizeLimit sizeLimit;
    private final WorkerMonitor workers;

    /** The failures since the last round. After that round, their slots run other builds. */
    private final List<BuildFailure> newFailures = new ArrayList<>();

    SingleSlotChecks(QueueView queue, CheckSizeLimit sizeLimit, WorkerMonitor workers) {
        this.queue = queue;
        this.sizeLimit = sizeLimit;
        this.workers = workers;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (failure != null && isCandidate(failure)) {
            newFailures.add(failure);
        }
    }

    @Override
    public void proposeCommands(Round round) {
        for (BuildFailure failure : newFailures) {
            if (needsCheck(failure) && countRunningChecks() < getLimit()) {
                SessionId session = round.reserveSlot(failure.getJob(), List.of(failure.getWorkerName()::equals));
                if (session != null) {
                    round.commands.add(new AttributionCommand.FundCheck(
                            Purpose.BASELINE,
                            failure.getTargets(),
                            failure.build().getSpec().head(),
                            session,
                            failure.getJob()));
                }
            }
        }
        newFailures.clear();
    }

    /** Returns whether {@code check} runs on a worker with one slot on which its pending trigger has failed. */
    boolean isAwaited(AttributionCheck check) {
        PendingChange change = queue.findPendingChange(check.trigger());
        return change != null
                && getLimit() > 0
                && check.purpose() == Purpose.BASELINE
                && Failures.listFailures(change).stream()
                        .anyMatch(
                                failure -> failure.getWorkerName().equals(check.workerName()) && isCandidate(failure));
    }

    private boolean isCandidate(BuildFailure failure) {
        WorkerSession session =
                queue.getLedger().findSession(failure.build().getSpec().session());
        return getLimit() > 0
                && session != null
                && session.slotCount() == 1
                && !session.id().isJobSession()
                && !failure.build().isCheck()
                && BuildFailure.hasFailedCommand(failure.build());
    }

    private boolean needsCheck(BuildFailure failure) {
        PendingChange change = queue.findPendingChange(failure.build().getSpec().head());
        if (change == null
                || VerdictRules.findEligiblePass(change) != null
                || workers.hasFailedCheck(failure.getWorkerKey())
                || failure.getTargets().size() > sizeLimit.getTargetCount()
                || queue.getAttribution().hasMainlineFaultOn(failure.getTargets())) {
            return false;
        }
        List<BuildFailure> failures = Failures.listFailures(change);
        return failures.size() > 1
                && failures.stream()
                        .noneMatch(first -> failures.stream().anyMatch(second -> isTrustedRepetition(first, second)))
                && queue.getAttribution().getRunningChecks().stream()
                        .noneMatch(check -> check.trigger().equals(change.getId()) && isAwaited(check));
    }

    /** Returns whether {@code second} is of another worker, which has passed a build that was funded after {@code first}. */
    private boolean isTrustedRepetition(BuildFailure first, BuildFailure second) {
        return !second.getWorkerName().equals(first.getWorkerName())
                && queue.getAttribution().hasPassedSince(second.getWorkerKey(), first.getId());
    }

    private long countRunningChecks() {
        return queue.getAttribution().getRunningChecks().stream()
                .filter(this::isAwaited)
                .count();
    }

    private int getLimit() {
        return queue.getLedger().getBudget() / SLOTS_PER_CHECK;
    }
}
