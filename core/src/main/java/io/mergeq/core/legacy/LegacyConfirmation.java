package io.mergeq.core.legacy;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.FailureConfirmation;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.VerdictRules;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link FailureConfirmation} that the state machine applies itself under rules versions 2 to 4. */
final class LegacyConfirmation implements FailureConfirmation {
    /** With this many failures, two of them need not name a common target. */
    private static final int FAILURES_WITHOUT_COMMON_TARGET = 4;

    /** A CI job without a pass may run on a broken machine, so it confirms a verdict only with this many failures in all. */
    private static final int FAILURES_WITHOUT_PASSING_JOB = 5;

    /** A build with more dependencies is not searched for one that did not land, which takes a read of the history for each. */
    private static final int MAX_SEARCHED_DEPENDENCIES = 256;

    /** The number of builds that must be lost although their check had already passed. */
    private static final int LOSSES_AFTER_CHECK = 3;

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

    LegacyConfirmation(QueueState state, PendingChange change) {
        this.state = state;
        this.change = change;
        List<Build> countedLosses =
                LegacyLostBuilds.isVerdictDue(change, state) ? LegacyLostBuilds.listLosses(change, state) : List.of();
        this.failures = countedLosses.isEmpty()
                ? listOwnFailures()
                : countedLosses.stream().map(BuildFailure::of).toList();
        this.firstFailures =
                failures.stream().filter(failure -> !isRefuted(failure)).toList();
        this.losses = state.getRulesVersion() >= RulesVersion.V4 ? countedLosses : List.of();
    }

    @Override
    public boolean isConfirmed() {
        List<LegacyBaseline> baselines = listBaselines(state.attribution.passedChecks);
        if (!losses.isEmpty()) {
            return areLossesConfirmed(baselines);
        }
        return baselines.stream().anyMatch(this::isConfirmedBy);
    }

    @Override
    public boolean mayBeSlowdown() {
        List<LegacyBaseline> baselines = listBaselines(state.attribution.passedChecks).stream()
                .filter(this::isConfirmedBy)
                .toList();
        return losses.isEmpty() && !baselines.isEmpty() && baselines.stream().allMatch(LegacyBaseline::isSplitTimeout);
    }

    private boolean isConfirmedBy(LegacyBaseline baseline) {
        return !mayBeTransientTimeout(baseline)
                && (isIsolatedFailure(baseline)
                        || streamRepeatedFailures(baseline).anyMatch(failure -> ranOnTrustedWorker(failure, baseline)));
    }

    @Override
    public boolean lacksConfirmingWorker(@Nullable String job) {
        List<LegacyBaseline> baselines = listBaselines(state.attribution.passedChecks);
        return change.isFailureDeferred()
                && !baselines.isEmpty()
                && Objects.equals(job, getLatestJob())
                && findTrustedWorkers(baselines).isEmpty()
                && !isConfirmed();
    }

    @Override
    public @Nullable AttributionCommand findDueCommand() {
        return isReviewDue() ? new AttributionCommand.ReviewFailure(change.getId()) : null;
    }

    @Override
    public AttributionCommand createSlowdownHold() {
        return new AttributionCommand.HoldForMainline(change.getId());
    }

    private boolean isReviewDue() {
        if (!change.isFailureDeferred() || (change.isPrioritized() && state.mainline.getIntent() != null)) {
            return false;
        }
        return isConfirmed()
                || (LegacyFailures.findDecidingFailure(change) == null
                        && !LegacyLostBuilds.isVerdictDue(change, state));
    }

    @Override
    public @Nullable ConfirmingWorkers findConfirmingWorkers() {
        List<LegacyBaseline> baselines = listBaselines(state.attribution.listUsableChecks());
        if (baselines.isEmpty() || baselines.stream().anyMatch(this::isAwaitingResult) || isConfirmed()) {
            return null;
        }
        String job = getLatestJob();
        if (!losses.isEmpty() && !isTriedOnEnoughWorkers()) {
            return new ConfirmingWorkers(job, Predicate.not(LegacyLostBuilds.findTriedWorkers(change, job)::contains));
        }
        Set<String> workerNames = findTrustedWorkers(baselines);
        return workerNames.isEmpty() ? null : new ConfirmingWorkers(job, workerNames::contains);
    }

