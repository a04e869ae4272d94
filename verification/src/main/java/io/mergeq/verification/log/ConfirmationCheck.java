package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.SessionId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the evidence that the log names for a failure against the manual's rules. The state machine does not ask whether the
 * leader's evidence suffices, so this shares no code with either. Logs of rules versions before 5 name no evidence.
 */
final class ConfirmationCheck {
    private static final int LOST_BUILD_COUNT = 8;
    private static final int LOST_BUILD_COUNT_AFTER_CHECK = 3;
    private static final int MIN_QUORUM_WORKER_COUNT = 3;
    private static final int MIN_QUORUM_OWN_FAILURE_COUNT = 2;
    private static final int MIN_QUORUM_FARM_SIZE = 32;

    private final LogState state;
    private final Map<String, LoggedBuild> passedChecks = new HashMap<>();

    /** When the builds and runs started that have passed. */
    private final NavigableSet<Double> passStartTimesS = new TreeSet<>();

    /** The funding index of the latest build that has passed on each worker. */
    private final Map<String, Long> lastPassIndexes = new HashMap<>();

    /** By worker, the first passed build without jobs of its latest session that has one. It omits CI jobs. */
    private final Map<String, LoggedBuild> firstPasses = new HashMap<>();

    private final Map<String, Run> chargedRuns = new HashMap<>();
    private LogEvent.@Nullable FailureConfirmed latestEvidence;

    private record Run(LoggedBuild build, LogEvent.JobStarted start, double startedAtS) {}

    ConfirmationCheck(LogState state) {
        this.state = state;
    }

    void observeEvent(LogEvent event) {
        if (event instanceof LogEvent.FailureConfirmed evidence) {
            latestEvidence = evidence;
        } else if (event instanceof LogEvent.JobStarted start && state.chargedBuilds.containsKey(start.build())) {
            chargedRuns.put(start.run(), new Run(state.getChargedBuild(start.build()), start, state.nowS));
        } else if (event instanceof LogEvent.JobFinished finished && chargedRuns.containsKey(finished.run())) {
            observeRun(Objects.requireNonNull(chargedRuns.remove(finished.run())), finished);
        }
    }

    void observePass(LoggedBuild build) {
        passStartTimesS.add(build.fundedAtS);
        if (build.jobs.isEmpty()) {
            lastPassIndexes.merge(build.worker, build.fundingIndex, Math::max);
            if (!new SessionId(build.session).isJobSession()) {
                firstPasses.merge(
                        build.worker, build, (first, later) -> first.session.equals(later.session) ? first : later);
            }
        }
        if (build.kind == BuildKind.MAINLINE_CHECK) {
            passedChecks.put(build.id, build);
        }
    }

    /** Checks a verdict that rests on builds with {@code result}. */
    void checkVerdict(LoggedChange change, BuildResult result) {
        LogEvent.FailureConfirmed evidence = latestEvidence;
        if (evidence == null) {
            return;
        }
        requireTrue(evidence.change().equals(change.id), "change %s fails without named evidence", change);
        List<LoggedBuild> failures = evidence.builds().stream()
                .distinct()
                .map(id -> getFailure(change, id, result))
                .toList();
        requireTrue(
                passedChecks.keySet().containsAll(evidence.checks()),
                "the evidence against change %s names a check that has not passed",
                change);
        List<LoggedBuild> checks =
                evidence.checks().stream().map(passedChecks::get).toList();
        List<LoggedBuild> checkedFailures = failures.stream()
                .filter(failure -> failure.head == change && isCoveredBy(failure, checks))
                .toList();
        requireTrue(
                !checkedFailures.isEmpty(),
                "change %s fails although no check of its failed targets has passed after a failure",
                change);
        if (result == BuildResult.LOST) {
            checkLosses(change, failures, checks);
            return;
        }
        requireTrue(
                checkedFailures.stream()
                        .anyMatch(first ->
                                failures.stream().anyMatch(second -> isRepetition(first, checks, second, failures))),
                "change %s fails without a second failure that neither an outage nor a worker explains",
                change);
        if (evidence.matchingOnly() != null) {
            checkTreesAndTargets(change, failures, checkedFailures, checks);
        }
    }

