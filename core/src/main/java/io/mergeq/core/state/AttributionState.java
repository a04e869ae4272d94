package io.mergeq.core.state;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.AttributionSnapshot;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.DirectPush;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.FailureStreak;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.PassedBuild;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerHealth;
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
    /** Bounds the memory of {@link #recentPasses}. */
    private static final int MAX_RECENT_PASSES = 64;

    /** The changes that may have a failure which no check covers. Rules version 2 only. */
    public final Set<ChangeId> uncheckedChanges = new LinkedHashSet<>();

    /** The changes with a deferred failure that may need a confirming build. Rules version 2 only. */
    public final Set<ChangeId> unconfirmedChanges = new LinkedHashSet<>();

    public final Map<BuildId, AttributionCheck> runningChecks = new LinkedHashMap<>();

    /** The latest passed checks, oldest first. */
    public final Deque<AttributionCheck> passedChecks = new ArrayDeque<>();

    /** The latest failed checks that no later check supersedes and that are not yet part of {@link #mainlineFault}. */
    public final Deque<FailedCheck> failedChecks = new ArrayDeque<>();

    /** The unverified direct pushes, oldest first. */
    public final List<DirectPush> directPushes = new ArrayList<>();

    /** The latest passed builds, oldest first. Rules version 5 on. */
    private final Deque<PassedBuild> recentPasses = new ArrayDeque<>();

    /** A sample of the times at which recently passed builds were funded. Up to rules version 4. */
    public final NavigableSet<Long> passFundingTimesMs = new TreeSet<>();

    /** The same for the passed runs of each required job. */
    public final Map<String, NavigableSet<Long>> passFundingTimesMsByJob = new TreeMap<>();

    public final Map<String, WorkerHealth> workers = new HashMap<>();
    public final Map<String, Fault> quarantines = new TreeMap<>();

    /** The targets on which checks have failed. One failed check may be a flake. */
    @Nullable
    public Fault mainlineFault;

    /** Whether {@link #mainlineFault} is the timeout of a build of all targets, which says nothing about smaller builds. */
    public boolean isFullBuildTimeout;

    /**
     * The targets of the fault that have failed in a check without its other targets, and are unmodified since. A build may stop at
     * its first failure, so a check that does not name them says nothing about them. Rules version 4 on.
     */
    public final Set<String> separatelyFailedTargets = new TreeSet<>();

    /** Present once further failures have confirmed {@link #mainlineFault}. */
    @Nullable
    public MainlineBreakage breakage;

    @Nullable
    public Outage outage;

    /** The failures on all workers since the latest pass. Rules version 2 only. */
    public FailureStreak farmStreak = FailureStreak.EMPTY;

    /** How long the latest failed check ran. Rules version 2 only. */
    public long failedCheckDurationMs;

    /** The moving average of the durations of passed builds, or 0 before the first. Up to rules version 4. */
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
    public List<PassedBuild> listRecentPasses() {
        return passFundingTimesMs.isEmpty()
                ? List.copyOf(recentPasses)
                : passFundingTimesMs.stream()
                        .map(timeMs -> new PassedBuild(timeMs, meanPassDurationMs))
                        .toList();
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

    public boolean hasWorkerRecords() {
        return !workers.isEmpty() || !quarantines.isEmpty();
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

    public void addRecentPass(PassedBuild pass) {
        recentPasses.addLast(pass);
        if (recentPasses.size() > MAX_RECENT_PASSES) {
            recentPasses.removeFirst();
        }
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

    public void recordModifiedTargets(List<String> targets) {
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
                        .filter(change -> change.requiredPassCount > 1
                                || change.isFailureDeferred()
                                || !change.retainedChecks.isEmpty())
                        .map(change -> new AttributionSnapshot.Change(
                                change.getId(),
                                change.requiredPassCount,
                                change.deferredFailure,
                                change.retainedChecks))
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
                List.copyOf(separatelyFailedTargets),
                List.copyOf(recentPasses));
    }

    /** Restores {@code snapshot} into a {@code queue} that has its changes already. */
    public void restoreSnapshot(AttributionSnapshot snapshot, QueueView queue) {
        for (AttributionSnapshot.Change stored : snapshot.changes()) {
            PendingChange change = Objects.requireNonNull(queue.findUndecidedChange(stored.id()));
            change.requiredPassCount = stored.requiredPassCount();
            change.deferredFailure = stored.deferredFailure();
            change.retainedChecks = stored.retainedChecks();
        }
        uncheckedChanges.addAll(snapshot.uncheckedChanges());
        unconfirmedChanges.addAll(snapshot.unconfirmedChanges());
        snapshot.runningChecks().forEach(check -> runningChecks.put(check.build(), check));
        passedChecks.addAll(snapshot.passedChecks());
        recentPasses.addAll(snapshot.recentPasses());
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
        boolean hasTimers = queue.getRules().evidenceRules().hasTimers() && !snapshot.equals(AttributionSnapshot.EMPTY);
        nextTimerAtMs = hasTimers ? 0 : Long.MAX_VALUE;
    }
}
