package io.mergeq.core.attribution;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.Verdict;
import io.mergeq.core.queue.VerdictRules;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the failures of one change are its own fault. That takes three builds, in funding order: a build of the
 * change fails, a check of the mainline alone passes on the failed targets, and a build of the change fails again on a
 * worker that is known to work. No single period of outage or breakage can cause both failures and spare the check.
 *
 * <p>A busy queue cannot afford the third build, for which all dependents would wait. If builds from just before and just
 * after the failure have passed, the farm was working, and the second failure may precede the check or be a dependent's.
 *
 * <p>With required jobs, both failures and the check are of one job, and only the workers of that job count.
 */
public final class FailureConfirmation {
    /** With this many failures, two of them need not name a common target. */
    private static final int FAILURES_WITHOUT_COMMON_SYMPTOM = 4;

    /** A build with more dependencies is not searched for one that did not land, which takes a read of the history for each. */
    private static final int MAX_SEARCHED_DEPENDENCIES = 256;

    private final QueueState state;
    private final PendingChange change;
    private final List<BuildFailure> failures;

    /** The failures of the change and of the dependents that included it, once they have been read. */
    private @Nullable List<BuildFailure> failuresWithChange;

    /** A failure, and a later check of its targets. */
    private record Baseline(BuildFailure failure, AttributionCheck check) {}

    /** The workers on which another failure of {@code job} would confirm the verdict. */
    public record ConfirmingWorkers(@Nullable String job, Predicate<String> workerNames) {}

    @Internal
    public FailureConfirmation(QueueState state, PendingChange change) {
        this.state = state;
        this.change = change;
        this.failures = listOwnFailures();
    }

    public boolean isConfirmed() {
        return listBaselines(state.attribution.passedChecks).stream()
                .anyMatch(baseline -> isIsolatedFailure(baseline)
                        || streamRepeatedFailures(baseline)
                                .anyMatch(failure -> isTrustedWorker(failure.getWorkerName(), baseline)));
    }

    /** Returns whether {@link AttributionCommand.ReviewFailure} would fail the change or end its deferral. */
    public boolean isReviewDue() {
        if (!change.isFailureDeferred() || (change.isPrioritized() && state.mainline.getIntent() != null)) {
            return false;
        }
        return isConfirmed()
                || (VerdictRules.findDecidingFailure(change) == null
                        && !VerdictRules.hasReachedLossLimit(change, state.ledger));
    }

    /** Returns the workers that may run a confirming build, or null if the verdict waits for no such build now. */
    public @Nullable ConfirmingWorkers findConfirmingWorkers() {
        List<Baseline> baselines = listBaselines(state.attribution.listUsableChecks());
        if (baselines.isEmpty() || baselines.stream().anyMatch(this::isAwaitingResult) || isConfirmed()) {
            return null;
        }
        BuildFailure latest = failures.get(failures.size() - 1);
        if (baselines.stream().noneMatch(baseline -> baseline.failure.hasSameJob(latest))) {
            return null;
        }
        return new ConfirmingWorkers(
                latest.getJob(),
                workerName -> baselines.stream()
                        .anyMatch(baseline ->
                                baseline.failure.hasSameJob(latest) && isTrustedWorker(workerName, baseline)));
    }

    /** Returns the failures of {@code change} that no dependency explains. */
    private List<BuildFailure> listOwnFailures() {
        List<BuildFailure> all = BuildFailure.listFailures(change);
        if (VerdictRules.hasReachedLossLimit(change, state.ledger)) {
            return all.stream()
                    .filter(failure -> VerdictRules.isAttributableLoss(failure.build()))
                    .toList();
        }
        List<BuildFailure> matching = VerdictRules.findMatchingFailures(change).stream()
                .map(failure -> BuildFailure.of(failure.build()))
                .toList();
        return all.stream()
                .filter(failure -> matching.contains(failure)
                        || (BuildFailure.hasFailedCommand(failure.build())
                                && matching.stream().anyMatch(failure::hasSameSymptom)
                                && !includesOtherSuspect(failure)))
                .toList();
    }

    /** Returns whether the tree of {@code failure} holds a dependency on its targets that has not landed. */
    private boolean includesOtherSuspect(BuildFailure failure) {
        Build build = failure.build();
        if (!build.getRecord().isContradicted()) {
            // Each included change has landed or is still a dependency.
            return !change.allDependenciesMatch(dependency -> !build.includesDependency(dependency)
                    || !TargetSet.intersectsSorted(dependency.getSpec().targets(), failure.getTargets()));
        }
        if (state.rulesVersion >= RulesVersion.V3
                && build.getSpec().assumesLanded().size() > MAX_SEARCHED_DEPENDENCIES) {
            return true;
        }
        return build.getSpec().assumesLanded().listIds(state).stream()
                .filter(id -> !(state.findVerdict(id) instanceof Verdict.Landed))
                .map(id -> Objects.requireNonNull(state.findSubmission(id)).spec())
                .anyMatch(dependency -> TargetSet.intersectsSorted(dependency.targets(), failure.getTargets()));
    }

