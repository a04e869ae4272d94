package io.mergeq.core.attribution;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.Verdict;
import io.mergeq.core.queue.VerdictRules;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the failures of one change are its own fault. That takes three builds, in funding order: a build of the
 * change fails, a check of the mainline alone passes on the failed targets, and a build of the change fails again on a
 * worker that is known to work. No single period of outage or breakage can cause both failures and spare the check.
 *
 * <p>A busy queue cannot afford the third build, for which all dependents would wait. If builds from just before and just
 * after the failure have passed, the farm was working, and the second failure may be funded before the check or be a dependent's.
 *
 * <p>With required jobs, both failures and the check are of one job, and only the workers of that job count.
 *
 * <p>From rules version 4 on, several checks may each build a part of the failed targets. Lost builds need more evidence, because
 * a short fault can lose many: see {@link LostBuilds}.
 */
public final class FailureConfirmation {
    /** With this many failures, two of them need not name a common target. */
    private static final int FAILURES_WITHOUT_COMMON_SYMPTOM = 4;

    /** A CI job without a pass may run on a broken machine, so it confirms a verdict only with this many failures in all. */
    private static final int FAILURES_WITHOUT_PASSING_JOB = 5;

    /** A build with more dependencies is not searched for one that did not land, which takes a read of the history for each. */
    private static final int MAX_SEARCHED_DEPENDENCIES = 256;

    /** The number of builds that must be lost although their check had already passed. */
    static final int LOSSES_AFTER_CHECK = 3;

    // The least time for which a build must keep timing out if only its parts have passed checks.
    private static final long MIN_TIMEOUT_SPAN_MS = 120_000;
    private static final int TIMEOUTS_PER_SPAN = 3;

    private final QueueState state;
    private final PendingChange change;
    private final List<BuildFailure> failures;

    /** Those that a check may follow. A landed change that was missing from a build may explain its failure. */
    private final List<BuildFailure> firstFailures;

    /** The lost builds if they are the evidence, from rules version 4 on. Otherwise it is empty. */
    private final List<Build> losses;

    /** The failures of the change and of the dependents that included it, once they have been read. */
    private @Nullable List<BuildFailure> failuresWithChange;

    /** The workers on which another failure of {@code job} would confirm the verdict. */
    public record ConfirmingWorkers(@Nullable String job, Predicate<String> workerNames) {}

    @Internal
    public FailureConfirmation(QueueState state, PendingChange change) {
        this.state = state;
        this.change = change;
        List<Build> countedLosses =
                VerdictRules.hasReachedLossLimit(change, state) ? LostBuilds.listLosses(change, state) : List.of();
        this.failures = countedLosses.isEmpty()
                ? listOwnFailures()
                : countedLosses.stream().map(BuildFailure::of).toList();
        this.firstFailures =
                failures.stream().filter(failure -> !isRefuted(failure)).toList();
        this.losses = state.rulesVersion >= RulesVersion.V4 ? countedLosses : List.of();
    }

    public boolean isConfirmed() {
        List<Baseline> baselines = listBaselines(state.attribution.passedChecks);
        if (!losses.isEmpty()) {
            return areLossesConfirmed(baselines);
        }
        return baselines.stream().anyMatch(this::isConfirmedBy);
    }

    /** Returns whether the confirmed failure is a timeout that the mainline may have too, because only parts of the build have passed. */
    public boolean mayBeSlowdown() {
        List<Baseline> baselines = listBaselines(state.attribution.passedChecks).stream()
                .filter(this::isConfirmedBy)
                .toList();
        return losses.isEmpty() && !baselines.isEmpty() && baselines.stream().allMatch(Baseline::isSplitTimeout);
    }

    private boolean isConfirmedBy(Baseline baseline) {
        return !mayBeTransientTimeout(baseline)
                && (isIsolatedFailure(baseline)
                        || streamRepeatedFailures(baseline).anyMatch(failure -> ranOnTrustedWorker(failure, baseline)));
    }

    /** Returns whether the checks that cover the deferred failure are of no use, because no active worker can confirm it.
     * Only the job that failed last is confirmed, so this is false for any other {@code job}. */
    public boolean lacksConfirmingWorker(@Nullable String job) {
        List<Baseline> baselines = listBaselines(state.attribution.passedChecks);
        return change.isFailureDeferred()
                && !baselines.isEmpty()
                && Objects.equals(job, getLatestJob())
                && findTrustedWorkers(baselines).isEmpty()
                && !isConfirmed();
    }

    /** Returns whether {@link AttributionCommand.ReviewFailure} would fail the change or end its deferral. */
    public boolean isReviewDue() {
        if (!change.isFailureDeferred() || (change.isPrioritized() && state.mainline.getIntent() != null)) {
            return false;
        }
        return isConfirmed()
                || (VerdictRules.findDecidingFailure(change) == null
                        && !VerdictRules.hasReachedLossLimit(change, state));
    }

