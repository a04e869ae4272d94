package io.mergeq.coordinator.pullrequests;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.mergeq.api.ApiException;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.codehost.reconciler.PullRequestQueue;
import io.mergeq.codehost.reconciler.QueueEntry;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Command;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.InvalidBranchException;
import io.mergeq.git.submission.SubmissionResult;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link QueueService} and branch submission to the reconciler's interface. */
record ReplicatedPullRequestQueue(
        QueueService service, BranchService branches, PendingChangeLimit pendingLimit, ChangeExplainer explainer)
        implements PullRequestQueue {
    @Override
    public boolean containsChange(ChangeId id) {
        return findSubmission(id).isPresent();
    }

    @Override
    public Optional<QueueEntry> findEntry(ChangeId id) {
        return findSubmission(id).flatMap(submission -> findFinalEntry(id).or(() -> createEntry(submission, null)));
    }

    @Override
    public List<QueueEntry> listPendingEntries() {
        return service.readSubmissions(view -> view.readSubmissionLog(null)).join().requireSubmissions().stream()
                .flatMap(submission -> createEntry(submission, null).stream())
                .toList();
    }

    @Override
    public List<QueueEntry> listRecentFinalEntries(int limit) {
        return service.getHistory().getRecentOutcomes(limit).stream()
                .flatMap(outcome -> findFinalEntry(outcome.spec().id()).stream())
                .toList();
    }

    @Override
    public Progress readProgress(ChangeId id) {
        ChangeExplanation explanation =
                Objects.requireNonNull(explainer.explainChanges(Set.of(id)).get(id));
        ChangeExplanation.Estimate estimate = explanation.estimate();
        return new Progress(explanation.summary(), estimate == null ? null : Instant.ofEpochMilli(estimate.landAtMs()));
    }

    @Override
    public Optional<String> submitEntry(
            ChangeId id, String commit, PullRequestOrigin origin, String submitter, String message) {
        try {
            pendingLimit.admitBranch(id);
            BranchRequest request = new BranchRequest(id, origin.getHeadRef(), submitter, /* administrator= */ true)
                    .withPullRequest(origin, commit);
            // An older coordinator would compute another commit from the message when it completes a landing.
            if (service.readSubmissions(view -> view.readSubmissionLog(null).rulesVersion())
                            .join()
                    >= RulesVersion.V3) {
                request = request.withCommitMessage(message);
            }
            return Futures.getUnchecked(branches.submitBranch(request)) instanceof SubmissionResult.Rejected rejected
                    ? Optional.of(rejected.rejection().message())
                    : Optional.empty();
        } catch (ApiException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        } catch (UncheckedExecutionException e) {
            if (e.getCause() instanceof InvalidBranchException invalid) {
                return Optional.of(String.valueOf(invalid.getMessage()));
            }
            throw e;
        }
    }

    @Override
    public boolean cancelChange(ChangeId id, String actor) {
        return service.executeCommand(new Command.CancelChange(id, actor, /* administrator= */ true))
                .join()
                .isEmpty();
    }

    private Optional<Submission> findSubmission(ChangeId id) {
        return service.readSubmissions(view -> Optional.ofNullable(view.findSubmission(id)))
                .join();
    }

    private Optional<QueueEntry> findFinalEntry(ChangeId id) {
        return Optional.ofNullable(service.getHistory().findChange(id))
                .flatMap(change ->
                        createEntry(change.toSubmission(), change.outcome().verdict()));
    }

    private static Optional<QueueEntry> createEntry(Submission submission, @Nullable Verdict verdict) {
        AcceptedBranch branch = AcceptedBranch.fromSubmission(submission);
        return Optional.ofNullable(branch.analysis().pullRequest())
                .map(origin -> new QueueEntry(
                        branch.getId(),
                        branch.change().commit(),
                        branch.analysis().ownCommits(),
                        origin,
                        verdict));
    }
}
