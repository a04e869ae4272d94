package io.mergeq.coordinator.pullrequests;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.mergeq.api.ApiException;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.reconciler.PullRequestQueue;
import io.mergeq.codehost.reconciler.PullRequestQueue.Phase;
import io.mergeq.codehost.reconciler.PullRequestQueue.Progress;
import io.mergeq.codehost.reconciler.PullRequestQueue.UrgencyControl;
import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.codehost.reconciler.QueueEntry;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.reporting.VerdictSteps;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.coordinator.storage.Page;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.coordinator.submission.ChangeConfirmer;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.PullRequestOrigin;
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
import java.util.function.Function;
import java.util.function.Predicate;

/** Adapts a {@link QueueService} and branch submission to the reconciler's interface. */
record ReplicatedPullRequestQueue(
        QueueService service,
        BranchService branches,
        PendingChangeLimit pendingLimit,
        ChangeExplainer explainer,
        BuildLogReader logs,
        PullRequestRepository repository,
        Predicate<String> queueBranches)
        implements PullRequestQueue {
    private static final int CONTROL_PAGE_SIZE = 32;

    @Override
    public PullRequestRepository getRepository() {
        return repository;
    }

    @Override
    public boolean isQueueBranch(String branch) {
        return queueBranches.test(branch);
    }

    @Override
    public Optional<QueueEntry> findEntry(ChangeId id) {
        return new QueueEntries(service).findEntry(id);
    }

    @Override
    public List<QueueEntry> listPendingEntries() {
        return new QueueEntries(service).listPendingEntries();
    }

    @Override
    public List<QueueEntry> listRecentFinalEntries(int limit) {
        return new QueueEntries(service).listFinalEntries(limit, 0);
    }

    @Override
    public Map<ChangeId, Progress> readProgress(Set<ChangeId> ids) {
        // The read copy alone is not linearizable, and a deposed leader must not overwrite the status of a verdict.
        service.readState(QueueView::getTimeMs).join();
        return Maps.transformValues(explainer.classifyWaits(ids), status -> {
            Phase phase = status.isPredictable() ? Phase.ADVANCING : Phase.BLOCKED;
            return new Progress(
                    status.reason() == ChangeExplanation.WaitReason.LANDING ? Phase.LANDING : phase,
                    status.formatHeadline(),
                    status.nextStep().actor().getSentence());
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
    public List<FailedTest> listFailedTests(ChangeId id) {
        return findFailingBuild(id).map(BuildRecord::listFailedTests).orElse(List.of());
    }

    @Override
    public Optional<String> findFailedRunUrl(ChangeId id) {
        return findFailingBuild(id)
                .filter(build -> build.spec().workerName().equals(WorkerSession.TEAM_CI.workerName()))
                .map(BuildRecord::jobUrl);
    }

    @Override
    public String describeNextStep(ChangeId id) {
        return VerdictSteps.getNextStep(
                        Objects.requireNonNull(service.getHistory().findChange(id))
                                .outcome())
                .text();
    }

    private Optional<BuildRecord> findFailingBuild(ChangeId id) {
        FinalChange change = service.getHistory().findChange(id);
        if (change == null || !(change.outcome().verdict() instanceof Verdict.Failed failed)) {
            return Optional.empty();
        }
        return change.outcome().builds().stream()
                .filter(build -> build.spec().id().equals(failed.build()))
                .findFirst();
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
    public Answer submitEntry(
            Attempt attempt,
            String commit,
            PullRequestOrigin origin,
            String submitter,
            String message,
            Function<QueueEntry, Optional<String>> check) {
        ChangeId id = attempt.id();
        attempt.progress()
                .setAdmissionCheck(
                        submission -> QueueEntries.createEntry(submission, null).flatMap(check));
        try {
            pendingLimit.admitBranch(id);
            BranchRequest request = new BranchRequest(id, origin.getHeadRef(), submitter, /* administrator= */ true)
                    .withPullRequest(origin, commit)
                    .withCommitMessage(message)
                    .withPriority(origin.hasLowPriorityLabel() ? Priority.LOW : Priority.NORMAL);
            return Objects.requireNonNull(Futures.getUnchecked(
                            branches.startAttempt(request, attempt.progress(), attempt.qualifiedAt())))
                    .<Answer>map(result -> result instanceof SubmissionResult.Rejected rejected
                            ? new Answer.Refused(rejected.rejection().message())
                            : new Answer.Accepted())
                    .orElseGet(Answer.Analyzing::new);
        } catch (ApiException e) {
            return new Answer.Refused(String.valueOf(e.getMessage()));
        } catch (UncheckedExecutionException e) {
            if (e.getCause() instanceof InvalidBranchException invalid) {
                return new Answer.Refused(String.valueOf(invalid.getMessage()));
            }
            Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), CodeHostException.class);
            throw e;
        }
    }

    @Override
    public void confirmChange(ChangeId id, String actor) {
        new ChangeConfirmer(service, actor, /* administrator= */ true).confirmChanges(List.of(id));
    }

    @Override
    public boolean cancelChange(ChangeId id, String actor) {
        return service.executeCommand(new Command.CancelChange(id, actor, /* administrator= */ true))
                .join()
                .isEmpty();
    }
}
