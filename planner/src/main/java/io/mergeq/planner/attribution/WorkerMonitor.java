package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.StopReason;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes a worker out of service when its builds keep failing, and discards those failures. It returns once a build that was
 * funded after them passes on it, which {@link RecoveryChecks} keeps trying. With required jobs, all of this is separate for
 * each job of a worker, so the maps have {@linkplain BuildFailure#getWorkerKey worker keys}.
 */
final class WorkerMonitor implements Monitor {
    private static final int MIN_QUARANTINE_SCORE = 5;
    private static final int MAX_QUARANTINE_SCORE = 15;

    /** The tolerated probability that the builds after a pass quarantine a healthy worker. */
    private static final double FALSE_QUARANTINE_PROBABILITY = 1e-6;

    private static final int PRIOR_PASS_COUNT = 20;
    private static final int RATE_WINDOW_PASSES = 500;

    /** The points for an infrastructure error, and for a failure of a path that then passes on another worker. */
    private static final int WORKER_ERROR_POINTS = 2;

    /** Without a pass elsewhere, at most one worker in this many is quarantined, since the cause may be a short outage. */
    private static final int WORKERS_PER_QUARANTINE = 3;

    /** The failures of one worker since its latest pass. */
    private static final class Streak {
        private int score;

        /** The failed commands that have scored a point. */
        private final List<BuildFailure> failedCommands = new ArrayList<>();

        /** The suspects of the failures that have scored. */
        private final Set<ChangeId> suspects = new HashSet<>();

        /** The failures that a pass of the same path has contradicted. Each counts once. */
        private final Set<BuildId> contradictedBuilds = new HashSet<>();
    }

    private final QueueView queue;
    private final AttributionView attribution;
    private final FailureIndex failures;
    private final Map<String, Streak> streaks = new HashMap<>();

    /** The failure that completed the streak of each worker that is not quarantined yet. */
    private final Map<String, BuildFailure> candidates = new LinkedHashMap<>();

    /** The workers that have failed a check since their latest pass, also if the mainline may have been the cause. */
    private final Set<String> checkFailingWorkers = new HashSet<>();

    private boolean mayDiscard = true;

    /** The last build that was funded before the latest outage ended. It may fail long after that end. */
    private long lastOutageBuildId;

    /** The mean score of a worker at its passes, which defects and flakes cause. */
    private double meanHealthyScore;

    private long passCount = PRIOR_PASS_COUNT;

    WorkerMonitor(QueueView queue, FailureIndex failures) {
        this.queue = queue;
        this.attribution = queue.getAttribution();
        this.failures = failures;
        failures.streamFailures().filter(this::isAfterLastPass).forEach(this::addFailure);
    }

    /** A build that is lost with its session, by a shutdown or after a cancel request says nothing about other failures. */
    static boolean isWorkerError(QueueView queue, Build build) {
        BuildRecord record = build.getRecord();
        return record.result() == BuildResult.LOST
                && record.cancelReason() == null
                && Objects.requireNonNull(record.completion()).report().stopReason() == StopReason.NONE
                && queue.getLedger().findSession(record.spec().session()) != null;
    }

    boolean hasRecentFailure(String workerKey) {
        return streaks.containsKey(workerKey) || hasFailedCheck(workerKey);
    }

    boolean hasFailedCheck(String workerKey) {
        return checkFailingWorkers.contains(workerKey);
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        if (failure != null) {
            addFailure(failure);
            if (build.getKind() == BuildKind.MAINLINE_CHECK) {
                checkFailingWorkers.add(failure.getWorkerKey());
            }
        } else if (build.getRecord().result() == BuildResult.PASSED) {
            if (!build.hasJobs()) {
                recordPass(build.getSpec().workerName());
            }
            // A change that this pass has landed still lists its builds.
            build.getMembers().stream()
                    .flatMap(member -> member.getBuilds().stream())
                    .filter(earlier -> isWorkerError(queue, earlier)
                            || (BuildFailure.hasFailedCommand(earlier)
                                    && earlier.getRecord().cancelReason() != CancelReason.INVALIDATED))
                    .map(BuildFailure::of)
                    .filter(earlier ->
                            isAfterLastPass(earlier) && earlier.build().hasSamePath(build))
                    .forEach(this::addContradiction);
        }
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof AttributionEvent.WorkerQuarantined quarantined) {
            clearStreak(quarantined.workerName());
            mayDiscard = true;
        } else if (event instanceof QueueEvent.SessionClosed closed) {
            String name = closed.session().workerName();
            clearStreak(name);
            queue.getLedger()
                    .getJobs()
                    .getRequiredJobs()
                    .forEach(job -> clearStreak(WorkerSession.createWorkerKey(name, job.name())));
        } else if (event instanceof QueueEvent.JobUpdated updated
                && updated.run().result() == BuildResult.PASSED) {
            recordPass(updated.run().spec().getWorkerKey());
        } else if (event instanceof AttributionEvent.OutageBegan || event instanceof QueueEvent.JobsRequired) {
            streaks.clear();
            candidates.clear();
        } else if (event instanceof AttributionEvent.OutageEnded) {
            lastOutageBuildId = queue.getLastBuildId();
        }
    }

    @Override
    public void proposeCommands(Round round) {
        Map<String, Fault> quarantines = attribution.getQuarantines();
        if (mayDiscard) {
            mayDiscard = !quarantines.isEmpty()
                    && failures.discardFailures(
                            round,
                            failure -> quarantines.containsKey(failure.getWorkerKey()) && isAfterLastPass(failure));
        }
        for (Fault fault : quarantines.values()) {
            if (!mayDiscard && (hasPassedSince(fault) || hasOtherCause(fault.targets()))) {
                round.commands.add(new AttributionCommand.ReinstateWorker(fault.getWorkerKey()));
            }
        }
        if (!candidates.isEmpty()) {
            proposeQuarantine(round);
        }
    }

    /** Proposes at most one, because each changes whether the next is allowed. */
    private void proposeQuarantine(Round round) {
        for (BuildFailure failure : List.copyOf(candidates.values())) {
            String name = failure.getWorkerKey();
            if (isQuarantineAllowed(failure) && !hasOtherCause(failure.getTargets())) {
                round.commands.add(new AttributionCommand.QuarantineWorker(
                        failure.getWorkerName(),
                        failure.getId(),
                        failure.getTargets(),
                        failure.build().getSpec().head(),
                        failure.getJob()));
                return;
            }
            candidates.remove(name);
        }
    }

    private boolean isQuarantineAllowed(BuildFailure failure) {
        SlotLedger ledger = queue.getLedger();
        return !Objects.requireNonNull(streaks.get(failure.getWorkerKey()))
                        .contradictedBuilds
                        .isEmpty()
                || (WORKERS_PER_QUARANTINE * (attribution.getQuarantines().size() + 1)
                                <= ledger.getSessions().size()
                        && ledger.hasActiveWorker(failure.getJob(), name -> !name.equals(failure.getWorkerName())));
    }

    private void addFailure(BuildFailure failure) {
        String name = failure.getWorkerKey();
        if (attribution.getQuarantines().containsKey(name)) {
            mayDiscard = true;
        } else if (!hasOtherCause(failure.getTargets())
                && failure.getId().value() > lastOutageBuildId
                && queue.getLedger().findSession(failure.build().getSpec().session()) != null) {
            Streak streak = streaks.computeIfAbsent(name, unused -> new Streak());
            int pointCount = 0;
            if (streak.score < MAX_QUARANTINE_SCORE && addSuspects(streak, failure)) {
                boolean hasFailedCommand = BuildFailure.hasFailedCommand(failure.build());
                pointCount = hasFailedCommand ? 1 : WORKER_ERROR_POINTS;
                if (hasFailedCommand) {
                    streak.failedCommands.add(failure);
                }
            }
            addPoints(streak, failure, pointCount);
        }
    }

    /** Returns false if the defect that explains an earlier failure of {@code streak} may also explain {@code failure}. */
    private static boolean addSuspects(Streak streak, BuildFailure failure) {
        List<ChangeId> suspects = FailureSuspects.listSuspects(failure);
        return Collections.disjoint(streak.suspects, suspects) && streak.suspects.addAll(suspects);
    }

    private void addContradiction(BuildFailure failure) {
        Streak streak = streaks.get(failure.getWorkerKey());
        if (streak != null
                && failure.getId().value() > lastOutageBuildId
                && streak.contradictedBuilds.size() < MAX_QUARANTINE_SCORE
                && streak.contradictedBuilds.add(failure.getId())) {
            addPoints(streak, failure, WORKER_ERROR_POINTS);
        }
    }

    /** A test of the worker repeats the build of a change, so the failure of a check only adds its points. */
    private void addPoints(Streak streak, BuildFailure failure, int pointCount) {
        streak.score += pointCount;
        if (isQuarantineDue(streak) && failure.build().getKind() != BuildKind.MAINLINE_CHECK) {
            candidates.put(failure.getWorkerKey(), failure);
        }
    }

    /**
     * Defects fail a build sooner than it can pass, so when many builds start at once, every worker begins with a streak. A failure
     * that a defect explains therefore counts only toward {@link #MAX_QUARANTINE_SCORE}.
     */
    private boolean isQuarantineDue(Streak streak) {
        double minScore = computeQuarantineScore();
        return streak.score >= MAX_QUARANTINE_SCORE
                || (streak.score >= minScore
                        && streak.score
                                        - streak.failedCommands.stream()
                                                .filter(failure -> !streak.contradictedBuilds.contains(failure.getId())
                                                        && isRepeatedElsewhere(failure))
                                                .count()
                                >= minScore);
    }

    /** Returns whether the head of {@code failure} has failed alike on another worker, which does no worse than most. */
    private boolean isRepeatedElsewhere(BuildFailure failure) {
        return failure.build().getMembers().stream()
                .flatMap(member -> member.getConclusiveBuilds().stream())
                .filter(BuildFailure::hasFailedCommand)
                .map(BuildFailure::of)
                .filter(other -> !other.getWorkerName().equals(failure.getWorkerName())
                        && Objects.equals(other.getJob(), failure.getJob())
                        && other.hasCommonFailedTarget(failure)
                        && !attribution.getQuarantines().containsKey(other.getWorkerKey()))
                .anyMatch(other -> !streaks.containsKey(other.getWorkerKey()) || doMostOtherWorkersFail(failure));
    }

    private boolean doMostOtherWorkersFail(BuildFailure failure) {
        SlotLedger ledger = queue.getLedger();
        List<String> otherKeys = ledger.streamActiveSessions()
                .filter(session -> ledger.acceptsJob(session, failure.getJob()))
                .map(session -> WorkerSession.createWorkerKey(session.workerName(), failure.getJob()))
                .filter(key -> !key.equals(failure.getWorkerKey()))
                .distinct()
                .toList();
        return 2 * otherKeys.stream().filter(streaks::containsKey).count() > otherKeys.size();
    }

    /** Assumes that the score of a healthy worker has a geometric distribution. */
    private double computeQuarantineScore() {
        double pointProbability = meanHealthyScore / (1 + meanHealthyScore);
        double score = Math.log(FALSE_QUARANTINE_PROBABILITY) / Math.log(pointProbability);
        return Math.max(MIN_QUARANTINE_SCORE, Math.min(MAX_QUARANTINE_SCORE, score));
    }

    private void recordPass(String workerKey) {
        Streak streak = streaks.get(workerKey);
        int score = streak == null ? 0 : streak.score;
        meanHealthyScore += (score - meanHealthyScore) / Math.min(++passCount, RATE_WINDOW_PASSES);
        clearStreak(workerKey);
    }

    private void clearStreak(String workerKey) {
        streaks.remove(workerKey);
        checkFailingWorkers.remove(workerKey);
        candidates.remove(workerKey);
    }

    private boolean isAfterLastPass(BuildFailure failure) {
        return failure.getId().isAfter(attribution.getLastPassedBuild(failure.getWorkerKey()));
    }

    private boolean hasPassedSince(Fault fault) {
        return attribution.hasPassedSince(fault.getWorkerKey(), fault.build());
    }

    private boolean hasOtherCause(List<String> failedTargets) {
        return attribution.getOutage() != null || attribution.hasBreakageOn(failedTargets);
    }
}
