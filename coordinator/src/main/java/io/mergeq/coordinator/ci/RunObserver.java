package io.mergeq.coordinator.ci;

import com.google.common.primitives.Longs;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.config.Values;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CiBranch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads the checks of runs after webhooks and at intervals, and releases each slot once its run has ended. It never waits for git. */
final class RunObserver implements CiStep {
    /** One query of GitHub reads this many. On Gitea, it bounds how long a webhook waits for a poll. */
    private static final int MAX_RUNS_PER_READ = 50;

    /** Beyond one batch, polls read 10 runs a second, which is 12 of GitHub's 20 queries a minute. */
    private static final long BATCH_POLL_INTERVAL_MS = 5_000;

    /** The delay after a read that the host's rate limit has cut short. */
    private static final long DEFERRAL_DELAY_MS = 500;

    private final CiQueue queue;
    private final CiHost host;
    private final RunTracker tracker;
    private final AssumptionMonitor assumptions;
    private final OverdueRunReplacer replacer;
    private final CiSettings settings;
    private final LongSupplier clockMs;
    private final RetryState reads = new RetryState();
    private Runnable cancellationListener = () -> {};
    private long nextReadAtMs = Long.MIN_VALUE;
    private long nextPollAtMs = Long.MIN_VALUE;

    /** The message of the latest run that ended without a result, until another has one. */
    private volatile @Nullable String latestLoss;

    RunObserver(
            CiQueue queue,
            CiHost host,
            RunTracker tracker,
            AssumptionMonitor assumptions,
            CiSettings settings,
            LongSupplier clockMs) {
        this.assumptions = assumptions;
        this.queue = queue;
        this.host = host;
        this.tracker = tracker;
        this.replacer = new OverdueRunReplacer(queue, tracker);
        this.settings = settings;
        this.clockMs = clockMs;
    }

    /** Sets what to call after the runs may have changed. */
    void setCancellationListener(Runnable listener) {
        cancellationListener = listener;
    }

    Optional<String> findProblem() {
        long nowMs = clockMs.getAsLong();
        return reads.findProblem(nowMs)
                .map(error -> "the results of the team's CI cannot be read: " + error)
                .or(() -> describeOmissions(nowMs))
                .or(() -> describeInterruption(nowMs))
                .or(() -> describeDelays(nowMs))
                .or(() -> describeSilence(nowMs))
                .or(() -> describeUnconfirmedStop(nowMs))
                .or(() -> Optional.ofNullable(latestLoss));
    }

    @Override
    public long runStep() {
        CiQueueState state = CiQueueState.readState(queue);
        long nowMs = clockMs.getAsLong();
        assumptions.observeLedger(state.ledger());
        tracker.updateRuns(state, nowMs);
        if (state.runs().isEmpty()) {
            reads.recordSuccess();
        }
        if (!state.hasChanges()) {
            latestLoss = null;
        }
        List<Command> commands = new ArrayList<>();
        state.runs().stream()
                .filter(run -> run.ciBranch() == null && run.cancelReason() != null)
                .forEach(run -> commands.add(CiReports.createFinish(run, BuildReport.of(BuildResult.CANCELLED))));
        commands.addAll(listCommands());
        if (commands.isEmpty() && computeReadAtMs() <= nowMs) {
            readRuns(nowMs);
            commands.addAll(listCommands());
        }
        if (!commands.isEmpty()) {
            tracker.mapRuns(runs -> runs.flatMap(run -> run.findAssumedRelease().stream())
                            .toList())
                    .forEach(assumptions::recordRelease);
        } else {
            commands.addAll(replacer.listCommands(state, nowMs));
        }
        CiReports.commitReports(queue, commands);
        recordResults(commands);
        if (!commands.isEmpty()) {
            return 0;
        }
        cancellationListener.run();
        long readAtMs = computeReadAtMs();
        return readAtMs == IDLE ? IDLE : Math.max(0, readAtMs - clockMs.getAsLong());
    }

    private List<Command> listCommands() {
        return tracker.mapRuns(
                runs -> runs.flatMap(run -> run.listCommands().stream()).toList());
    }

    private long computeReadAtMs() {
        long dueAtMs = tracker.mapRuns(runs -> runs.mapToLong(run -> Math.min(run.getReadDueAtMs(), getPollAtMs(run)))
                .min()
                .orElse(IDLE));
        return Longs.max(dueAtMs, nextReadAtMs, reads.getRetryAtMs());
    }

    private long getPollAtMs(TrackedRun run) {
        return Math.max(nextPollAtMs, run.getReadAtMs() + settings.pollIntervalMs());
    }

