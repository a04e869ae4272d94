package io.mergeq.core.attribution;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated knowledge of why builds fail. It stays empty under {@link RulesVersion#V1}. */
@Internal
public final class AttributionState implements AttributionView {
    private static final int DURATION_WINDOW_BUILDS = 16;
    private static final int SHORT_INTERVALS_PER_BUILD = 12;
    private static final int SAMPLES_PER_SHORT_INTERVAL = 4;
    private static final int MAX_PASS_SAMPLES = 512;

    /** The changes that may have a failure which no check covers. Rules version 2 only. */
    public final Set<ChangeId> uncheckedChanges = new LinkedHashSet<>();

    /** The changes with a deferred failure that may need a confirming build. Rules version 2 only. */
    public final Set<ChangeId> unconfirmedChanges = new LinkedHashSet<>();

    public final Map<BuildId, AttributionCheck> runningChecks = new LinkedHashMap<>();

    /** The latest passed checks, oldest first. */
    public final Deque<AttributionCheck> passedChecks = new ArrayDeque<>();

    /** The latest failed checks that no later check supersedes and that are not yet part of {@link #mainlineFault}. */
    final Deque<FailedCheck> failedChecks = new ArrayDeque<>();

    /** The unverified direct pushes, oldest first. */
    public final List<DirectPush> directPushes = new ArrayList<>();

    /** A sample of the times at which recently passed builds were funded. */
    public final NavigableSet<Long> passFundingTimesMs = new TreeSet<>();

    /** The same for the passed runs of each required job. */
    final Map<String, NavigableSet<Long>> passFundingTimesMsByJob = new TreeMap<>();

    public final Map<String, WorkerHealth> workers = new HashMap<>();
    public final Map<String, Fault> quarantines = new TreeMap<>();

    /** The targets on which checks have failed. One failed check may be a flake. */
    @Nullable
    public Fault mainlineFault;

    /** Whether {@link #mainlineFault} is the timeout of a build of all targets, which says nothing about smaller builds. */
    boolean isFullBuildTimeout;

    /**
     * The targets of the fault that have failed in a check without its other targets, and are unmodified since. A build may stop at
     * its first failure, so a check that does not name them says nothing about them. Rules version 4 on.
     */
    final Set<String> separatelyFailedTargets = new TreeSet<>();

    /** Present once further failures have confirmed {@link #mainlineFault}. */
    @Nullable
    public MainlineBreakage breakage;

    @Nullable
    public Outage outage;

    /** The failures on all workers since the latest pass. Rules version 2 only. */
    public FailureStreak farmStreak = FailureStreak.EMPTY;

    /** How long the latest failed check ran. Rules version 2 only. */
    public long failedCheckDurationMs;

    /** The moving average of the durations of passed builds, or 0 before the first. Most intervals scale with it. */
    public long meanPassDurationMs;

    /** Until this time, a busy queue collects failures for one check of all their targets. Rules version 2 only. */
    public long nextBaselineAtMs;

    /** Derived after each command, and read only by the leader. A restored queue starts with a timer that is due. */
    public long nextTimerAtMs = Long.MAX_VALUE;

    @Override
    public Map<String, Fault> getQuarantines() {
        return Collections.unmodifiableMap(quarantines);
    }

    @Override
    public @Nullable Outage getOutage() {
        return outage;
    }

    @Override
    public long getNextTimerAtMs() {
        return nextTimerAtMs;
    }

    @Override
    public Collection<AttributionCheck> getRunningChecks() {
        return Collections.unmodifiableCollection(runningChecks.values());
    }

    @Override
    public Collection<AttributionCheck> getPassedChecks() {
        return Collections.unmodifiableCollection(passedChecks);
    }

    @Override
    public Collection<FailedCheck> getFailedChecks() {
        return Collections.unmodifiableCollection(failedChecks);
    }

    @Override
    public List<DirectPush> getDirectPushes() {
        return Collections.unmodifiableList(directPushes);
    }

    @Override
    public @Nullable Fault getMainlineFault() {
        return mainlineFault;
    }

    @Override
    public BuildId getLastPassedBuild(String workerKey) {
        return getHealth(workerKey).lastPassedBuild();
    }

    @Override
    public long getLastPassFundedAtMs() {
        return passFundingTimesMs.isEmpty() ? Long.MIN_VALUE : passFundingTimesMs.last();
    }

    @Override
    public long getMeanPassDurationMs() {
        return meanPassDurationMs;
    }

    /** Returns whether {@code nowMs} has reached {@code dueAtMs}, and otherwise sets a timer for it. */
    public boolean isTimerDue(long nowMs, long dueAtMs) {
        if (dueAtMs > nowMs) {
            setTimer(dueAtMs);
        }
        return dueAtMs <= nowMs;
    }

    public void setTimer(long dueAtMs) {
        nextTimerAtMs = Math.min(nextTimerAtMs, dueAtMs);
    }

    public WorkerHealth getHealth(String workerName) {
        return workers.getOrDefault(workerName, WorkerHealth.UNKNOWN);
    }

    /** Records that {@code build}, or one of its jobs, passed on the worker with {@code workerKey}. */
    public void recordWorkerPass(String workerKey, BuildId build) {
        if (build.isAfter(getLastPassedBuild(workerKey))) {
            workers.put(workerKey, new WorkerHealth(build, FailureStreak.EMPTY));
        }
    }

    public void recordPassTiming(BuildRecord pass) {
        meanPassDurationMs +=
                (pass.getDurationMs() - meanPassDurationMs) / (meanPassDurationMs == 0 ? 1 : DURATION_WINDOW_BUILDS);
        addPassSample(passFundingTimesMs, pass.spec().fundedAtMs());
    }

    public void recordJobPass(String job, long fundedAtMs) {
        addPassSample(passFundingTimesMsByJob.computeIfAbsent(job, unused -> new TreeSet<>()), fundedAtMs);
    }

    private void addPassSample(NavigableSet<Long> timesMs, long timeMs) {
        long spacingMs = getShortIntervalMs() / SAMPLES_PER_SHORT_INTERVAL;
        if (!hasTimeBetween(timesMs, timeMs - spacingMs, timeMs + spacingMs)) {
            timesMs.add(timeMs);
        }
        if (timesMs.size() > MAX_PASS_SAMPLES) {
            timesMs.pollFirst();
        }
    }

    @Override
    public long getShortIntervalMs() {
        return meanPassDurationMs / SHORT_INTERVALS_PER_BUILD;
    }

    /** Returns whether runs of {@code job}, or with null builds, have passed that were funded shortly before and shortly after {@code timeMs}. */
    boolean wasFarmWorkingAt(@Nullable String job, long timeMs) {
        NavigableSet<Long> timesMs = job == null ? passFundingTimesMs : passFundingTimesMsByJob.get(job);
        return timesMs != null
                && hasTimeBetween(timesMs, timeMs - getShortIntervalMs(), timeMs)
                && hasTimeBetween(timesMs, timeMs, timeMs + getShortIntervalMs());
    }

    /** Returns whether a run of {@code job}, or with null a build, has passed that was funded between the two times, which may be in either order. */
    boolean hasPassBetween(@Nullable String job, long timeMs, long otherTimeMs) {
        NavigableSet<Long> timesMs = job == null ? passFundingTimesMs : passFundingTimesMsByJob.get(job);
        return timesMs != null && hasTimeBetween(timesMs, Math.min(timeMs, otherTimeMs), Math.max(timeMs, otherTimeMs));
    }

    private static boolean hasTimeBetween(NavigableSet<Long> timesMs, long firstMs, long lastMs) {
        return !timesMs.subSet(firstMs, true, lastMs, true).isEmpty();
    }

    public boolean isFundingPaused() {
        return outage != null && outage.pausesFunding();
    }

    @Override
    public boolean hasMainlineFaultOn(List<String> targets) {
        return isFullBuildTimeout
                ? targets.contains(ChangeSpec.ALL_TARGETS)
                : mainlineFault != null && TargetSet.intersectsSorted(mainlineFault.targets(), targets);
    }

    @Override
    public boolean isCheckedAgainBy(AttributionCheck check, String target) {
        return mainlineFault != null
                && check.build().isAfter(mainlineFault.build())
                && Objects.equals(check.job(), mainlineFault.job())
                && check.coversTarget(target)
                && !separatelyFailedTargets.contains(target);
    }

    void recordModifiedTargets(List<String> targets) {
        separatelyFailedTargets.removeIf(target -> TargetSet.intersectsSorted(List.of(target), targets));
    }

    @Override
    public boolean isFullBuildTimeout() {
        return isFullBuildTimeout;
    }

    @Override
    public boolean hasBreakageOn(List<String> targets) {
        return breakage != null && hasMainlineFaultOn(targets);
    }

    @Override
    public List<AttributionCheck> listUsableChecks() {
        return Stream.concat(runningChecks.values().stream(), passedChecks.stream())
                .toList();
    }

    public AttributionSnapshot createSnapshot(Collection<PendingChange> undecidedChanges) {
        return new AttributionSnapshot(
                undecidedChanges.stream()
                        .filter(change -> change.requiredPassCount > 1 || change.isFailureDeferred())
                        .map(change -> new AttributionSnapshot.Change(
                                change.getId(), change.requiredPassCount, change.deferredFailure))
                        .toList(),
                List.copyOf(uncheckedChanges),
                List.copyOf(unconfirmedChanges),
                List.copyOf(runningChecks.values()),
                List.copyOf(passedChecks),
                List.copyOf(passFundingTimesMs),
                Map.copyOf(workers),
                List.copyOf(quarantines.values()),
                mainlineFault,
                breakage,
                outage,
                farmStreak,
                failedCheckDurationMs,
                meanPassDurationMs,
                nextBaselineAtMs,
                List.copyOf(failedChecks),
                List.copyOf(directPushes),
                passFundingTimesMsByJob.entrySet().stream()
                        .map(entry -> new AttributionSnapshot.JobPasses(entry.getKey(), List.copyOf(entry.getValue())))
                        .toList(),
                isFullBuildTimeout,
                List.copyOf(separatelyFailedTargets));
    }

    /** Restores {@code snapshot} into a {@code queue} that has its changes already. */
    public void restoreSnapshot(AttributionSnapshot snapshot, QueueView queue) {
        for (AttributionSnapshot.Change stored : snapshot.changes()) {
            PendingChange change = Objects.requireNonNull(queue.findUndecidedChange(stored.id()));
            change.requiredPassCount = stored.requiredPassCount();
            change.deferredFailure = stored.deferredFailure();
        }
        uncheckedChanges.addAll(snapshot.uncheckedChanges());
        unconfirmedChanges.addAll(snapshot.unconfirmedChanges());
        snapshot.runningChecks().forEach(check -> runningChecks.put(check.build(), check));
        passedChecks.addAll(snapshot.passedChecks());
        passFundingTimesMs.addAll(snapshot.passFundingTimesMs());
        snapshot.jobPasses()
                .forEach(passes -> passFundingTimesMsByJob.put(passes.job(), new TreeSet<>(passes.fundingTimesMs())));
        workers.putAll(snapshot.workers());
        snapshot.quarantines().forEach(fault -> quarantines.put(fault.getWorkerKey(), fault));
        mainlineFault = snapshot.mainlineFault();
        isFullBuildTimeout = snapshot.isFullBuildTimeout();
        separatelyFailedTargets.addAll(snapshot.separatelyFailedTargets());
        breakage = snapshot.breakage();
        outage = snapshot.outage();
        farmStreak = snapshot.farmStreak();
        failedCheckDurationMs = snapshot.failedCheckDurationMs();
        meanPassDurationMs = snapshot.meanPassDurationMs();
        nextBaselineAtMs = snapshot.nextBaselineAtMs();
        failedChecks.addAll(snapshot.failedChecks());
        directPushes.addAll(snapshot.directPushes());
        boolean hasTimers = queue.getRulesVersion() == RulesVersion.V2 && !snapshot.equals(AttributionSnapshot.EMPTY);
        nextTimerAtMs = hasTimers ? 0 : Long.MAX_VALUE;
    }
}
