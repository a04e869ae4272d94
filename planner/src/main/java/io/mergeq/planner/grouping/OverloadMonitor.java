package io.mergeq.planner.grouping;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Priority;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.prior.MovingAverage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a queue is overloaded. Its <i>load</i> is the share of its slots that one build of each arriving change would take. An
 * overload begins with a high load in every third of a window, or on a small farm with a backlog. It ends only at much lower values of both.
 *
 * <p>A large farm does not wait for the whole window during a <i>surge</i>: arrivals that exceed its slots throughout a shorter window, and
 * have left a backlog that single builds would delay as much as groups do. Its {@link GroupTrial} starts with those arrivals, so that the
 * result is known by then. See journal/surges.md.
 */
final class OverloadMonitor {
    /** In build durations. A small farm has a longer window, so that it covers enough arrivals. */
    private static final double MIN_WINDOW = 4.5;

    private static final int WINDOW_PART_COUNT = 3;
    private static final double MIN_WINDOW_SLOT_COUNT = 48;

    /** Verification and landing take two builds one after the other, which a shorter queue does not repay. */
    private static final int MIN_CHANGE_COUNT = 8;

    private static final double END_LOAD_SHARE = 0.85;
    private static final double END_BACKLOG_SHARE = 0.5;
    private static final int DURATION_WINDOW_BUILDS = 200;

    private static final int FAILURE_WINDOW_BUILDS = 2_000;
    private static final double MIN_NAMED_SHARE = 0.25;

    /**
     * Where failures name no target, a conflict that escapes the probes stalls the groups for several builds. A larger queue has too many
     * such conflicts, and is better off with one build per change. See journal/groups-under-overload.md.
     */
    private static final int MAX_OPAQUE_CAPACITY = 32;

    /** In build durations: how long a queue forms no groups after it has found that they do not pay. */
    private static final double GROUP_RETRY_INTERVAL = 100;

    /** A smaller farm has no slots to spare for a trial, and lands any backlog in groups. */
    private static final int MIN_LARGE_CAPACITY = 64;

    /** In build durations. */
    private static final double SURGE_WINDOW = 1.5;

    private static final double MIN_SURGE_LOAD = 1.2;
    private static final double MIN_SURGE_CHANGES_PER_SLOT = 2.2;

    /** Half a build duration has few arrivals, so an ordinary load exceeds a lower value by chance. */
    private static final double MIN_BRIEF_TRIAL_LOAD = 1;

    private record Arrival(long timeMs, int slotCount) {}

    private final QueueView queue;
    private final GroupingParameters parameters;
    private final MovingAverage durationMs = new MovingAverage(0, 0, DURATION_WINDOW_BUILDS);
    private final Deque<Arrival> arrivals = new ArrayDeque<>();
    private final MovingAverage namedShare = new MovingAverage(1, 0.5, FAILURE_WINDOW_BUILDS);

    /** Whether {@link #isLoadHigh} rests only on the holds of another planner, which a burst causes too. */
    private boolean isLoadPresumed;

    private long firstArrivalAtMs = Long.MAX_VALUE;
    private double lowerBoundMs = 1;
    private double arrivalLoad;
    private int latestCapacity = Integer.MAX_VALUE;
    private boolean isOverloaded;
    private boolean isLoadHigh;
    private boolean needsTrial;
    private boolean isTrialUseful;

    /** Whether groups wait for a trial at any load, because one has failed, or has begun ahead of the overload. */
    private boolean isTrialMandatory;

    private @Nullable GroupDurations trialDurations;
    private long highLoadSinceMs = Long.MIN_VALUE;
    private long highLoadUntilMs = Long.MIN_VALUE;
    private boolean canGroupsHelp = true;
    private long nextGroupTrialAtMs = Long.MIN_VALUE;

    OverloadMonitor(QueueView queue, List<ChangeOutcome> recentOutcomes, GroupingParameters parameters) {
        this.queue = queue;
        this.parameters = parameters;
        queue.getAttribution().listRecentPasses().forEach(pass -> durationMs.addSample((double) pass.durationMs()));
        Stream.concat(
                        recentOutcomes.stream().map(outcome -> createArrival(outcome.spec(), outcome.acceptedAtMs())),
                        queue.getPendingAndHeldChanges().stream()
                                .map(change -> createArrival(change.getSpec(), change.getAcceptedAtMs())))
                .sorted(Comparator.comparingLong(Arrival::timeMs))
                .forEachOrdered(this::addArrival);
    }

