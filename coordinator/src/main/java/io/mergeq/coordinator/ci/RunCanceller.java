package io.mergeq.coordinator.ci;

import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.ci.CiCanceller;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.codehost.ci.PartialCancellationException;
import io.mergeq.coordinator.WriteGate;
import io.mergeq.loop.Backoff;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Asks the CI to stop the runs that are no longer needed, and whether the runs with silent checks have ended. It releases no slot itself. */
final class RunCanceller implements CiStep {
    private static final long MIN_REPEAT_INTERVAL_MS = 500;
    private static final long MAX_REPEAT_INTERVAL_MS = 15_000;
    private static final long MAX_SILENCE_MS = 30_000;

    private final CiCanceller canceller;
    private final WriteGate gate;
    private final RunTracker tracker;
    private final LongSupplier clockMs;
    private final long silenceMs;
    private final long minIntervalMs;
    private final RetryState requests = new RetryState();
    private final RetryState refusals = new RetryState();
    private final Backoff repeatBackoff = new Backoff(MIN_REPEAT_INTERVAL_MS, MAX_REPEAT_INTERVAL_MS);
    private Runnable progressListener = () -> {};
    private long nextRequestAtMs = Long.MIN_VALUE;
    private long repeatAtMs = Long.MIN_VALUE;
    private long nextInquiryAtMs = Long.MIN_VALUE;

    RunCanceller(CiCanceller canceller, WriteGate gate, RunTracker tracker, CiSettings settings, LongSupplier clockMs) {
        this.gate = gate;
        this.canceller = canceller;
        this.tracker = tracker;
        this.clockMs = clockMs;
        this.silenceMs = Math.min(MAX_SILENCE_MS, settings.startTimeoutMs() / 2);
        // A canceller may read the runs from the code host, and must leave most of that rate limit to their results.
        this.minIntervalMs = 4 * settings.minReadIntervalMs();
    }

    /** Sets what to call after a run may have ended. */
    void setProgressListener(Runnable listener) {
        progressListener = listener;
    }

    Optional<String> findProblem() {
        return requests.findProblem(clockMs.getAsLong())
                .or(() -> refusals.findProblem(clockMs.getAsLong()))
                .map(error -> "the team's CI cannot be asked to stop or confirm its runs, so they keep their slots: "
                        + error);
    }

    @Override
    public long runStep() {
        long nowMs = clockMs.getAsLong();
        if (tracker.mapRuns(runs -> runs.findAny().isEmpty())) {
            requests.recordSuccess();
            refusals.recordSuccess();
            return IDLE;
        } else if (!gate.isOpen()) {
            // A restored copy must not stop the runs of the cluster that owns the repository.
            return MIN_REPEAT_INTERVAL_MS;
        }
        long allowedAtMs = Math.max(nextRequestAtMs, requests.getRetryAtMs());
        if (allowedAtMs > nowMs) {
            return allowedAtMs - nowMs;
        }
        List<CiRun> obsoleteRuns = listRuns(TrackedRun::needsCancellation);
        if (obsoleteRuns.isEmpty()) {
            refusals.recordSuccess();
        } else if (!listRuns(run -> run.needsCancellation() && !run.isCancelAttempted())
                .isEmpty()) {
            repeatBackoff.resetDelay();
            repeatAtMs = nowMs;
        }
        if (!obsoleteRuns.isEmpty() && repeatAtMs <= nowMs) {
            cancelRuns(obsoleteRuns);
            return 0;
        } else if (canceller.readsCi() && nextInquiryAtMs <= nowMs) {
            findEndedRuns(listRuns(run -> run.isSilentSince(nowMs - silenceMs)));
            return 0;
        }
        long dueAtMs =
                Math.min(obsoleteRuns.isEmpty() ? IDLE : repeatAtMs, canceller.readsCi() ? nextInquiryAtMs : IDLE);
        return dueAtMs == IDLE ? IDLE : dueAtMs - nowMs;
    }

    private List<CiRun> listRuns(Predicate<TrackedRun> filter) {
        return tracker.mapRuns(runs -> runs.filter(filter).map(run -> run.run).toList());
    }

    private void cancelRuns(List<CiRun> runs) {
        Map<CiRun, CiCanceller.Progress> progress = sendRequest(() -> requestCancellations(runs), Map.of());
        long nowMs = clockMs.getAsLong();
        runs.forEach(run ->
                tracker.updateRun(run.commit(), tracked -> tracked.recordCancellation(progress.get(run), nowMs)));
        nextRequestAtMs = nowMs
                + Math.max(
                        minIntervalMs,
                        progress.containsValue(CiCanceller.Progress.DEFERRED) ? MIN_REPEAT_INTERVAL_MS : 0);
        repeatAtMs = nowMs + repeatBackoff.takeDelayMs();
        progressListener.run();
    }

    /** An error for some runs delays no request for another, so it does not count as one of {@link #requests}. */
    private Map<CiRun, CiCanceller.Progress> requestCancellations(List<CiRun> runs) {
        try {
            Map<CiRun, CiCanceller.Progress> progress = canceller.cancelRuns(runs);
            refusals.recordSuccess();
            return progress;
        } catch (PartialCancellationException e) {
            refusals.recordFailure(String.valueOf(e.getMessage()), clockMs.getAsLong());
            return e.getProgress();
        }
    }

    private void findEndedRuns(List<CiRun> runs) {
        if (!runs.isEmpty()) {
            Set<CiRun> endedRuns = sendRequest(() -> canceller.findEndedRuns(runs), Set.of());
            long nowMs = clockMs.getAsLong();
            runs.forEach(run -> tracker.updateRun(
                    run.commit(), tracked -> tracked.recordEndReport(endedRuns.contains(run), nowMs)));
            progressListener.run();
        }
        nextInquiryAtMs = clockMs.getAsLong() + Math.max(MIN_REPEAT_INTERVAL_MS, silenceMs);
    }

    private <T> T sendRequest(Supplier<T> request, T resultOfFailure) {
        try {
            T result = request.get();
            requests.recordSuccess();
            return result;
        } catch (CodeHostException e) {
            requests.recordFailure(String.valueOf(e.getMessage()), clockMs.getAsLong());
            return resultOfFailure;
        }
    }
}
