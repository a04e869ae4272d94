package io.mergeq.planner.verdict;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.FailureDecision;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldHistory;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.FailureConfirmation;
import io.mergeq.core.state.MatchingFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the {@link EvidenceAccount} of one change, or its {@link LostBuilds}, into the leader's next step. */
final class FailureReview implements FailureConfirmation {
    private static final String OVERSIZED_BUILD_HINT =
            "the mainline alone has passed these targets only in parts; raise --build-timeout or split the change";

    private final QueueView queue;
    private final PendingChange change;

    /** The lost builds if they are the evidence. Otherwise it is empty. */
    private final List<Build> losses;

    private final EvidenceAccount account;
    private final List<Baseline> passedBaselines;
    private final EvidenceAccount.@Nullable Evidence evidence;

    FailureReview(
            QueueView queue,
            PassHistory passes,
            WorkerHistory workers,
            FlakeRule flakes,
            CheckReports checkReports,
            PendingChange change) {
        this.queue = queue;
        this.change = change;
        this.losses = LostBuilds.listDecidingLosses(change, queue);
        CountedFailures failures = CountedFailures.selectActual(new ChangeFailures(queue, change), losses);
        this.account =
                new EvidenceAccount(queue, passes, workers, flakes, checkReports, failures, /* isForecast= */ false);
        this.passedBaselines = account.listBaselines(/* includesRunning= */ false);
        this.evidence = losses.isEmpty()
                ? account.findEvidence(passedBaselines)
                : LostBuilds.findEvidence(queue, account, passedBaselines);
    }

    @Override
    public boolean isConfirmed() {
        return evidence != null;
    }

    @Override
    public boolean mayBeSlowdown() {
        return evidence != null && evidence.baseline().isSplitTimeout();
    }

    @Override
    public boolean lacksConfirmingWorker(@Nullable String job) {
        return change.isFailureDeferred()
                && evidence == null
                && !passedBaselines.isEmpty()
                && Objects.equals(job, getLatestJob())
                && account.trust.findTrustedWorkers(job, passedBaselines).isEmpty();
    }

    @Override
    public @Nullable ConfirmingWorkers findConfirmingWorkers() {
        if (evidence != null || change.findDeferredRejection() != null) {
            return null;
        }
        List<Baseline> baselines = account.listBaselines(/* includesRunning= */ true);
        if (baselines.isEmpty() || baselines.stream().anyMatch(baseline -> isAwaitingResult(baseline, baselines))) {
            return null;
        }
        String job = getLatestJob();
        if (!losses.isEmpty() && !LostBuilds.isTriedOnEnoughWorkers(change, job, queue)) {
            return new ConfirmingWorkers(job, Predicate.not(LostBuilds.findTriedWorkers(change, job)::contains));
        }
        Set<String> trustedNames = account.trust.findTrustedWorkers(job, baselines);
        return trustedNames.isEmpty() ? null : new ConfirmingWorkers(job, trustedNames::contains);
    }

    @Override
    public @Nullable AttributionCommand findDueCommand() {
        FailureDecision decision = change.isFailureDeferred() ? findDecision() : null;
        return decision == null ? null : new AttributionCommand.DecideFailure(change.getId(), decision);
    }

    @Override
    public AttributionCommand createSlowdownHold() {
        return new AttributionCommand.DecideFailure(change.getId(), new FailureDecision.HoldForSlowdown());
    }

    private @Nullable FailureDecision findDecision() {
        Verdict.Failed rejection = change.findDeferredRejection();
        if (rejection != null) {
            return change.hasDependencies()
                    ? new FailureDecision.Resume()
                    : awaitPrerequisitesOr(new FailureDecision.ApplyRejection(), rejection.reason(), null);
        }
        MatchingFailure deciding = losses.isEmpty()
                ? Failures.findDecidingFailure(change)
                : new MatchingFailure(losses.get(losses.size() - 1), null);
        if (deciding == null) {
            return new FailureDecision.Resume();
        }
        FailureReason reason = losses.isEmpty() ? FailureReason.BUILD_FAILED : FailureReason.BUILDS_LOST;
        if (evidence != null) {
            MatchingFailure cited = losses.isEmpty()
                    ? selectCitedFailure(deciding, evidence.baseline().failure())
                    : deciding;
            return awaitPrerequisitesOr(createConfirmation(cited.build(), evidence), reason, cited.target());
        }
        // An urgent change delays the changes that it has passed, so it moves back at once. A fix of the mainline stays
        // ahead.
        boolean mayMoveBack = (change.isUrgent() || change.isPrioritized())
                && !queue.getAttribution()
                        .hasMainlineFaultOn(BuildFailure.of(deciding.build()).getTargets());
        return mayMoveBack ? awaitPrerequisitesOr(null, reason, deciding.target()) : null;
    }

    /** The verdict names the failed target of one build. That is the {@code latest}, unless it has another cause than {@code checked}. */
    private MatchingFailure selectCitedFailure(MatchingFailure latest, BuildFailure checked) {
        BuildFailure failure = BuildFailure.of(latest.build());
        return failure.hasCommonFailedTarget(checked)
                        && !queue.getAttribution().hasMainlineFaultOn(failure.getTargets())
                ? latest
                : VerdictRules.findMatchingFailures(change).stream()
                        .filter(other -> other.build() == checked.build())
                        .findFirst()
                        .orElseThrow();
    }

    /** Returns {@code decision} unless a missing earlier change may explain the failure. */
    private @Nullable FailureDecision awaitPrerequisitesOr(
            @Nullable FailureDecision decision, FailureReason reason, @Nullable String target) {
        List<PendingChange> missingChanges = PrerequisiteRule.listMissingChanges(queue, change, reason, target);
        if (missingChanges.isEmpty()) {
            return decision;
        } else if (change.isPrioritized() && !hasUrgentMember(change)) {
            // It moves back once the open landing intent has ended.
            return null;
        }
        return new FailureDecision.AwaitPrerequisites(missingChanges.stream()
                .limit(HoldHistory.MAX_AWAITED_CHANGES + 1)
                .map(PendingChange::getId)
                .toList());
    }

    private FailureDecision createConfirmation(Build deciding, EvidenceAccount.Evidence found) {
        List<FailureDecision.SupportingBuild> supportingBuilds = Stream.concat(
                        Stream.of(found.baseline().failure()), found.repetitions().stream())
                .filter(failure -> failure.build() != deciding)
                .distinct()
                .map(failure -> new FailureDecision.SupportingBuild(
                        failure.build().getSpec().head(), failure.getId()))
                .toList();
        return new FailureDecision.Confirm(
                deciding.getId(),
                supportingBuilds,
                Stream.concat(found.baseline().listCheckIds().stream(), found.furtherChecks().stream())
                        .distinct()
                        .toList(),
                mayBeSlowdown() ? OVERSIZED_BUILD_HINT : null);
    }

    private boolean isAwaitingResult(Baseline baseline, List<Baseline> baselines) {
        return change.getRunningBuilds().stream().anyMatch(baseline::precedesBuild)
                || (baseline.isRunning(queue.getAttribution())
                        && account.streamLaterFailures(baseline, baselines)
                                .findAny()
                                .isPresent());
    }

    private @Nullable String getLatestJob() {
        List<BuildFailure> failures = account.failures.own;
        return failures.get(failures.size() - 1).getJob();
    }

    private static boolean hasUrgentMember(PendingChange root) {
        Deque<PendingChange> members = new ArrayDeque<>(List.of(root));
        while (!members.isEmpty() && !members.element().isUrgent()) {
            members.addAll(members.remove().getPendingChildren());
        }
        return !members.isEmpty();
    }
}
