package io.mergeq.coordinator.ci;

import com.google.common.collect.EvictingQueue;
import io.mergeq.codehost.ci.CiClient;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiRunState;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.RunRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The runs that may have been pushed, which {@link RunObserver}, {@link RunCanceller} and webhooks share. Thread-safe, and never blocks. */
final class RunTracker {
    /** Stands for the longest duration until a run has passed under this leader. */
    private static final long INITIAL_DURATION_MS = 20 * 60_000;

    /** A running check is overdue after this multiple of the longest recent duration, plus the start timeout. */
    private static final int MAX_DURATION_RATIO = 3;

    private final Queue<Long> recentPassDurationsMs = EvictingQueue.create(100);
    private final Map<String, TrackedRun> runsByCommit = new LinkedHashMap<>();

    /** How many workflows the latest passed run of each job had. No host announces that number. */
    private final Map<List<String>, Integer> workflowCountsByChecks = new HashMap<>();

    /** The latest push of each job that the CI has reported. */
    private final Map<List<String>, Long> reportedPushNumbersByChecks = new HashMap<>();

    private final CiClient client;
    private final CiSettings settings;
    private final Predicate<AssumptionMonitor.Assumption> isTrusted;
    private boolean hasReadQueue;

    /** How long the latest first report of a run took. */
    private long latestReportDelayMs;

    RunTracker(CiClient client, CiSettings settings, Predicate<AssumptionMonitor.Assumption> isTrusted) {
        this.isTrusted = isTrusted;
        this.client = client;
        this.settings = settings;
    }

    /** Replaces the runs with those of {@code state}. Those of the first call are read at once, because their webhooks went to another leader. */
    synchronized void updateRuns(CiQueueState state, long nowMs) {
        runsByCommit
                .keySet()
                .retainAll(state.streamBranches().map(CiBranch::commit).collect(Collectors.toSet()));
        for (RunRecord record : state.runs()) {
            if (record.ciBranch() != null) {
                TrackedRun run = runsByCommit.computeIfAbsent(
                        record.ciBranch().commit(),
                        unused -> new TrackedRun(
                                record,
                                client.reporter(),
                                settings,
                                client.canceller(),
                                this::getMaxPassDurationMs,
                                isTrusted,
                                state.timeMs(),
                                nowMs));
                run.updateRecord(record, state.timeMs(), nowMs);
                if (!hasReadQueue) {
                    run.requestRead(nowMs);
                }
            }
        }
        hasReadQueue = true;
    }

    /**
     * Records a read that began at {@code readAtMs}. A CI posts its statuses in order, so one that arrives late shows that those of later
     * runs are not lost. Replacing these runs would lengthen the CI's backlog until every status is too late.
     */
    synchronized void recordObservation(CiObservation observation, long readAtMs) {
        TrackedRun run = runsByCommit.get(observation.commit());
        if (run == null) {
            return;
        }
        CiRunState state = run.computeState(observation.withExpectedWorkflows(
                run.run.branch(), workflowCountsByChecks.getOrDefault(run.run.checks(), 0)));
        if (run.isLateStatus(state)) {
            runsByCommit.values().stream()
                    .dropWhile(other -> !other.equals(run))
                    .forEach(TrackedRun::forgetEndReports);
        }
        if (state.hasReport()) {
            run.findUnreportedDurationMs().ifPresent(durationMs -> latestReportDelayMs = durationMs);
            reportedPushNumbersByChecks.merge(
                    run.run.checks(),
                    Objects.requireNonNull(run.getRecord().ciBranch()).pushNumber(),
                    Math::max);
        }
        run.recordState(state, readAtMs);
        if (state.phase() == CiRunState.Phase.PASSED) {
            recentPassDurationsMs.add(run.getDurationMs());
            workflowCountsByChecks.put(
                    run.run.checks(),
                    observation.listPushWorkflows(run.run.branch()).size());
        }
    }

    /** Returns whether the CI has reported a run with the checks of {@code branch} that was pushed after it. */
    synchronized boolean hasReportedLaterPush(CiBranch branch) {
        return reportedPushNumbersByChecks.getOrDefault(branch.checks(), 0L) > branch.pushNumber();
    }

    /** Returns the time without any report after which the CI has probably lost a push. */
    synchronized long computeMaxReportDelayMs() {
        return settings.startTimeoutMs() + MAX_DURATION_RATIO * latestReportDelayMs;
    }

    /** Returns the time without a status after which a running check is a problem. */
    synchronized long computeMaxSilenceMs() {
        return settings.startTimeoutMs() + MAX_DURATION_RATIO * getMaxPassDurationMs();
    }

    private synchronized long getMaxPassDurationMs() {
        return recentPassDurationsMs.stream().max(Long::compare).orElse(INITIAL_DURATION_MS);
    }

    /** Returns the result of {@code action}, which may modify the runs but must not keep them. */
    synchronized <T> T mapRuns(Function<Stream<TrackedRun>, T> action) {
        return action.apply(runsByCommit.values().stream());
    }

    /** Applies {@code update} to the run of {@code commit}, and returns false if there is none. */
    synchronized boolean updateRun(String commit, Consumer<TrackedRun> update) {
        TrackedRun run = runsByCommit.get(commit);
        if (run != null) {
            update.accept(run);
        }
        return run != null;
    }
}
