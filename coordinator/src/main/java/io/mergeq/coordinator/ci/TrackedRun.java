package io.mergeq.coordinator.ci;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import io.mergeq.api.ApiJson;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiCanceller;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiObservation.Continuation;
import io.mergeq.codehost.ci.CiReporter;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.codehost.ci.CiRunEvaluator;
import io.mergeq.codehost.ci.CiRunState;
import io.mergeq.coordinator.ci.AssumptionMonitor.Assumption;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiStart;
import io.mergeq.core.model.RunRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What one leader has learned about a run that may have been pushed, and the rules for its end. Times are on that leader's monotonic clock.
 * {@link RunTracker} guards it.
 */
final class TrackedRun {
    private static final long NEVER = Long.MAX_VALUE;

    /** A CI can create the builds of one push some time apart, and posts the last status after the end. */
    private static final int REQUIRED_END_REPORT_COUNT = 2;

    /** How long a failed build may need to stop after an accepted request, if it posts no further status. */
    private static final long STOP_DURATION_MS = 15_000;

    final CiRun run;
    private final CiSettings settings;
    private final boolean readsCi;
    private final boolean acceptsRequests;
    private final LongSupplier maxPassDurationMs;
    private final Predicate<Assumption> isTrusted;
    private final long fundedAtMs;
    private RunRecord record;
    private @Nullable CiRunState state;
    private long timeoutAtMs = NEVER;

    /** When the latest successful read began. */
    private long readAtMs;

    /** The next read that no poll may replace. */
    private long readDueAtMs = NEVER;

    /** When the host first omitted the run from a read, since the latest successful one. */
    private long omittedAtMs = NEVER;

    /** When the CI first accepted a request to stop the run. */
    private long stopRequestedAtMs = NEVER;

    /** When the first read that showed a failed check began. */
    private long failedAtMs = NEVER;

    /** When the first read began, if it showed no report, and no later one has. */
    private long unreportedAtMs = NEVER;

    private long stateChangedAtMs;
    private CiCanceller.@Nullable Progress progress;
    private boolean isCancelAttempted;
    private int endReportCount;
    private boolean wasReportedEnded;

    /** When the CI itself confirmed the end. */
    private long endedAtMs = NEVER;

    TrackedRun(
            RunRecord record,
            CiReporter reporter,
            CiSettings settings,
            CiCanceller canceller,
            LongSupplier maxPassDurationMs,
            Predicate<Assumption> isTrusted,
            long queueTimeMs,
            long nowMs) {
        CiBranch branch = Objects.requireNonNull(record.ciBranch());
        this.run = new CiRun(
                branch.formatName(),
                branch.commit(),
                branch.checks(),
                reporter,
                Instant.ofEpochMilli(branch.createdAtMs()));
        this.settings = settings;
        this.readsCi = canceller.readsCi();
        this.acceptsRequests = !canceller.equals(CiCanceller.UNSUPPORTED);
        this.maxPassDurationMs = maxPassDurationMs;
        this.isTrusted = isTrusted;
        this.record = record;
        this.fundedAtMs = nowMs - (queueTimeMs - record.spec().startedAtMs());
        this.readAtMs = nowMs;
        this.stateChangedAtMs = nowMs;
    }

    BuildId getId() {
        return record.spec().id();
    }

    long getReadAtMs() {
        return readAtMs;
    }

    /** The queue's time is that of its latest command, so a deadline that is derived from it is late, never early. */
    void updateRecord(RunRecord newRecord, long queueTimeMs, long nowMs) {
        CiStart start = newRecord.ciStart();
        if (start != null && settings.timeoutMs().isPresent()) {
            long deadlineMs = nowMs + start.atMs() + settings.timeoutMs().getAsLong() - queueTimeMs;
            timeoutAtMs = start.equals(record.ciStart()) ? Math.min(timeoutAtMs, deadlineMs) : deadlineMs;
        }
        record = newRecord;
    }

    void requestRead(long nowMs) {
        readDueAtMs = Math.min(readDueAtMs, nowMs);
    }

    void recordOmittedRead(long nowMs) {
        omittedAtMs = Math.min(omittedAtMs, nowMs);
        requestRead(nowMs);
    }

    boolean isOmittedSince(long timeMs) {
        return omittedAtMs <= timeMs;
    }