    /** Returns whether the queue is overloaded, and groups can help. */
    boolean isOverloaded() {
        return isOverloaded && canGroupsHelp;
    }

    /** Returns false if groups take too long, or if the queue is large and its failures name no target. */
    boolean canGroupsHelp() {
        return canGroupsHelp;
    }

    /** Returns whether few of the failed builds name a target. */
    private boolean areFailuresOpaque() {
        return namedShare.getMean() < MIN_NAMED_SHARE;
    }

    /** Records that groups take too long. They are formed again only after an interval. */
    void suspendGroups(long nowMs) {
        nextGroupTrialAtMs = nowMs + Math.round(GROUP_RETRY_INTERVAL * getTimeScaleMs());
        trialDurations = null;
        isTrialMandatory = true;
        canGroupsHelp = false;
        needsTrial = false;
        isTrialUseful = false;
    }

    /** Returns whether {@code timeMs} lies in the latest period in which the arrivals, and not only a backlog, overloaded the queue. */
    boolean isInHighLoadPeriod(long timeMs) {
        return timeMs > highLoadSinceMs && (isLoadHigh || timeMs <= highLoadUntilMs);
    }

    /** Returns whether groups must wait for a {@link GroupTrial}. A queue that is suddenly far too slow does not. */
    boolean needsTrial() {
        return needsTrial;
    }

    /** Returns whether groups wait for a trial, or a surge may have begun. */
    boolean isTrialUseful() {
        return isTrialUseful;
    }

    /** Records that a trial has shown groups to be fast enough, and that it has measured {@code durations}. */
    void endTrial(GroupDurations durations) {
        trialDurations = durations;
        needsTrial = false;
        isTrialUseful = false;
    }

    /** Returns the initial model of durations for a new {@link GroupPlanner}. */
    GroupDurations createDurations() {
        return trialDurations != null ? trialDurations : new GroupDurations(durationMs.getMean());
    }

    /** Returns the number of slots at which the load was last judged. */
    int getCapacity() {
        return latestCapacity;
    }

    double getArrivalLoad() {
        return arrivalLoad;
    }

    /** Returns the duration of a build with one member or, before the first pass, a lower bound. */
    double getTimeScaleMs() {
        return durationMs.getMean() > 0 ? durationMs.getMean() : lowerBoundMs;
    }

    void observeTransition(Transition transition) {
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.BuildFinished failed
                    && failed.report().result() == BuildResult.FAILED
                    && failed.report().mergeFailure() == null
                    && queue.getAttribution().getOutage() == null) {
                namedShare.addSample(failed.report().failedTargets().isEmpty() ? 0 : 1);
            }

