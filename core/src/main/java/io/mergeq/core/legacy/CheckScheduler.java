package io.mergeq.core.legacy;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionState;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.FailureConfirmation;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Funds the builds that attribute failures: checks of the mainline, and confirming builds of changes. They take slots ahead
 * of the planner. The number of running checks is bounded, and one check covers the targets of many failures.
 */
final class CheckScheduler {
    /** Baseline checks take at most one slot in this many of a large budget. */
    private static final int SLOTS_PER_CHECK = 64;

    private static final int SMALL_BUDGET_SLOTS_PER_CHECK = 4;
    private static final int SMALL_BUDGET_MAX_CHECKS = 12;

    /** The ratio of the limit on baseline checks to the limit on each other purpose. */
    private static final int BASELINES_PER_OTHER_CHECK = 3;

    private static final int BUILDS_PER_PERIODIC_CHECK = 32;
    private static final int MAX_PERIODIC_CHECKS = 8;

    /** A quiet queue spends free slots on checks, so that one starts between the first build of a change and its hedge. */
    private static final int FREE_SLOTS_PER_PERIODIC_CHECK = 32;

    private static final int MAX_IDLE_PERIODIC_CHECKS = 24;

    /** A periodic check that runs longer is cancelled, unless a failure waits for it. */
    private static final int MAX_PERIODIC_BUILD_DURATIONS = 2;

    private final QueueState state;
    private final AttributionState attribution;
    private final BuildManager builds;

    CheckScheduler(QueueState state, BuildManager builds) {
        this.state = state;
        this.attribution = state.attribution;
        this.builds = builds;
    }

    private int getCheckLimit(Purpose purpose) {
        if (purpose == Purpose.PERIODIC) {
            return Math.max(
                    Math.min(
                            MAX_PERIODIC_CHECKS, state.ledger.getChargedBuilds().size() / BUILDS_PER_PERIODIC_CHECK),
                    Math.min(
                            MAX_IDLE_PERIODIC_CHECKS, state.ledger.getFreeSlotCount() / FREE_SLOTS_PER_PERIODIC_CHECK));
        }
        int budget = state.ledger.getBudget();
        int limit = Math.max(
                budget / SLOTS_PER_CHECK, Math.min(budget / SMALL_BUDGET_SLOTS_PER_CHECK, SMALL_BUDGET_MAX_CHECKS));
        return Math.max(1, purpose == Purpose.BASELINE ? limit : limit / BASELINES_PER_OTHER_CHECK);
    }

    void fundDueChecks() {
        fundRecoveryCheck();
        fundBaselineCheck();
        fundPeriodicCheck();
        cancelUselessChecks();
        attribution.quarantines.values().stream()
                .filter(fault -> attribution.isTimerDue(state.getTimeMs(), fault.nextCheckAtMs()))
                .sorted(Comparator.comparingLong(Fault::nextCheckAtMs))
                .toList()
                .forEach(this::fundWorkerTest);
    }

    /** Funds the confirming build of {@code change} if it needs one, and returns false if it waits for a worker. */
    boolean fundConfirmation(PendingChange change) {
        FailureConfirmation.ConfirmingWorkers workers = new LegacyConfirmation(state, change).findConfirmingWorkers();
        if (workers == null) {
            return true;
        }
        WorkerSession session = findFreeSession(List.of(workers.workerNames()));
        if (session != null) {
            builds.fundConfirmation(change, session, null);
        }
        return session != null;
    }

    private void cancelUselessChecks() {
        long maxAgeMs = MAX_PERIODIC_BUILD_DURATIONS * attribution.meanPassDurationMs;
        for (AttributionCheck check : List.copyOf(attribution.runningChecks.values())) {
            Build build = Objects.requireNonNull(state.ledger.findChargedBuild(check.build()));
            if (build.getRecord().state() != BuildState.RUNNING
                    || check.purpose() == Purpose.RECOVERY
                    || check.purpose() == Purpose.WORKER_TEST) {
                continue;
            }
            boolean isOverdue = check.purpose() == Purpose.PERIODIC
                    && attribution.isTimerDue(state.getTimeMs(), check.fundedAtMs() + maxAgeMs);
            if (isOverdue && isBelowLimit(Purpose.BASELINE) && isAwaited(check)) {
                attribution.runningChecks.put(check.build(), check.withPurpose(Purpose.BASELINE));
            } else if (isOverdue || state.getPendingChanges().isEmpty()) {
                builds.requestCancel(build, CancelReason.PREEMPTED);
            }
        }
    }

    private boolean isAwaited(AttributionCheck check) {
        return state.getPendingChanges().stream()
                .flatMap(change -> LegacyFailures.listFailures(change).stream())
                .anyMatch(failure -> failure.isCoveredBy(check));
    }

    private void fundPeriodicCheck() {
        if (attribution.meanPassDurationMs == 0 || attribution.outage != null || !hasSlotFor(Purpose.PERIODIC)) {
            return;
        }
        long previousAtMs = streamRunningChecks(Purpose.PERIODIC)
                .mapToLong(AttributionCheck::fundedAtMs)
                .max()
                .orElse(0);
        if (state.getTimeMs() < previousAtMs + attribution.meanPassDurationMs / getCheckLimit(Purpose.PERIODIC)) {
            return;
        }
        WorkerSession session = findSession(Purpose.PERIODIC, Set.of());
        List<ChangeSpec> heads = state.ledger.getChargedBuilds().stream()
                .filter(build -> !build.isCheck()
                        && !build.getHead().resolved
                        && build.getSpec().fundedAtMs() >= previousAtMs)
                .map(Build::getHead)
                .distinct()
                .map(PendingChange::getSpec)
                .toList();
        if (session != null && !heads.isEmpty()) {
            TargetSet targets = new TargetSet();
            heads.forEach(head -> targets.addAll(head.targets()));
            fundCheck(Purpose.PERIODIC, targets.toList(), heads.get(0).id(), session);
        }
    }

