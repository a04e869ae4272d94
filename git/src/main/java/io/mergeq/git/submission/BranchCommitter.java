package io.mergeq.git.submission;

import com.google.common.collect.Iterables;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.targets.GraphEdit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/**
 * Adds analyzed branches to the queue, with optimistic concurrency control. The state machine refuses a branch after a
 * direct push, or after a concurrent submission that shares its name or a commit or extends the build graph. Usually only
 * the in-memory computation of targets is then repeated. Thread-safe.
 */
final class BranchCommitter {
    private static final int MAX_COMMANDS_PER_ANALYSIS = 200;

    private final SubmissionQueue queue;
    private final PendingBranches pending;
    private final int maxTargetCount;

    /** Keeps the retries of this coordinator from invalidating one another. */
    private final ReentrantLock retryLock = new ReentrantLock(true);

    BranchCommitter(SubmissionQueue queue, PendingBranches pending, int maxTargetCount) {
        this.queue = queue;
        this.pending = pending;
        this.maxTargetCount = maxTargetCount;
    }

    /** Returns empty if the branch must be analyzed again. */
    Optional<SubmissionResult> commitChange(
            AnalyzedBranch analyzed,
            LandedChanges landed,
            long expiresAtMs,
            long admissionDelayMs,
            Function<Submission, Optional<String>> admissionCheck) {
        boolean isChecked = false;
        try {
            for (int count = 0; count < MAX_COMMANDS_PER_ANALYSIS; count++) {
                Optional<BranchSubmission> branch = pending.readQueue(
                        view -> createSubmission(view, analyzed, landed, expiresAtMs, admissionDelayMs));
                if (branch.isEmpty()) {
                    break;
                }
                // A change that fails at its submission is never built. A retry changes only the targets.
                if (!isChecked && branch.get().failure() == null) {
                    Optional<String> refusal = admissionCheck.apply(branch.get().submission());
                    if (refusal.isPresent()) {
                        return refusal.map(RequestAnswers::rejectContent);
                    }
                    isChecked = true;
                }
                Optional<Rejection> rejection = queue.executeCommand(new Command.SubmitBranch(branch.get()));
                if (rejection.isEmpty()) {
                    return Optional.of(
                            new SubmissionResult.Accepted(analyzed.request().id()));
                }
                if (rejection.get().reason() != Rejection.Reason.STALE_ANALYSIS) {
                    return Optional.of(new SubmissionResult.Rejected(rejection.get()));
                }
                if (!retryLock.isHeldByCurrentThread()) {
                    retryLock.lock();
                }
            }
            return Optional.empty();
        } finally {
            if (retryLock.isHeldByCurrentThread()) {
                retryLock.unlock();
            }
        }
    }

    /** Returns empty after a direct push, or if the branch now relates differently to the accepted changes. */
    private Optional<BranchSubmission> createSubmission(
            PendingBranches.View view,
            AnalyzedBranch analyzed,
            LandedChanges landed,
            long expiresAtMs,
            long admissionDelayMs) {
        SubmissionLog.Read state = view.getState();
        String mainline = Objects.requireNonNull(state.mainlineCommit());
        FetchedBranch branch = analyzed.branch();
        ChangeId baseId = analyzed.request().findBaseChangeId();
        if (state.timeMs() >= expiresAtMs
                || !landed.advanceMainline(mainline)
                || !analyzed.stack()
                        .isEquivalent(BranchStack.computeStack(
                                branch, baseId, view.findRelatedChanges(branch, baseId), landed))) {
            return Optional.empty();
        }
        ChangeId previousId = analyzed.stack().findPreviousId();
        var undecidedChanges = Iterables.concat(
                view.getImpacts().entrySet(),
                AcceptedBranch.indexImpacts(landed.getLaterChanges()).entrySet());
        var earlierChanges =
                Iterables.filter(undecidedChanges, entry -> !entry.getKey().equals(previousId));
        AcceptedBranch change = analyzed.createChange(earlierChanges, maxTargetCount);
        GraphEdit edit = change.analysis().graphEdit();
        boolean conflictsWithAll = edit.unknown() || !edit.newInputs().isEmpty();
        BranchRequest request = analyzed.request();
        return Optional.of(new BranchSubmission(
                new Submission(
                        change.spec().withAdmissionDelay(admissionDelayMs),
                        change.toPayload(),
                        request.submitter(),
                        request.computeDigest()),
                state.nextSequence(),
                mainline,
                expiresAtMs,
                previousId,
                request.administrator(),
                analyzed.findFailure(earlierChanges),
                conflictsWithAll
                        ? List.of()
                        : branch.listKeys().stream().map(String::hashCode).toList(),
                analyzed.stack().containers(),
                analyzed.stack().containedChanges(),
                analyzed.separableChanges()));
    }
}