            if (event instanceof QueueEvent.ChangeAccepted accepted) {
                addArrival(createArrival(accepted.spec(), transition.timeMs()));
            } else if (event instanceof QueueEvent.BuildFinished finished
                    && finished.report().result() == BuildResult.PASSED) {
                BuildSpec build = finished.build();
                if (build.kind() != BuildKind.MAINLINE_CHECK && build.members().size() <= 1) {
                    durationMs.addSample((double) (transition.timeMs() - build.fundedAtMs()));
                }
            }
        }
    }

    /** Continues an overload that the replicated state shows, such as that of a former leader. */
    void resumeOverload() {
        isLoadHigh |= !isOverloaded;
        isLoadPresumed |= !isOverloaded;
        isOverloaded = true;
    }

    /** @param knownDurationMs a better estimate than {@link #getTimeScaleMs}, or 0 */
    void updateState(long nowMs, int capacity, double knownDurationMs) {
        for (Build build : queue.getLedger().getChargedBuilds().stream()
                .limit(durationMs.getMean() > 0 ? 0 : 1)
                .toList()) {
            lowerBoundMs =
                    Math.max(lowerBoundMs, (double) (nowMs - build.getSpec().fundedAtMs()));
        }
        latestCapacity = capacity;
        double scaleMs = knownDurationMs > 0 ? knownDurationMs : getTimeScaleMs();
        double windowMs = scaleMs * Math.max(MIN_WINDOW, MIN_WINDOW_SLOT_COUNT / capacity);
        // Before the first pass, the window is still growing.
        while (durationMs.getMean() + knownDurationMs > 0
                && !arrivals.isEmpty()
                && arrivals.element().timeMs < nowMs - windowMs) {
            arrivals.remove();
        }
        windowMs = Math.min(windowMs, Math.max(scaleMs, (double) nowMs - firstArrivalAtMs));
        double[] loads = computeLoads(nowMs, windowMs, capacity / scaleMs);
        double[] surgeLoads = computeLoads(nowMs, SURGE_WINDOW * scaleMs, capacity / scaleMs);
        arrivalLoad = loads[0];
        double sustainedLoad = Arrays.stream(loads).min().orElseThrow();
        long changeCount = queue.getPendingChanges().size()
                + queue.getMainline().streamHeldChanges(HoldReason.UNVERIFIED).count();
        canGroupsHelp = nowMs >= nextGroupTrialAtMs && (capacity <= MAX_OPAQUE_CAPACITY || !areFailuresOpaque());
        double backlog = (double) changeCount / capacity / parameters.backlogThreshold;
        double endLoad = END_LOAD_SHARE * parameters.overloadThreshold;
        boolean isLargeFarm = capacity >= MIN_LARGE_CAPACITY;
        // The earliest part of the window may lack the arrivals that have landed.
        isLoadHigh &= !isLoadPresumed || isLargeFarm || Math.min(loads[0], loads[1]) > endLoad;
        isLoadPresumed = false;
        // A large farm drains a backlog sooner without groups, and then keeps the order of acceptance.
        boolean hasBacklog = backlog > 1 && !isLargeFarm;
        boolean hasRecentLoad = Math.max(arrivalLoad, loads[1]) > endLoad;
        // The latest third of the window may still be high after the load has ended.
        boolean hasSustainedLoad = sustainedLoad > parameters.overloadThreshold
                && (!isLargeFarm || surgeLoads[0] > parameters.overloadThreshold);
        boolean hasSurge = isLargeFarm
                && trialDurations != null
                && Arrays.stream(surgeLoads).allMatch(load -> load > MIN_SURGE_LOAD)
                && changeCount > MIN_SURGE_CHANGES_PER_SLOT * capacity;
        isOverloaded = isOverloaded
                ? changeCount > 0 && (hasRecentLoad || backlog > END_BACKLOG_SHARE)
                : changeCount >= MIN_CHANGE_COUNT && (hasSustainedLoad || hasSurge || hasBacklog);
        boolean wasLoadHigh = isLoadHigh;
        isLoadHigh = isLargeFarm ? isOverloaded : isLoadHigh ? hasRecentLoad : hasSustainedLoad;
        if (isLoadHigh && !wasLoadHigh) {
            highLoadSinceMs =
                    isLargeFarm ? nowMs - Math.round(hasSustainedLoad ? windowMs : SURGE_WINDOW * scaleMs) : nowMs;
        }
        highLoadUntilMs = isLoadHigh ? nowMs : highLoadUntilMs;
        needsTrial = isOverloaded()
                && trialDurations == null
                && isLargeFarm
                && (isTrialMandatory || (sustainedLoad < parameters.maxTrialLoad && backlog < 1));
        // A burst looks like the start of a surge, so it may cost a few probes.
        boolean maySurge = !isOverloaded
                && canGroupsHelp
                && isLargeFarm
                && trialDurations == null
                && durationMs.getMean() > 0
                && nowMs - firstArrivalAtMs > SURGE_WINDOW * scaleMs
                && (surgeLoads[0] > MIN_BRIEF_TRIAL_LOAD || arrivalLoad > parameters.overloadThreshold);
        isTrialUseful = needsTrial || maySurge;
        isTrialMandatory |= maySurge;
    }

    /** Returns the load in each part of the {@code windowMs} before {@code nowMs}, latest first, on slots that finish {@code buildsPerMs}. */
    private double[] computeLoads(long nowMs, double windowMs, double buildsPerMs) {
        double[] loads = new double[WINDOW_PART_COUNT];
        double loadPerSlot = WINDOW_PART_COUNT / windowMs / buildsPerMs;
        for (Arrival arrival : arrivals) {
            int index = (int) (WINDOW_PART_COUNT * Math.max(0, nowMs - arrival.timeMs) / windowMs);
            if (index < WINDOW_PART_COUNT) {
                loads[index] += arrival.slotCount * loadPerSlot;
            }
        }
        return loads;
    }

    private Arrival createArrival(ChangeSpec spec, long timeMs) {
        int slotCount = Math.max(
                1, queue.getLedger().getJobs().selectJobs(spec.targets()).size());
        return new Arrival(timeMs, spec.priority() == Priority.LOW ? 0 : slotCount);
    }

    private void addArrival(Arrival arrival) {
        firstArrivalAtMs = Math.min(firstArrivalAtMs, arrival.timeMs);
        arrivals.add(arrival);
    }
}
