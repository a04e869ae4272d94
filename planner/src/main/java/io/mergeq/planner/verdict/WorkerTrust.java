package io.mergeq.planner.verdict;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides on which workers a further failure is evidence against a change, and not against the worker. */
final class WorkerTrust {
    /** A CI job without a pass may run on a broken machine. If it cannot run the check itself, a verdict takes this many failures. */
    private static final int FAILURES_WITHOUT_PASSING_JOB = 5;

    private static final int FAILURES_IN_SURGE = 3;

    private final QueueView queue;
    private final SlotLedger ledger;
    private final WorkerHistory workers;
    private final CountedFailures failures;
    private final boolean isForecast;

    /** With {@code isForecast}, a worker that has several slots and still runs builds is expected to pass one. */
    WorkerTrust(QueueView queue, WorkerHistory workers, CountedFailures failures, boolean isForecast) {
        this.queue = queue;
        this.ledger = queue.getLedger();
        this.workers = workers;
        this.failures = failures;
        this.isForecast = isForecast;
    }

    /** Returns whether failing workers cannot explain both {@code repetition} and the failure of {@code baseline}. */
    boolean excludesWorkers(BuildFailure repetition, Baseline baseline) {
        return isProvenByPass(repetition, baseline) || isInQuorum(repetition);
    }

    /** While many workers fail, the first failure says little, and the trusted worker may have had a flake or been repaired since. */
    private boolean isProvenByPass(BuildFailure repetition, Baseline baseline) {
        return ranOnTrustedWorker(repetition, baseline)
                && (failures.own.size() >= FAILURES_IN_SURGE || !workers.hasSurgeSince(baseline.failure()));
    }

    /** Returns whether the worker of {@code repetition} is known to pass what has failed in {@code baseline}. */
    boolean ranOnTrustedWorker(BuildFailure repetition, Baseline baseline) {
        String workerName = repetition.getWorkerName();
        SessionId session = repetition.build().getSpec().session();
        BuildCompletion completion = repetition.build().getRecord().completion();
        if ((isForecast && (session.isJobSession() || isLikelyToPass(session)))
                || (completion != null && completion.report().hasPassedCheck())) {
            return true;
        }
        // The name of a CI job passes to another machine once its session has ended.
        boolean isUnprovenJob = session.isJobSession()
                && (ledger.findSession(session) == null || !hasPassedSince(workerName, baseline));
        // A lost build may have ended its job, and a simulated build has no check of its own.
        boolean canRunCheck = BuildFailure.hasFailedCommand(repetition.build())
                && queue.getMainline().getMode() == QueueMode.GIT;
        return isTrusted(workerName, session, baseline)
                && (!isUnprovenJob || (!canRunCheck && failures.own.size() >= FAILURES_WITHOUT_PASSING_JOB));
    }

    /**
     * Returns whether {@code repetition} is a member of a complete quorum. A change that has also passed on its targets has none,
     * because some of many builds run on broken workers.
     */
    private boolean isInQuorum(BuildFailure repetition) {
        if (!failures.own.contains(repetition)) {
            return false;
        }
        List<String> targets = repetition.namedTargets().isEmpty() ? List.of("") : repetition.namedTargets();
        return createQuorum(repetition).isComplete()
                && (isForecast
                        || targets.stream()
                                .allMatch(target -> FlakeRule.countPasses(failures.getChange(), target) == 0));
    }

    WorkerQuorum createQuorum(BuildFailure failure) {
        return new WorkerQuorum(workers, failures, failure);
    }

    /** Returns {@code repetition} if it ran on a trusted worker, and otherwise its quorum. */
    List<BuildFailure> listSupportingFailures(BuildFailure repetition, Baseline baseline) {
        return isProvenByPass(repetition, baseline)
                ? List.of(repetition)
                : Stream.concat(Stream.of(repetition), createQuorum(repetition).getMembers().stream())
                        .distinct()
                        .toList();
    }

    /** Returns the active workers on which a failure of {@code job} would repeat one of {@code baselines}. */
    Set<String> findTrustedWorkers(@Nullable String job, List<Baseline> baselines) {
        List<Baseline> jobBaselines = baselines.stream()
                .filter(baseline -> Objects.equals(baseline.failure().getJob(), job))
                .toList();
        Set<String> names = new HashSet<>();
        for (WorkerSession session : ledger.streamJobSessions(job).toList()) {
            if (jobBaselines.stream().anyMatch(baseline -> isTrusted(session.workerName(), session.id(), baseline))) {
                names.add(session.workerName());
            }
        }
        return names;
    }

    /** Returns whether no other worker could have run {@code failure}. */
    boolean ranOnOnlyWorker(BuildFailure failure) {
        return !ledger.hasActiveWorker(failure.getJob(), Predicate.not(failure.getWorkerName()::equals));
    }

    private boolean isTrusted(String workerName, SessionId session, Baseline baseline) {
        AttributionCheck check = baseline.getLastCheck();
        BuildFailure first = baseline.failure();
        boolean hasPassed = hasPassedSince(workerName, baseline);
        if (session.equals(SessionId.NONE)) {
            // The team's CI names no machine, so the check of the mainline stands for all of them.
            return true;
        } else if (workerName.equals(check.workerName())) {
            // A restart forgets its passes, and may bring a broken image. A build that is lost may have caused it.
            return hasPassed
                    || check.isCiJob()
                    || !BuildFailure.hasFailedCommand(first.build())
                    || baseline.isRunning(queue.getAttribution());
        } else if (workerName.equals(first.getWorkerName())) {
            return hasPassed && ranOnOnlyWorker(first);
        }
        // A CI job may run only one build and so never show a pass, but the jobs of one platform are equivalent.
        boolean isSamePlatform = check.isCiJob() && session.isJobSession();
        return hasPassed || (isSamePlatform && !ledger.hasActiveWorker(first.getJob(), check.workerName()::equals));
    }

    private boolean hasPassedSince(String workerName, Baseline baseline) {
        String workerKey =
                WorkerSession.createWorkerKey(workerName, baseline.failure().getJob());
        return queue.getAttribution()
                .hasPassedSince(workerKey, baseline.failure().getId());
    }

    private boolean isLikelyToPass(SessionId id) {
        WorkerSession session = ledger.findSession(id);
        return session != null
                && session.slotCount() > 1
                && ledger.getCluster().countFreeSlots(session) < session.slotCount();
    }
}