    private List<Baseline> listBaselines(Collection<AttributionCheck> checks) {
        return failures.stream()
                .filter(failure -> !state.attribution.hasMainlineFaultOn(failure.getTargets()))
                .flatMap(failure ->
                        checks.stream().filter(failure::isCoveredBy).map(check -> new Baseline(failure, check)))
                .toList();
    }

    private boolean isIsolatedFailure(Baseline baseline) {
        BuildFailure first = baseline.failure;
        return wasFarmWorking(first)
                && !isOutlivedByRetry(first)
                && streamFailuresWithChange()
                        .anyMatch(second -> !second.equals(first)
                                && second.hasSameJob(first)
                                && !mayShareJobOutage(first, second)
                                && (!second.getWorkerName().equals(first.getWorkerName()) || isOnlyWorker(first))
                                && isTrustedWorker(second.getWorkerName(), baseline)
                                && ((first.namedTargets().isEmpty()
                                                || second.namedTargets().isEmpty())
                                        ? wasFarmWorking(second)
                                        : first.hasSameSymptom(second)));
    }

    /** The change's own failures come first, because one of them usually matches, and its dependents may have thousands. */
    private Stream<BuildFailure> streamFailuresWithChange() {
        return Stream.concat(
                failures.stream().filter(failure -> BuildFailure.hasFailedCommand(failure.build())),
                Stream.of(this).flatMap(confirmation -> confirmation.listFailuresWithChange().stream()));
    }

    private List<BuildFailure> listFailuresWithChange() {
        if (failuresWithChange == null) {
            failuresWithChange = VerdictRules.streamFailedBuildsWith(change)
                    .map(BuildFailure::of)
                    .toList();
        }
        return failuresWithChange;
    }

    private boolean wasFarmWorking(BuildFailure failure) {
        return state.attribution.wasFarmWorkingAt(failure.getJob(), failure.getStartedAtMs());
    }

    /** A short outage of one platform fails too few builds to be detected, so only a pass between the failures rules it out. */
    private boolean mayShareJobOutage(BuildFailure first, BuildFailure second) {
        String job = first.getJob();
        return job != null
                && !state.attribution.hasJobPassBetween(job, first.getStartedAtMs(), second.getStartedAtMs());
    }

    private boolean isAwaitingResult(Baseline baseline) {
        return change.runningBuilds.stream().anyMatch(build -> followsCheck(build, baseline))
                || (state.attribution.runningChecks.containsKey(baseline.check.build())
                        && streamRepeatedFailures(baseline).findAny().isPresent());
    }

    private Stream<BuildFailure> streamRepeatedFailures(Baseline baseline) {

        return failures.stream()
                .filter(failure -> followsCheck(failure.build(), baseline)
                        && failure.hasSameJob(baseline.failure)
                        && (failure.hasSameSymptom(baseline.failure)
                                || failures.size() >= FAILURES_WITHOUT_COMMON_SYMPTOM));
    }

    private static boolean followsCheck(Build build, Baseline baseline) {
        return build.getId().isAfter(baseline.check.build());
    }

    /** Returns whether a retry has already run much longer than {@code failure}, which may then have been transient. */
    private boolean isOutlivedByRetry(BuildFailure failure) {
        long maxAgeMs =
                BuildFailure.MAX_DURATION_RATIO * failure.build().getRecord().getDurationMs();
        return change.runningBuilds.stream()
                .anyMatch(build -> build.getId().isAfter(failure.getId())
                        && state.timeMs - build.getSpec().fundedAtMs() > maxAgeMs);
    }

    private boolean isTrustedWorker(String workerName, Baseline baseline) {
        String checkWorkerName = baseline.check.workerName();
        if (workerName.equals(checkWorkerName)) {
            return true;
        }
        if (workerName.equals(baseline.failure.getWorkerName())) {
            return isOnlyWorker(baseline.failure) && hasPassedSince(workerName, baseline);
        }
        // Workers that run one build each can never show a pass.
        return hasPassedSince(workerName, baseline)
                || !state.ledger.hasActiveWorker(baseline.failure.getJob(), checkWorkerName::equals);
    }

    private boolean isOnlyWorker(BuildFailure failure) {
        return !state.ledger.hasActiveWorker(failure.getJob(), name -> !name.equals(failure.getWorkerName()));
    }

    private boolean hasPassedSince(String workerName, Baseline baseline) {
        return state.attribution
                .getLastPassedBuild(WorkerSession.createWorkerKey(workerName, baseline.failure.getJob()))
                .isAfter(baseline.failure.getId());
    }
}