    /** Returns the workers that may run a confirming build, or null if the verdict waits for no such build now. */
    public @Nullable ConfirmingWorkers findConfirmingWorkers() {
        List<Baseline> baselines = listBaselines(state.attribution.listUsableChecks());
        if (baselines.isEmpty() || baselines.stream().anyMatch(this::isAwaitingResult) || isConfirmed()) {
            return null;
        }
        String job = getLatestJob();
        if (!losses.isEmpty() && !isTriedOnEnoughWorkers()) {
            return new ConfirmingWorkers(job, Predicate.not(LostBuilds.findTriedWorkers(change, job)::contains));
        }
        Set<String> workerNames = findTrustedWorkers(baselines);
        return workerNames.isEmpty() ? null : new ConfirmingWorkers(job, workerNames::contains);
    }

    private @Nullable String getLatestJob() {
        return firstFailures.get(firstFailures.size() - 1).getJob();
    }

    /** Returns the active workers on which another failure of the latest failed job would count. */
    private Set<String> findTrustedWorkers(List<Baseline> baselines) {
        String job = getLatestJob();
        return state.ledger.getSessions().stream()
                .filter(session -> state.ledger.acceptsJob(session, job)
                        && baselines.stream()
                                .anyMatch(baseline ->
                                        Objects.equals(baseline.failure().getJob(), job)
                                                && isTrustedWorker(session.workerName(), session.id(), baseline)))
                .map(WorkerSession::workerName)
                .collect(Collectors.toSet());
    }

    /**
     * Checks of parts do not show that the whole build fits into the timeout without the change. Only the duration of the
     * failures then tells a slow service from a build that is too large.
     */
    private boolean mayBeTransientTimeout(Baseline baseline) {
        BuildRecord record = baseline.failure().build().getRecord();
        if (!baseline.isSplitTimeout()) {
            return false;
        }
        long spanMs = failures.get(failures.size() - 1).getFinishedAtMs()
                - failures.get(0).getFinishedAtMs();
        return spanMs < Math.max(MIN_TIMEOUT_SPAN_MS, TIMEOUTS_PER_SPAN * record.getDurationMs());
    }

    private boolean areLossesConfirmed(List<Baseline> baselines) {
        List<Build> lossesAfterCheck = failures.stream()
                .filter(loss -> baselines.stream()
                        .anyMatch(baseline -> followsCheck(loss.build(), baseline)
                                && loss.build().getSpec().fundedAtMs()
                                        >= baseline.check().passedAtMs()
                                && loss.hasSameJob(baseline.failure())
                                && ranOnTrustedWorker(loss, baseline)))
                .map(BuildFailure::build)
                .toList();
        return LostBuilds.countConsecutiveLosses(lossesAfterCheck) >= LOSSES_AFTER_CHECK
                && LostBuilds.countConsecutiveLosses(losses) >= VerdictRules.MAX_LOST_BUILDS
                && isTriedOnEnoughWorkers();
    }

    private boolean isTriedOnEnoughWorkers() {
        return LostBuilds.areEnoughWorkers(LostBuilds.findTriedWorkers(change, getLatestJob()), getLatestJob(), state);
    }