    private @Nullable String getLatestJob() {
        return firstFailures.get(firstFailures.size() - 1).getJob();
    }

    /** Returns the active workers on which another failure of the latest failed job would count. */
    private Set<String> findTrustedWorkers(List<LegacyBaseline> baselines) {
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
    private boolean mayBeTransientTimeout(LegacyBaseline baseline) {
        BuildRecord record = baseline.failure().build().getRecord();
        if (!baseline.isSplitTimeout()) {
            return false;
        }
        long spanMs = failures.get(failures.size() - 1).getFinishedAtMs()
                - failures.get(0).getFinishedAtMs();
        return spanMs < Math.max(MIN_TIMEOUT_SPAN_MS, TIMEOUTS_PER_SPAN * record.getDurationMs());
    }

    private boolean areLossesConfirmed(List<LegacyBaseline> baselines) {
        List<Build> lossesAfterCheck = failures.stream()
                .filter(loss -> baselines.stream()
                        .anyMatch(baseline -> followsCheck(loss.build(), baseline)
                                && loss.build().getSpec().fundedAtMs()
                                        >= baseline.check().passedAtMs()
                                && loss.hasSameJob(baseline.failure())
                                && ranOnTrustedWorker(loss, baseline)))
                .map(BuildFailure::build)
                .toList();
        return LegacyLostBuilds.countConsecutiveLosses(lossesAfterCheck) >= LOSSES_AFTER_CHECK
                && LegacyLostBuilds.countConsecutiveLosses(losses) >= LegacyLostBuilds.MAX_LOST_BUILDS
                && isTriedOnEnoughWorkers();
    }

    private boolean isTriedOnEnoughWorkers() {
        return LegacyLostBuilds.areEnoughWorkers(
                LegacyLostBuilds.findTriedWorkers(change, getLatestJob()), getLatestJob(), state);
    }

    /** Returns the failures of {@code change} that no dependency explains. */
    private List<BuildFailure> listOwnFailures() {
        List<BuildFailure> all = LegacyFailures.listFailures(change);

        List<BuildFailure> matching = VerdictRules.findMatchingFailures(change).stream()
                .map(failure -> BuildFailure.of(failure.build()))
                .toList();
        return all.stream()
                .filter(failure -> matching.contains(failure)
                        || (BuildFailure.hasFailedCommand(failure.build())
                                && matching.stream().anyMatch(failure::hasCommonFailedTarget)
                                && !includesOtherSuspect(failure)))
                .toList();
    }

    /** Returns whether, from rules version 4 on, the tree of {@code failure} has turned out wrong on each target that may have failed. */
    private boolean isRefuted(BuildFailure failure) {
        BuildRecord record = failure.build().getRecord();
        return state.getRulesVersion() >= RulesVersion.V4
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
        if (state.getRulesVersion() >= RulesVersion.V3
                && build.getSpec().assumesLanded().size() > MAX_SEARCHED_DEPENDENCIES) {
            return true;
        }
        return build.getSpec().assumesLanded().listIds(state).stream()
                .filter(id -> !(state.findVerdict(id) instanceof Verdict.Landed))
                .map(id -> Objects.requireNonNull(state.findSubmission(id)).spec())
                .anyMatch(dependency -> TargetSet.intersectsSorted(dependency.targets(), failure.getTargets()));
    }

    /** Once a single check covers a timeout, the checks of its parts no longer suggest that the mainline has it too. */
    private List<LegacyBaseline> listBaselines(Collection<AttributionCheck> checks) {
        List<LegacyBaseline> baselines = firstFailures.stream()
                .filter(failure -> !state.attribution.hasMainlineFaultOn(failure.getTargets()))
                .flatMap(failure -> LegacyBaseline.streamBaselines(state, failure, checks))
                .toList();
        return baselines.stream().anyMatch(LegacyBaseline::isUnsplitTimeout)
                ? baselines.stream()
                        .filter(baseline -> !baseline.isSplitTimeout())
                        .toList()
                : baselines;
    }

    private boolean isIsolatedFailure(LegacyBaseline baseline) {
        BuildFailure first = baseline.failure();
        return wasFarmWorking(first)
                && !hasLongerRunningRetry(first)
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
                                        : first.hasCommonFailedTarget(second)));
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
        return state.getRulesVersion() < RulesVersion.V4
                || check.fundedAtMs() < Math.max(first.getFinishedAtMs(), second.getFinishedAtMs())
                || PassSamples.hasPassBetween(
                        state.attribution, first.getJob(), first.getFinishedAtMs(), second.getFinishedAtMs());
    }

    private boolean wasFarmWorking(BuildFailure failure) {
        return PassSamples.wasFarmWorkingAt(state.attribution, failure.getJob(), failure.getStartedAtMs());
    }

    /** A short outage of one platform fails too few builds to be detected, so only a pass between the failures rules it out. */
    private boolean mayShareJobOutage(BuildFailure first, BuildFailure second) {
        String job = first.getJob();
        return job != null
                && !PassSamples.hasPassBetween(state.attribution, job, first.getStartedAtMs(), second.getStartedAtMs());
    }

    private boolean isAwaitingResult(LegacyBaseline baseline) {
        return change.runningBuilds.stream().anyMatch(build -> followsCheck(build, baseline))
                || (baseline.isRunning()
                        && streamRepeatedFailures(baseline).findAny().isPresent());
    }

    private Stream<BuildFailure> streamRepeatedFailures(LegacyBaseline baseline) {

        return failures.stream()
                .filter(failure -> followsCheck(failure.build(), baseline)
                        && failure.hasSameJob(baseline.failure())
                        && (failure.hasCommonFailedTarget(baseline.failure())
                                || failures.size() >= FAILURES_WITHOUT_COMMON_TARGET));
    }

    private static boolean followsCheck(Build build, LegacyBaseline baseline) {
        return build.getId().isAfter(baseline.check().build());
    }

    /** Returns whether a retry has already run much longer than {@code failure}, which may then have been transient. */
    private boolean hasLongerRunningRetry(BuildFailure failure) {
        long maxAgeMs =
                LegacyFailures.MAX_DURATION_RATIO * failure.build().getRecord().getDurationMs();
        return change.runningBuilds.stream()
                .anyMatch(build -> build.getId().isAfter(failure.getId())
                        && state.getTimeMs() - build.getSpec().fundedAtMs() > maxAgeMs);
    }

    private boolean ranOnTrustedWorker(BuildFailure failure, LegacyBaseline baseline) {
        SessionId session = failure.build().getSpec().session();
        // The name of a CI job passes to another machine once its session has ended.
        boolean isUnprovenJob = state.getRulesVersion() >= RulesVersion.V4
                && session.isJobSession()
                && (state.ledger.findSession(session) == null || !hasPassedSince(failure.getWorkerName(), baseline));
        return isTrustedWorker(failure.getWorkerName(), session, baseline)
                && (!isUnprovenJob || failures.size() >= FAILURES_WITHOUT_PASSING_JOB);
    }

    private boolean isTrustedWorker(String workerName, SessionId session, LegacyBaseline baseline) {
        String checkWorkerName = baseline.check().workerName();
        if (workerName.equals(checkWorkerName)) {
            // A restart forgets its passes, and may bring a broken image. A build that is lost may have caused it.
            return state.getRulesVersion() < RulesVersion.V4
                    || baseline.isRunning()
                    || baseline.check().isCiJob()
                    || !losses.isEmpty()
                    || hasPassedSince(workerName, baseline);
        }
        if (workerName.equals(baseline.failure().getWorkerName())) {
            return isOnlyWorker(baseline.failure()) && hasPassedSince(workerName, baseline);
        }
        // A CI job may run only one build and so never show a pass, but the jobs of one platform are equivalent.
        boolean isSamePlatform =
                state.getRulesVersion() < RulesVersion.V4 || (baseline.check().isCiJob() && session.isJobSession());
        return hasPassedSince(workerName, baseline)
                || (isSamePlatform
                        && !state.ledger.hasActiveWorker(baseline.failure().getJob(), checkWorkerName::equals));
    }

    private boolean isOnlyWorker(BuildFailure failure) {
        return !state.ledger.hasActiveWorker(failure.getJob(), name -> !name.equals(failure.getWorkerName()));
    }

    private boolean hasPassedSince(String workerName, LegacyBaseline baseline) {
        return state.attribution
                .getLastPassedBuild(WorkerSession.createWorkerKey(
                        workerName, baseline.failure().getJob()))
                .isAfter(baseline.failure().getId());
    }
}
