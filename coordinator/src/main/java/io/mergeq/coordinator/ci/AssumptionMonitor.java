package io.mergeq.coordinator.ci;

import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.codehost.ci.CiRunState;
import io.mergeq.core.command.Command;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.model.CiBranch;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Watches the runs whose slots were released only because of an operator's statement about the CI. If one of them refutes that statement,
 * it is charged again, and the statement releases no further slot under this leader. Thread-safe.
 */
final class AssumptionMonitor implements CiStep {
    /** The times after a release at which its run is read without a webhook. */
    private static final List<Long> POLL_DELAYS_MS = List.of(15_000L, 60_000L, 240_000L);

    private static final long RETRY_DELAY_MS = 15_000;
    private static final int MAX_RELEASE_COUNT = 2_000;
    private static final int MAX_RUNS_PER_READ = 50;

    /** A statement about the CI that ends runs without evidence. */
    enum Assumption {
        FAIL_FAST,
        TIMEOUT
    }

    /** The end of {@code run}, whose last read has shown {@code state}. */
    record Release(Assumption assumption, CiBranch branch, CiRun run, CiRunState state) {
        /** A rerun by hand refutes nothing, so this requires that no reported check has started again. */
        boolean isRefutedBy(CiRunState current) {
            int addedAttemptCount = current.attemptCount() - state.attemptCount();
            if (assumption == Assumption.TIMEOUT) {
                return addedAttemptCount == 0
                        && state.openJobs().keySet().stream()
                                .anyMatch(check -> current.checks().get(check) == CheckState.PASSED);
            }
            long startedCount = state.listUnreportedChecks().stream()
                    .map(current.checks()::get)
                    .filter(check -> check.isOpen() || check == CheckState.PASSED || check == CheckState.FAILED)
                    .count();
            return startedCount > 0
                    && addedAttemptCount <= startedCount
                    && current.hasStoppedCheck()
                    && !current.hasRestartedCheck();
        }

        boolean hasNewJob(CiRunState current) {
            return !current.openJobs().isEmpty()
                    && (current.attemptCount() > state.attemptCount()
                            || current.openJobs().containsValue(CheckState.QUEUED));
        }
    }

    private record Watch(Release release, long releasedAtMs, long readAtMs) {}

    private final CiQueue queue;
    private final CiHost host;
    private final LongSupplier clockMs;
    private final Map<String, Watch> watchesByCommit = new LinkedHashMap<>();
    private final Map<Assumption, String> branchesByRefutedAssumption = new EnumMap<>(Assumption.class);
    private Runnable readListener = () -> {};

    AssumptionMonitor(CiQueue queue, CiHost host, LongSupplier clockMs) {
        this.queue = queue;
        this.host = host;
        this.clockMs = clockMs;
    }

    /** Sets what to call when a step may be due. */
    void setReadListener(Runnable listener) {
        readListener = listener;
    }

    synchronized boolean isTrusted(Assumption assumption) {
        return !branchesByRefutedAssumption.containsKey(assumption);
    }

    synchronized void recordRelease(Release release) {
        long nowMs = clockMs.getAsLong();
        watchesByCommit.put(release.run.commit(), new Watch(release, nowMs, nowMs + POLL_DELAYS_MS.get(0)));
        if (watchesByCommit.size() > MAX_RELEASE_COUNT) {
            watchesByCommit.remove(watchesByCommit.keySet().iterator().next());
        }
        readListener.run();
    }

    /** Reads the run of {@code commit}, if that is watched. */
    void observeWebhook(String commit) {
        if (scheduleRead(commit, clockMs.getAsLong())) {
            readListener.run();
        }
    }

    synchronized Optional<String> findProblem() {
        return branchesByRefutedAssumption.entrySet().stream()
                .findFirst()
                .map(
                        refuted -> refuted.getKey() == Assumption.FAIL_FAST
                                ? "--ci-fail-fast is wrong, and frees no further slot: the team's CI has started a check of "
                                        + refuted.getValue()
                                        + " after another had failed. Run 'mergeq connect --no-ci-fail-fast'"
                                : "--ci-timeout is too short, and frees no further slot: a check of "
                                        + refuted.getValue()
                                        + " has passed after it. Run 'mergeq connect' with the time at which your CI stops a check");
    }

    @Override
    public long runStep() {
        long nowMs = clockMs.getAsLong();
        List<Release> releases = takeDueReleases(nowMs);
        if (!releases.isEmpty()) {
            Map<CiRun, CiRunState> states = readStates(releases);
            for (Release release : releases) {
                CiRunState state = states.get(release.run);
                if (state == null) {
                    scheduleRead(release.run.commit(), nowMs + RETRY_DELAY_MS);
                } else {
                    compareState(release, state);
                }
            }
        }
        return computeDelayMs();
    }

    private Map<CiRun, CiRunState> readStates(List<Release> releases) {
        try {
            return host.readStates(releases.stream().map(Release::run).toList());
        } catch (CodeHostException e) {
            return Map.of();
        }
    }

    private void compareState(Release release, CiRunState state) {
        synchronized (this) {
            if (release.isRefutedBy(state)) {
                branchesByRefutedAssumption.putIfAbsent(release.assumption, release.run.branch());
            }
        }
        Command charge = new Command.ChargeCiBranch(release.branch);
        if (release.hasNewJob(state)
                && CommandVersions.findRejection(
                                charge, CiQueueState.readState(queue).rulesVersion())
                        == null) {
            queue.executeCommands(List.of(charge));
        } else if (!state.hasEnded()) {
            return;
        }
        synchronized (this) {
            watchesByCommit.remove(release.run.commit());
        }
    }

    private synchronized boolean scheduleRead(String commit, long timeMs) {
        return watchesByCommit.computeIfPresent(
                        commit,
                        (unused, watch) ->
                                new Watch(watch.release, watch.releasedAtMs, Math.min(watch.readAtMs, timeMs)))
                != null;
    }

    /** Returns the releases to read now, and schedules their next polls. */
    private synchronized List<Release> takeDueReleases(long nowMs) {
        List<Watch> dueWatches = watchesByCommit.values().stream()
                .filter(watch -> watch.readAtMs <= nowMs)
                .limit(MAX_RUNS_PER_READ)
                .toList();
        for (Watch watch : dueWatches) {
            long readAtMs = POLL_DELAYS_MS.stream()
                    .map(delayMs -> watch.releasedAtMs + delayMs)
                    .filter(timeMs -> timeMs > nowMs)
                    .findFirst()
                    .orElse(IDLE);
            watchesByCommit.put(watch.release.run.commit(), new Watch(watch.release, watch.releasedAtMs, readAtMs));
        }
        return dueWatches.stream().map(Watch::release).toList();
    }

    private synchronized long computeDelayMs() {
        long readAtMs = watchesByCommit.values().stream()
                .mapToLong(Watch::readAtMs)
                .min()
                .orElse(IDLE);
        return readAtMs == IDLE ? IDLE : Math.max(0, readAtMs - clockMs.getAsLong());
    }
}
