package io.mergeq.coordinator.ci;

import com.google.common.collect.BiMap;
import com.google.common.collect.EnumHashBiMap;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiClient;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiReporter;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.codehost.ci.CiRunState;
import io.mergeq.core.command.Command;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.CiRefutation;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Watches the runs whose slots were released only because of a statement about the CI. If one of them refutes that statement, it is
 * charged again, and the statement releases no further slot until its setting changes. Thread-safe.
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
        TIMEOUT,
        /** A build has ended when it posts its first commit status "failure". This is the default, and has no option. */
        FINAL_FAILURE
    }

    /** The end of {@code run}, whose last read has shown {@code state}. */
    record Release(Assumption assumption, CiBranch branch, CiRun run, CiRunState state) {
        /** A rerun by hand refutes nothing, so this requires that no reported check has started again. */
        boolean isRefutedBy(CiRunState current) {
            int addedAttemptCount = current.attemptCount() - state.attemptCount();
            if (assumption == Assumption.FINAL_FAILURE) {
                return addedAttemptCount == 0
                        && current.hasEnded()
                        && !current.failedChecks().isEmpty()
                        && current.continuation() == CiObservation.Continuation.NONE;
            } else if (assumption == Assumption.TIMEOUT) {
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

        /** Once all checks have reported their ends, only a rerun by hand or a late status can follow. */
        boolean hasNewJob(CiRunState current) {
            return !state.hasEnded()
                    && !current.openJobs().isEmpty()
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

    /** The {@link CiRefutation#assumption} of each statement that the settings make. */
    private final BiMap<Assumption, String> namesByAssumption = EnumHashBiMap.create(Assumption.class);

    private Runnable readListener = () -> {};
    private boolean hasUnrecordedChange;

    AssumptionMonitor(CiQueue queue, CiClient client, CiSettings settings, LongSupplier clockMs) {
        this.queue = queue;
        this.host = client.host();
        this.clockMs = clockMs;
        if (settings.failsFast()) {
            namesByAssumption.put(Assumption.FAIL_FAST, "fail_fast");
        }
        settings.timeoutMs()
                .ifPresent(timeoutMs -> namesByAssumption.put(Assumption.TIMEOUT, "timeout_ms " + timeoutMs));
        if (client.reporter() instanceof CiReporter.Account account) {
            namesByAssumption.put(Assumption.FINAL_FAILURE, "final_failure " + account.login());
        }
    }

    /** Adopts the refutations of former leaders that apply to the current settings. It must precede any release. */
    synchronized void observeLedger(CiLedger ledger) {
        for (CiRefutation refutation : ledger.refutations()) {
            Assumption assumption = namesByAssumption.inverse().get(refutation.assumption());
            if (assumption != null) {
                branchesByRefutedAssumption.putIfAbsent(assumption, refutation.branch());
            }
        }
        if (!ledger.refutations().equals(listRefutations())) {
            hasUnrecordedChange = true;
            readListener.run();
        }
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
                .filter(refuted -> refuted.getKey() != Assumption.FINAL_FAILURE)
                .findFirst()
                .map(
                        refuted -> refuted.getKey() == Assumption.FAIL_FAST
                                ? "--ci-fail-fast is wrong, and frees no further slot: the team's CI has started a check of "
                                        + refuted.getValue()
                                        + " after another had failed. Run 'mergeq connect --no-ci-fail-fast'"
                                : "--ci-timeout is too short, and frees no further slot: a check of "
                                        + refuted.getValue()
                                        + " has passed after it. Run 'mergeq connect' with the longer time after which your CI stops a check");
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
        recordRefutations();
        return computeDelayMs();
    }

    /** If the command is lost, the next {@link #observeLedger} repeats it. */
    private void recordRefutations() {
        Command update;
        synchronized (this) {
            if (!hasUnrecordedChange) {
                return;
            }
            hasUnrecordedChange = false;
            update = new Command.SetCiRefutations(listRefutations());
        }
        tryExecuteCommand(update);
    }

    private synchronized List<CiRefutation> listRefutations() {
        return branchesByRefutedAssumption.entrySet().stream()
                .map(refuted -> new CiRefutation(
                        Objects.requireNonNull(namesByAssumption.get(refuted.getKey())), refuted.getValue()))
                .toList();
    }

    /** Returns false if the cluster's rules version lacks {@code command}. */
    private boolean tryExecuteCommand(Command command) {
        boolean isSupported = CommandVersions.findRejection(
                        command, CiQueueState.readState(queue).rulesVersion())
                == null;
        if (isSupported) {
            queue.executeCommands(List.of(command));
        }
        return isSupported;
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
            if (release.isRefutedBy(state) && isTrusted(release.assumption)) {
                branchesByRefutedAssumption.put(release.assumption, release.run.branch());
                hasUnrecordedChange = true;
            }
        }
        boolean isCharged = release.hasNewJob(state) && tryExecuteCommand(new Command.ChargeCiBranch(release.branch));
        if (isCharged || (state.hasEnded() && state.continuation() == CiObservation.Continuation.NONE)) {
            synchronized (this) {
                watchesByCommit.remove(release.run.commit());
            }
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