    /** Returns when a webhook, the timeout or an end that no status announces calls for a read. */
    long getReadDueAtMs() {
        return LongStream.of(timeoutAtMs, endedAtMs, computeContinuationEndMs())
                .filter(timeMs -> timeMs > readAtMs)
                .reduce(readDueAtMs, Math::min);
    }

    /** Must precede a read, so that a webhook during it causes another. */
    void clearReadRequest() {
        readDueAtMs = NEVER;
    }

    /** Returns the state after {@code observation}. It continues from the replicated record, so a new leader forgets no result. */
    CiRunState computeState(CiObservation observation) {
        Map<String, CheckState> recordedChecks = new HashMap<>();
        Streams.forEachPair(
                run.checks().stream(),
                record.ciCheckStates().stream(),
                (check, name) -> recordedChecks.put(check, CheckState.valueOf(Ascii.toUpperCase(name))));
        if (state != null) {
            state.checks().forEach((check, own) -> recordedChecks.merge(check, own, CheckState::applyObservation));
        }
        return CiRunEvaluator.computeState(run, observation, recordedChecks);
    }

    void recordState(CiRunState newState, long startedAtMs) {
        if (!newState.equals(state)) {
            stateChangedAtMs = startedAtMs;
            endReportCount = 0;
            // A status after the confirmed end can be that of a retry, so the end must be confirmed again.
            if (state != null && newState.attemptCount() > state.attemptCount()) {
                endedAtMs = NEVER;
            }
        }
        if (newState.hasReport()) {
            unreportedAtMs = NEVER;
        } else if (state == null) {
            unreportedAtMs = startedAtMs;
        }
        state = newState;
        readAtMs = startedAtMs;
        omittedAtMs = NEVER;
        if (hasFailedCheck()) {
            failedAtMs = Math.min(failedAtMs, startedAtMs);
        }
    }

    /** Returns whether the CI should stop the run, because nothing that it can still report matters. */
    boolean needsCancellation() {
        return endedAtMs == NEVER
                && progress != CiCanceller.Progress.UNSUPPORTED
                && (record.cancelReason() != null || hasFailedCheck() || hasTimedOut());
    }

    /** {@code newProgress} is null if the request failed. */
    void recordCancellation(CiCanceller.@Nullable Progress newProgress, long nowMs) {
        isCancelAttempted |= newProgress != CiCanceller.Progress.DEFERRED;
        if (newProgress == CiCanceller.Progress.STOPPING) {
            stopRequestedAtMs = Math.min(stopRequestedAtMs, nowMs);
        }
        progress = newProgress;
        if (newProgress == CiCanceller.Progress.ENDED) {
            endedAtMs = nowMs;
        }
    }

    /** Returns whether the CI, which should confirm the end, has been stopping the run since {@code timeMs}. */
    boolean isStoppingSince(long timeMs) {
        return readsCi && stopRequestedAtMs <= timeMs;
    }

    boolean isCancelAttempted() {
        return isCancelAttempted;
    }

    /** Returns whether the checks have reported nothing since {@code timeMs}, so that a status may have been lost. */
    boolean isSilentSince(long timeMs) {
        return state != null && endedAtMs == NEVER && stateChangedAtMs <= timeMs;
    }

    /** Records whether the CI itself, when asked without a cancellation, said that the run has ended. */
    void recordEndReport(boolean hasEnded, long nowMs) {
        wasReportedEnded = hasEnded;
        endReportCount = hasEnded ? endReportCount + 1 : 0;
        if (endReportCount >= REQUIRED_END_REPORT_COUNT) {
            endedAtMs = nowMs;
        }
    }

    /** Returns whether {@code newState} has a status that arrived after the CI itself had reported the run's end. */
    boolean isLateStatus(CiRunState newState) {
        return wasReportedEnded && !newState.equals(state);
    }

    void forgetEndReports() {
        endReportCount = 0;
    }

    /** Returns the commands that record what is new about the run. */
    List<Command> listCommands() {
        List<Command> commands = new ArrayList<>();
        if (state != null) {
            List<String> checkStates =
                    state.checks().values().stream().map(ApiJson::formatEnum).toList();
            if (hasNewAttempt()
                    || !Objects.equals(state.url(), record.url())
                    || !checkStates.equals(record.ciCheckStates())) {
                commands.add(new Command.RecordCiStart(getId(), state.url(), state.attemptCount(), checkStates));
            }
        }
        findReport()
                .map(report -> CiReports.createFinish(record, report))
                .or(this::findEarlyVerdict)
                .ifPresent(commands::add);
        return commands;
    }