    private void checkTreesAndTargets(
            LoggedChange change,
            List<LoggedBuild> failures,
            List<LoggedBuild> checkedFailures,
            List<LoggedBuild> checks) {
        List<LoggedBuild> matchingFailures = failures.stream()
                .filter(failure -> hasMatchingTree(failure, change))
                .toList();
        List<LoggedBuild> firstFailures =
                checkedFailures.stream().filter(matchingFailures::contains).toList();
        requireTrue(
                firstFailures.stream()
                        .anyMatch(first -> matchingFailures.stream()
                                .anyMatch(second -> isRepetition(first, checks, second, matchingFailures))),
                "change %s fails without two failures whose assumptions held",
                change);
        requireTrue(
                firstFailures.stream()
                        .anyMatch(first -> matchingFailures.stream()
                                .anyMatch(second -> isRepetition(first, checks, second, matchingFailures)
                                        && failsOnCheckedTarget(second, change, checks))),
                "change %s fails for a second failure on targets that no check has passed",
                change);
    }

    /** The build of a dependent has further assumptions, which need not be decided yet, but must not be wrong on its failed target. */
    private static boolean hasMatchingTree(LoggedBuild failure, LoggedChange change) {
        List<String> namedTargets = listNamedTargets(failure);
        return (namedTargets.isEmpty() ? Stream.of(ChangeSpec.ALL_TARGETS) : namedTargets.stream())
                .anyMatch(target ->
                        failure.head == change ? failure.matchesOutcomesOn(target) : !failure.isRefutedOn(target));
    }

    /** A failure that names no target may be on any that its head shares with {@code change}. */
    private static boolean failsOnCheckedTarget(LoggedBuild failure, LoggedChange change, List<LoggedBuild> checks) {
        Predicate<String> isChecked = target -> checks.stream()
                .anyMatch(check ->
                        check.checkTargets.contains(target) || check.checkTargets.contains(ChangeSpec.ALL_TARGETS));
        List<String> namedTargets = listNamedTargets(failure);
        LoggedChange narrower = change.targets.contains(ChangeSpec.ALL_TARGETS) ? failure.head : change;
        return namedTargets.isEmpty()
                ? narrower.targets.stream().filter(failure.head::affectsTarget).allMatch(isChecked)
                : namedTargets.stream().anyMatch(isChecked);
    }

    private static List<String> listNamedTargets(LoggedBuild failure) {
        return failure.failedTargets.stream()
                .filter(failure.head.targets::contains)
                .toList();
    }

    private void observeRun(Run run, LogEvent.JobFinished finished) {
        if (finished.result().equals("passed")) {
            passStartTimesS.add(run.startedAtS);
            lastPassIndexes.merge(run.start.worker(), run.build.fundingIndex, Math::max);
        } else if (run.build.result == null) {
            // The build finishes directly after its deciding run.
            run.build.failedJob = run.start.job();
            run.build.worker = run.start.worker();
            run.build.session = run.start.session();
        }
    }

    private LoggedBuild getFailure(LoggedChange change, String id, BuildResult result) {
        Stream<LoggedBuild> dependentBuilds = state.pendingChanges.stream()
                .flatMap(head -> head.finishedBuilds.stream())
                .filter(build -> build.included.contains(change));
        Optional<LoggedBuild> failure = Stream.concat(change.finishedBuilds.stream(), dependentBuilds)
                .filter(build -> build.id.equals(id) && build.result == result)
                .findFirst();
        requireTrue(failure.isPresent(), "build %s is no valid failure with change %s in its tree", id, change);
        return failure.orElseThrow();
    }