    private void readRuns(long nowMs) {
        // A poll reads the runs that are not yet due too, so that all share the next one.
        boolean isPoll = tracker.mapRuns(runs -> runs.anyMatch(run -> getPollAtMs(run) <= nowMs));
        List<CiRun> batch = tracker.mapRuns(runs -> {
            List<TrackedRun> selected = runs.filter(run -> isPoll || run.getReadDueAtMs() <= nowMs)
                    .sorted(Comparator.comparingLong((TrackedRun run) -> Math.min(run.getReadDueAtMs(), nowMs + 1))
                            .thenComparingLong(TrackedRun::getReadAtMs))
                    .limit(MAX_RUNS_PER_READ)
                    .toList();
            selected.forEach(TrackedRun::clearReadRequest);
            return selected.stream().map(run -> run.run).toList();
        });
        Map<CiRun, CiObservation> observations = Map.of();
        try {
            observations = host.readObservations(batch);
            reads.recordSuccess();
        } catch (CodeHostException e) {
            reads.recordFailure(String.valueOf(e.getMessage()), clockMs.getAsLong());
        }
        for (CiRun run : batch) {
            CiObservation observation = observations.get(run);
            if (observation != null) {
                tracker.recordObservation(observation, nowMs);
            } else {
                tracker.updateRun(run.commit(), tracked -> tracked.recordOmittedRead(nowMs));
            }
        }
        nextReadAtMs = nowMs
                + Math.max(settings.minReadIntervalMs(), observations.size() < batch.size() ? DEFERRAL_DELAY_MS : 0);
        if (isPoll) {
            nextPollAtMs = nowMs + Math.min(settings.pollIntervalMs(), BATCH_POLL_INTERVAL_MS);
        }
    }

    private void recordResults(List<Command> commands) {
        for (Command command : commands) {
            if (command instanceof Command.FinishCiRun finish) {
                if (finish.report().result().isConclusive()) {
                    latestLoss = null;
                } else if (!finish.report().message().isEmpty()) {
                    latestLoss = "run " + finish.run() + " gave no result: "
                            + finish.report().message();
                }
            }
        }
    }

    private Optional<String> describeOmissions(long nowMs) {
        return tracker.mapRuns(runs -> runs.filter(run -> run.isOmittedSince(nowMs - settings.startTimeoutMs()))
                .findFirst()
                .map(run -> "the results of run " + run.getId() + " have not been read for "
                        + Values.formatDuration(Duration.ofMillis(settings.startTimeoutMs()))
                        + ", because of the code host's rate limits or its errors for commit " + run.run.commit()));
    }

    /** A release is no lasting remedy, because the next failed run keeps its slot in the same way. */
    private Optional<String> describeInterruption(long nowMs) {
        return tracker.mapRuns(runs -> runs.filter(TrackedRun::isInterrupted)
                .flatMap(run -> run
                        .findDelay(nowMs)
                        .map(
                                delay -> "run " + run.getId() + " keeps its slot: " + delay
                                        + ". If your CI starts no further check after one has failed, run 'mergeq connect --ci-fail-fast'")
                        .stream())
                .findFirst());
    }

    private Optional<String> describeDelays(long nowMs) {
        List<String> delays = tracker.mapRuns(runs -> runs.flatMap(
                        run -> run.findDelay(nowMs).map(delay -> run.run.branch() + ": " + delay).stream())
                .toList());
        return delays.stream()
                .findFirst()
                .map(
                        first -> "the team's CI has not started " + delays.size()
                                + (delays.size() == 1 ? " run" : " runs")
                                + " within " + Values.formatDuration(Duration.ofMillis(settings.startTimeoutMs()))
                                + " ("
                                + first + "). Make it build " + CiBranch.NAME_PREFIX
                                + "* and report these checks. If it never will, find the runs with 'mergeq ci runs --all-queues', and run 'mergeq ci release RUN...'");
    }

    /** GitHub may take 5 minutes to stop a workflow, which is the default start timeout. */
    private Optional<String> describeUnconfirmedStop(long nowMs) {
        return tracker.mapRuns(runs -> runs.filter(run -> run.isStoppingSince(nowMs - 2 * settings.startTimeoutMs()))
                .findFirst()
                .map(run -> "the team's CI was asked to stop run " + run.getId()
                        + ", but has not confirmed its end. If it no longer executes it, run 'mergeq ci release "
                        + run.getId() + "'"));
    }

    /** Without a timeout, nothing ends a run whose CI has died. */
    private Optional<String> describeSilence(long nowMs) {
        if (settings.timeoutMs().isPresent()) {
            return Optional.empty();
        }
        long maxSilenceMs = tracker.computeMaxSilenceMs();
        return tracker.mapRuns(runs -> runs.flatMap(run -> run
                        .findSilence(nowMs, maxSilenceMs)
                        .map(checks -> "the team's CI has reported nothing about run " + run.getId() + " for "
                                + Values.formatDuration(Duration.ofSeconds(maxSilenceMs / 1_000)) + ": " + checks
                                + ". If the CI is down, restart it. If it has lost the run, run 'mergeq ci release "
                                + run.getId() + "'")
                        .stream())
                .findFirst());
    }
}