    /** Returns what an operator must know if the run, or one of its checks, is overdue. */
    Optional<String> findDelay(long nowMs) {
        if (state == null || state.hasEnded() || state.openJobs().containsValue(CheckState.RUNNING)) {
            return Optional.empty();
        }
        long waitMs = nowMs - (state.phase() == CiRunState.Phase.NOT_STARTED ? fundedAtMs : stateChangedAtMs);
        return Optional.of(describeChecks(state))
                .filter(checks -> waitMs >= settings.startTimeoutMs() && !checks.isEmpty());
    }

    /** Returns for how long the reads have shown no report of any kind, or nothing if one has. */
    OptionalLong findUnreportedDurationMs() {
        return unreportedAtMs == NEVER ? OptionalLong.empty() : OptionalLong.of(readAtMs - unreportedAtMs);
    }

    RunRecord getRecord() {
        return record;
    }

    /** Returns the states of the checks if one is running, and none has reported for {@code maxSilenceMs}. */
    Optional<String> findSilence(long nowMs, long maxSilenceMs) {
        return state != null
                        && state.openJobs().containsValue(CheckState.RUNNING)
                        && nowMs - stateChangedAtMs >= maxSilenceMs
                ? Optional.of(describeChecks(state))
                : Optional.empty();
    }

    /** Returns the time from the run's funding to its latest status. */
    long getDurationMs() {
        return stateChangedAtMs - fundedAtMs;
    }

    boolean isInterrupted() {
        return state != null && state.isInterrupted();
    }

    /** Returns the release among {@link #listCommands}, if it rests on an assumption instead of the CI's reports. */
    Optional<AssumptionMonitor.Release> findAssumedRelease() {
        if (state == null || endedAtMs != NEVER || findReport().isEmpty()) {
            return Optional.empty();
        }
        CiRunState ended = state;
        return findAssumption(ended)
                .map(assumption -> new AssumptionMonitor.Release(
                        assumption, Objects.requireNonNull(record.ciBranch()), run, ended));
    }

    private Optional<Assumption> findAssumption(CiRunState ended) {
        if (!ended.hasEnded()) {
            return Optional.of(ended.isInterrupted() && failsFast() ? Assumption.FAIL_FAST : Assumption.TIMEOUT);
        }
        return ended.continuation() == Continuation.POSSIBLE
                        && stopRequestedAtMs == NEVER
                        && !reportsFailuresEarly(ended)
                ? Optional.of(Assumption.FINAL_FAILURE)
                : Optional.empty();
    }

    private boolean reportsFailuresEarly(CiRunState current) {
        return current.continuation() == Continuation.LIKELY || !isTrusted.test(Assumption.FINAL_FAILURE);
    }

    private boolean failsFast() {
        return settings.failsFast() && isTrusted.test(Assumption.FAIL_FAST);
    }

    private Optional<BuildReport> findReport() {
        boolean isCancelling = record.cancelReason() != null;
        if (state != null && (state.hasEnded() || (state.isInterrupted() && failsFast()))) {
            return readAtMs < computeContinuationEndMs() ? Optional.empty() : Optional.of(createResult(state));
        } else if (endedAtMs != NEVER && (isCancelling || (state != null && readAtMs >= endedAtMs))) {
            return Optional.of(createResultWithoutStatus("the CI has ended the run"));
        }
        // A CI that is down restarts its builds when it returns, so one that can be asked must confirm the end.
        boolean cannotBeConfirmed = readsCi ? progress == CiCanceller.Progress.NOT_FOUND : isCancelAttempted;
        return hasTimedOut() && cannotBeConfirmed && isTrusted.test(Assumption.TIMEOUT)
                ? Optional.of(createResultWithoutStatus("the CI's timeout has passed"))
                : Optional.empty();
    }

