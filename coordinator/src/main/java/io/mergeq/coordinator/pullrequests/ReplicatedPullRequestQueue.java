package io.mergeq.coordinator.pullrequests;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.mergeq.api.ApiException;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.codehost.reconciler.PullRequestQueue;
import io.mergeq.codehost.reconciler.PullRequestQueue.Phase;
import io.mergeq.codehost.reconciler.PullRequestQueue.Progress;
import io.mergeq.codehost.reconciler.PullRequestQueue.UrgencyControl;
import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.codehost.reconciler.QueueEntry;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.coordinator.storage.Page;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.InvalidBranchException;
import io.mergeq.git.submission.SubmissionResult;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link QueueService} and branch submission to the reconciler's interface. */
record ReplicatedPullRequestQueue(
        QueueService service,
        BranchService branches,
        PendingChangeLimit pendingLimit,
        ChangeExplainer explainer,
        BuildLogReader logs,
        PullRequestRepository repository)
        implements PullRequestQueue {
    private static final int CONTROL_PAGE_SIZE = 32;

    @Override
    public PullRequestRepository getRepository() {
        return repository;
    }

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
    public Map<ChangeId, Progress> readProgress(Set<ChangeId> ids) {
        // The read copy alone is not linearizable, and a deposed leader must not overwrite the status of a verdict.
        service.readState(QueueView::getTimeMs).join();
        return Maps.transformValues(explainer.classifyWaits(ids), status -> {
            Phase phase = status.isPredictable() ? Phase.ADVANCING : Phase.BLOCKED;
            return new Progress(
                    status.reason() == ChangeExplanation.WaitReason.LANDING ? Phase.LANDING : phase,
                    status.formatHeadline());
        });
    }

    @Override
    public Optional<Instant> estimateLandTime(ChangeId id) {
        return Optional.ofNullable(explainer.explainChanges(Set.of(id)).get(id))
                .map(ChangeExplanation::estimate)
                .map(estimate -> Instant.ofEpochMilli(estimate.landAtMs()));
    }

    @Override
    public String readBuildLog(BuildId build) {
        try {
            return logs.findLog(build, 0)
                    .map(log -> log.content().toStringUtf8())
                    .orElse("");
        } catch (IOException e) {
            return "";
        }
    }

    @Override
    public List<UrgencyControl> listUrgencyControls(ChangeId id) {
        long acceptedAtMs = service.readState(queue ->
                        Optional.ofNullable(queue.findUndecidedChange(id)).map(PendingChange::getAcceptedAtMs))
                .join()
                .orElseGet(() -> Objects.requireNonNull(service.getHistory().findChange(id))
                        .outcome()
                        .acceptedAtMs());
        List<UrgencyControl> controls = new ArrayList<>();
        Long cursor = null;
        do {
            Page<LoggedEvent> page = service.getHistory().listControlEvents(cursor, CONTROL_PAGE_SIZE);
            for (LoggedEvent logged : page.items()) {
                if (logged.timeMs() < acceptedAtMs) {
                    return controls;
                }
                if (logged.event() instanceof QueueEvent.ControlApplied applied
                        && applied.control() instanceof Control.SetChangeUrgent control
                        && control.change().equals(id)) {
                    controls.add(new UrgencyControl(control.urgent(), control.actor()));
                }
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        return controls;
    }

    @Override
    public void applyUrgencyControl(ChangeId id, UrgencyControl control) {
        service.executeCommand(new Control.SetChangeUrgent(id, control.urgent(), control.actor()))
                .join();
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
                        submission.spec().parent(),
                        origin,
                        verdict));
    }
}