    private static void checkLosses(LoggedChange change, List<LoggedBuild> losses, List<LoggedBuild> checks) {
        double checkedAtS =
                checks.stream().mapToDouble(check -> check.finishedAtS).min().orElseThrow();
        requireTrue(
                countSequentialBuilds(losses, Double.NEGATIVE_INFINITY) >= LOST_BUILD_COUNT
                        && countSequentialBuilds(losses, checkedAtS) >= LOST_BUILD_COUNT_AFTER_CHECK,
                "change %s fails without %s builds that were lost in a row, %s of them after a check",
                change,
                LOST_BUILD_COUNT,
                LOST_BUILD_COUNT_AFTER_CHECK);
    }

    /** Returns the largest number of {@code builds} that ran one after another from {@code startS} on. */
    private static int countSequentialBuilds(List<LoggedBuild> builds, double startS) {
        int count = 0;
        double endS = startS;
        for (LoggedBuild build : builds.stream()
                .sorted(Comparator.comparingDouble((LoggedBuild build) -> build.finishedAtS)
                        .thenComparingLong(build -> build.fundingIndex))
                .toList()) {
            if (build.fundedAtS >= endS) {
                count++;
                endS = build.finishedAtS;
            }
        }
        return count;
    }

    /** Returns whether {@code checks} started after {@code failure}, ended after it, and built its failed job and targets. */
    private static boolean isCoveredBy(LoggedBuild failure, List<LoggedBuild> checks) {
        List<String> namedTargets = listNamedTargets(failure);
        Set<String> checkedTargets = checks.stream()
                .filter(check -> check.fundingIndex > failure.fundingIndex
                        && check.finishedAtS >= failure.finishedAtS
                        && (failure.failedJob == null || check.passedJobs.contains(failure.failedJob)))
                .flatMap(check -> check.checkTargets.stream())
                .collect(Collectors.toSet());
        return checkedTargets.contains(ChangeSpec.ALL_TARGETS)
                || checkedTargets.containsAll(namedTargets.isEmpty() ? failure.head.targets : namedTargets);
    }

    /** An outage that ended both builds would also have failed each build that started between their ends, or ran at both. */
    private boolean isRepetition(
            LoggedBuild first, List<LoggedBuild> checks, LoggedBuild second, List<LoggedBuild> failures) {
        double earlierEndS = Math.min(first.finishedAtS, second.finishedAtS);
        double laterEndS = Math.max(first.finishedAtS, second.finishedAtS);
        boolean isSeparatedByPass = checks.stream().allMatch(check -> check.fundedAtS <= laterEndS)
                || !passStartTimesS.subSet(earlierEndS, true, laterEndS, true).isEmpty();
        boolean isWorkerWorking = lastPassIndexes.getOrDefault(second.worker, -1L) > first.fundingIndex
                || new SessionId(second.session).isJobSession();
        return second != first
                && Objects.equals(first.failedJob, second.failedJob)
                && isSeparatedByPass
                && (isWorkerWorking || (second.head == first.head && hasQuorum(second, failures)));
    }

    /** Returns whether enough of {@code failures} are like {@code own}, on different workers of a large farm that had passed before. */
    private boolean hasQuorum(LoggedBuild own, List<LoggedBuild> failures) {
        Map<String, LoggedBuild> failuresByWorker = new HashMap<>();
        for (LoggedBuild failure : failures) {
            boolean isAlike = listNamedTargets(own).isEmpty()
                    ? listNamedTargets(failure).isEmpty()
                    : !Collections.disjoint(listNamedTargets(own), listNamedTargets(failure));
            LoggedBuild firstPass = firstPasses.get(failure.worker);
            if (isAlike
                    && failure.jobs.isEmpty()
                    && firstPass != null
                    && firstPass.session.equals(failure.session)
                    && firstPass.finishedAtS <= failure.finishedAtS) {
                failuresByWorker.merge(failure.worker, failure, (left, right) -> left.head == own.head ? left : right);
            }
        }
        return firstPasses.size() >= MIN_QUORUM_FARM_SIZE
                && failuresByWorker.size() >= MIN_QUORUM_WORKER_COUNT
                && failuresByWorker.values().stream()
                                .filter(failure -> failure.head == own.head)
                                .count()
                        >= MIN_QUORUM_OWN_FAILURE_COUNT;
    }
}