    /** Returns the failures of {@code change} that no dependency explains. */
    private List<BuildFailure> listOwnFailures() {
        List<BuildFailure> all = BuildFailure.listFailures(change);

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

    /** Returns whether, from rules version 4 on, the tree of {@code failure} has turned out wrong on each target that may have failed. */
    private boolean isRefuted(BuildFailure failure) {
        BuildRecord record = failure.build().getRecord();
        return state.rulesVersion >= RulesVersion.V4
                && record.isContradicted()
                && failure.namedTargets().stream().allMatch(record::isContradictedOn);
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

    /** Once a single check covers a timeout, the checks of its parts no longer suggest that the mainline has it too. */
    private List<Baseline> listBaselines(Collection<AttributionCheck> checks) {
        List<Baseline> baselines = firstFailures.stream()
                .filter(failure -> !state.attribution.hasMainlineFaultOn(failure.getTargets()))
                .flatMap(failure -> Baseline.streamBaselines(state, failure, checks))
                .toList();
        return baselines.stream().anyMatch(Baseline::isUnsplitTimeout)
                ? baselines.stream()
                        .filter(baseline -> !baseline.isSplitTimeout())
                        .toList()
                : baselines;
    }

    private boolean isIsolatedFailure(Baseline baseline) {
        BuildFailure first = baseline.failure();
        return wasFarmWorking(first)
                && !isOutlivedByRetry(first)
                && streamFailuresWithChange()
                        .anyMatch(second -> !second.equals(first)
                                && second.hasSameJob(first)
                                && !mayShareJobOutage(first, second)
                                && hasPassBetweenEnds(baseline.check(), first, second)
                                && (!second.getWorkerName().equals(first.getWorkerName()) || isOnlyWorker(first))
                                && ranOnTrustedWorker(second, baseline)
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
                    .filter(failure -> !isRefuted(failure))
                    .toList();
        }
        return failuresWithChange;
    }

    /** An outage also fails the builds that already run, so {@code check} or another pass must have run between their ends. */
    private boolean hasPassBetweenEnds(AttributionCheck check, BuildFailure first, BuildFailure second) {
        return state.rulesVersion < RulesVersion.V4
                || check.fundedAtMs() < Math.max(first.getFinishedAtMs(), second.getFinishedAtMs())
                || state.attribution.hasPassBetween(first.getJob(), first.getFinishedAtMs(), second.getFinishedAtMs());
    }

    private boolean wasFarmWorking(BuildFailure failure) {
        return state.attribution.wasFarmWorkingAt(failure.getJob(), failure.getStartedAtMs());
    }

    /** A short outage of one platform fails too few builds to be detected, so only a pass between the failures rules it out. */
    private boolean mayShareJobOutage(BuildFailure first, BuildFailure second) {
        String job = first.getJob();
        return job != null && !state.attribution.hasPassBetween(job, first.getStartedAtMs(), second.getStartedAtMs());
    }

    private boolean isAwaitingResult(Baseline baseline) {
        return change.runningBuilds.stream().anyMatch(build -> followsCheck(build, baseline))
                || (baseline.isRunning()
                        && streamRepeatedFailures(baseline).findAny().isPresent());
    }

    private Stream<BuildFailure> streamRepeatedFailures(Baseline baseline) {

        return failures.stream()
                .filter(failure -> followsCheck(failure.build(), baseline)
                        && failure.hasSameJob(baseline.failure())
                        && (failure.hasSameSymptom(baseline.failure())
                                || failures.size() >= FAILURES_WITHOUT_COMMON_SYMPTOM));
    }

    private static boolean followsCheck(Build build, Baseline baseline) {
        return build.getId().isAfter(baseline.check().build());
    }

    /** Returns whether a retry has already run much longer than {@code failure}, which may then have been transient. */
    private boolean isOutlivedByRetry(BuildFailure failure) {
        long maxAgeMs =
                BuildFailure.MAX_DURATION_RATIO * failure.build().getRecord().getDurationMs();
        return change.runningBuilds.stream()
                .anyMatch(build -> build.getId().isAfter(failure.getId())
                        && state.timeMs - build.getSpec().fundedAtMs() > maxAgeMs);
    }

    private boolean ranOnTrustedWorker(BuildFailure failure, Baseline baseline) {
        SessionId session = failure.build().getSpec().session();
        // The name of a CI job passes to another machine once its session has ended.
        boolean isUnprovenJob = state.rulesVersion >= RulesVersion.V4
                && session.isJobSession()
                && (state.ledger.findSession(session) == null || !hasPassedSince(failure.getWorkerName(), baseline));
        return isTrustedWorker(failure.getWorkerName(), session, baseline)
                && (!isUnprovenJob || failures.size() >= FAILURES_WITHOUT_PASSING_JOB);
    }

    private boolean isTrustedWorker(String workerName, SessionId session, Baseline baseline) {
        String checkWorkerName = baseline.check().workerName();
        if (workerName.equals(checkWorkerName)) {
            // A restart forgets its passes, and may bring a broken image. A build that is lost may have caused it.
            return state.rulesVersion < RulesVersion.V4
                    || baseline.isRunning()
                    || baseline.check().isCiJob()
                    || !losses.isEmpty()
                    || hasPassedSince(workerName, baseline);
        }
        if (workerName.equals(baseline.failure().getWorkerName())) {
            return isOnlyWorker(baseline.failure()) && hasPassedSince(workerName, baseline);
        }
        // A CI job may run only one build and so never show a pass, but the jobs of one platform are alike.
        boolean isAlike =
                state.rulesVersion < RulesVersion.V4 || (baseline.check().isCiJob() && session.isJobSession());
        return hasPassedSince(workerName, baseline)
                || (isAlike && !state.ledger.hasActiveWorker(baseline.failure().getJob(), checkWorkerName::equals));
    }

    private boolean isOnlyWorker(BuildFailure failure) {
        return !state.ledger.hasActiveWorker(failure.getJob(), name -> !name.equals(failure.getWorkerName()));
    }

    private boolean hasPassedSince(String workerName, Baseline baseline) {
        return state.attribution
                .getLastPassedBuild(WorkerSession.createWorkerKey(
                        workerName, baseline.failure().getJob()))
                .isAfter(baseline.failure().getId());
    }
}