    /**
     * Returns the time until which the build of a failed check may continue. Unless it posts another result, it ends soon after a
     * request to stop it. Without one, a build of a CI that posts failures early lasts about as long as one that passes.
     */
    private long computeContinuationEndMs() {
        if (state == null || state.continuation() == Continuation.NONE || readsCi || endedAtMs != NEVER) {
            return Long.MIN_VALUE;
        } else if (stopRequestedAtMs != NEVER) {
            return failedAtMs > stopRequestedAtMs ? Long.MIN_VALUE : stopRequestedAtMs + STOP_DURATION_MS;
        } else if (acceptsRequests && !isCancelAttempted) {
            return NEVER;
        }
        return reportsFailuresEarly(state)
                ? Math.min(timeoutAtMs, failedAtMs + maxPassDurationMs.getAsLong())
                : Long.MIN_VALUE;
    }

    /** The required checks have decided the result, but something of the run may still execute, so the slot stays charged. */
    private Optional<Command.FinishCiRun> findEarlyVerdict() {
        return state != null && state.result() != null && record.cancelReason() == null
                ? Optional.of(new Command.FinishCiRun(
                        getId(), createResult(state), /* hasBranch= */ true, /* keepsSlot= */ true))
                : Optional.empty();
    }

    /** An interrupted run without a failed check has no result. */
    private BuildReport createResult(CiRunState decided) {
        CiRunState.Phase result = Objects.requireNonNullElse(decided.result(), CiRunState.Phase.CANCELLED);
        if (result == CiRunState.Phase.PASSED) {
            return BuildReport.of(BuildResult.PASSED);
        } else if (record.cancelReason() != null
                && (result == CiRunState.Phase.CANCELLED || progress != CiCanceller.Progress.UNSUPPORTED)) {
            // Some CI systems report a cancelled check as failed.
            return BuildReport.of(BuildResult.CANCELLED);
        }
        return result == CiRunState.Phase.FAILED
                ? createFailure(decided)
                : CiReports.createReport(
                        BuildResult.LOST, "the CI has ended the run without a result: " + describeChecks(decided));
    }

    private BuildReport createResultWithoutStatus(String cause) {
        if (state == null || record.cancelReason() != null) {
            return BuildReport.of(BuildResult.CANCELLED);
        } else if (hasFailedCheck()) {
            return createFailure(state);
        }
        // Only a run that was still running at its timeout may have hung because of its changes.
        return readsCi && stopRequestedAtMs != NEVER
                ? CiReports.createReport(
                        BuildResult.LOST, "the run exceeded the CI's timeout: " + describeChecks(state))
                : CiReports.createReport(BuildResult.CANCELLED, cause + ", but " + describeChecks(state));
    }

    private static BuildReport createFailure(CiRunState failed) {
        return CiReports.createReport(
                BuildResult.FAILED,
                failed.failedChecks().isEmpty()
                        ? "a workflow failed, and " + describeChecks(failed)
                        : "check " + String.join(", ", failed.failedChecks()) + " failed");
    }

    private boolean hasFailedCheck() {
        return state != null && !state.failedChecks().isEmpty();
    }

    private boolean hasNewAttempt() {
        CiStart start = record.ciStart();
        return state != null && state.attemptCount() > (start == null ? 0 : start.attemptCount());
    }

    /** A read after the deadline must show that no job has started since, and that none waits for a machine. */
    private boolean hasTimedOut() {
        return state != null
                && readAtMs >= timeoutAtMs
                && !hasNewAttempt()
                && !state.openJobs().containsValue(CheckState.QUEUED)
                && !mayStartUnreportedCheck(state);
    }

    /** The CI's timeout has not begun for a check that waits without a status. Actions list the jobs that wait. */
    private boolean mayStartUnreportedCheck(CiRunState current) {
        boolean endsOtherCheck =
                current.hasStoppedCheck() || !current.openJobs().isEmpty();
        return current.checks().containsValue(CheckState.UNREPORTED)
                && !(endsOtherCheck && (failsFast() || readsCi || run.reporter() instanceof CiReporter.Actions));
    }

    private static String describeChecks(CiRunState state) {
        Map<String, CheckState> states = new LinkedHashMap<>(state.checks());
        states.putAll(state.openJobs());
        return states.entrySet().stream()
                .filter(check -> check.getValue() != CheckState.PASSED)
                .map(check -> (state.checks().containsKey(check.getKey()) ? "check " : "job ")
                        + check.getKey()
                        + (check.getValue() == CheckState.UNREPORTED
                                ? " never reported"
                                : " was last reported as " + ApiJson.formatEnum(check.getValue())))
                .collect(Collectors.joining(", "));
    }
}