    /** While changes wait, recovery checks overlap, so that one starts soon after the recovery. */
    private void fundRecoveryCheck() {
        Fault fault = attribution.mainlineFault;
        if (fault == null
                || !attribution.isTimerDue(state.getTimeMs(), fault.nextCheckAtMs())
                || (state.mainline.heldChanges.getChanges().isEmpty()
                        && streamRunningChecks(Purpose.RECOVERY).anyMatch(fault::isClearedBy))) {
            return;
        }
        WorkerSession session = findSession(Purpose.RECOVERY, Set.of(fault.workerName()));
        if (session != null) {
            fundCheck(Purpose.RECOVERY, fault.targets(), fault.trigger(), session);
            long nextAtMs = state.getTimeMs() + attribution.meanPassDurationMs / getCheckLimit(Purpose.RECOVERY);
            attribution.mainlineFault = Faults.setNextCheck(fault, nextAtMs);
            attribution.setTimer(nextAtMs);
        }
    }

    private void fundBaselineCheck() {
        if (attribution.uncheckedChanges.isEmpty()
                || !hasSlotFor(Purpose.BASELINE)
                || !(hasSpareCapacity() || attribution.isTimerDue(state.getTimeMs(), attribution.nextBaselineAtMs))) {
            return;
        }
        List<AttributionCheck> checks = attribution.listUsableChecks();
        List<BuildFailure> failures = attribution.uncheckedChanges.stream()
                .flatMap(id -> Stream.ofNullable(state.findPendingChange(id)))
                .flatMap(change -> LegacyFailures.listFailures(change).stream())
                .filter(failure -> checks.stream().noneMatch(failure::isCoveredBy)
                        && !attribution.hasMainlineFaultOn(failure.getTargets())
                        && !state.mainline.unverifiedTargets.intersects(failure.getTargets()))
                .toList();
        if (!failures.isEmpty()) {
            WorkerSession session = findSession(
                    Purpose.BASELINE,
                    failures.stream().map(BuildFailure::getWorkerName).collect(Collectors.toSet()));
            if (session == null) {
                return;
            }
            TargetSet targets = new TargetSet();
            failures.forEach(failure -> targets.addAll(failure.getTargets()));
            fundCheck(
                    Purpose.BASELINE,
                    targets.toList(),
                    failures.get(0).build().getSpec().head(),
                    session);
            attribution.nextBaselineAtMs = state.getTimeMs() + PassSamples.getShortIntervalMs(attribution);
            attribution.unconfirmedChanges.addAll(attribution.uncheckedChanges);
        }
        attribution.uncheckedChanges.clear();
    }

    private void fundWorkerTest(Fault fault) {
        WorkerSession session = hasSlotFor(Purpose.WORKER_TEST) ? findQuarantinedSession(fault.workerName()) : null;
        if (session != null) {
            fundCheck(Purpose.WORKER_TEST, fault.targets(), fault.trigger(), session);
            attribution.quarantines.put(fault.workerName(), Faults.setNextCheck(fault, Long.MAX_VALUE));
        }
    }

    /** A check waits for a worker without recent failures, because a failing worker is the first to have a free slot. */
    private @Nullable WorkerSession findSession(Purpose purpose, Set<String> avoidedWorkers) {
        Predicate<String> isOtherWorker = name -> !avoidedWorkers.contains(name);
        Predicate<String> isPassing =
                name -> attribution.getHealth(name).streak().score() == 0;
        return hasSlotFor(purpose)
                ? findFreeSession(List.of(isOtherWorker.and(isPassing), isPassing, isOtherWorker))
                : null;
    }

    private @Nullable WorkerSession findFreeSession(List<Predicate<String>> preferredWorkers) {
        return state.ledger.findPreferredSession(null, preferredWorkers, session -> true);
    }

    private @Nullable WorkerSession findQuarantinedSession(String workerName) {
        return state.ledger
                .getCluster()
                .streamTestSessions(workerName)
                .findFirst()
                .orElse(null);
    }

    private boolean hasSlotFor(Purpose purpose) {
        return state.ledger.countUnusedBudget() > 0 && isBelowLimit(purpose);
    }

    private boolean isBelowLimit(Purpose purpose) {
        return streamRunningChecks(purpose).count() < getCheckLimit(purpose);
    }

    private boolean hasSpareCapacity() {
        return 2L * state.ledger.getFreeSlotCount() >= state.ledger.getBudget()
                && 2 * streamRunningChecks(Purpose.BASELINE).count() < getCheckLimit(Purpose.BASELINE);
    }

    private Stream<AttributionCheck> streamRunningChecks(Purpose purpose) {
        return attribution.runningChecks.values().stream().filter(check -> check.purpose() == purpose);
    }

    private void fundCheck(Purpose purpose, List<String> targets, ChangeId trigger, WorkerSession session) {
        BuildId build = builds.fundMainlineCheck(targets, session).getId();
        attribution.runningChecks.put(
                build, new AttributionCheck(build, purpose, session.workerName(), state.getTimeMs(), targets, trigger));
    }
}
