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

    private record Arrival(long timeMs, int slotCount) {}

    private final QueueView queue;
    private final GroupingParameters parameters;
    private final MovingAverage durationMs = new MovingAverage(0, 0, DURATION_WINDOW_BUILDS);
    private final Deque<Arrival> arrivals = new ArrayDeque<>();
    private final MovingAverage namedShare = new MovingAverage(1, 0.5, FAILURE_WINDOW_BUILDS);

    private long firstArrivalAtMs = Long.MAX_VALUE;
    private double lowerBoundMs = 1;
    private double arrivalLoad;
    private boolean isOverloaded;
    private boolean isLoadHigh;
    private boolean needsTrial;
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
        canGroupsHelp = false;
        needsTrial = false;
    }

    /** Returns whether {@code timeMs} lies in the latest period in which the arrivals, and not only a backlog, overloaded the queue. */
    boolean isInHighLoadPeriod(long timeMs) {
        return timeMs > highLoadSinceMs && (isLoadHigh || timeMs <= highLoadUntilMs);
    }

    /** Returns whether groups must wait for a {@link GroupTrial}. A queue that single builds serve far too slowly has nothing to lose. */
    boolean needsTrial() {
        return needsTrial;
    }

    /** Records that a trial has shown groups to be fast enough, and that it has measured {@code durations}. */
    void endTrial(GroupDurations durations) {
        trialDurations = durations;
        needsTrial = false;
    }

    /** Returns the initial model of durations for a new {@link GroupPlanner}. */
    GroupDurations createDurations() {
        return trialDurations != null ? trialDurations : new GroupDurations(durationMs.getMean());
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
        double scaleMs = knownDurationMs > 0 ? knownDurationMs : getTimeScaleMs();
        double windowMs = scaleMs * Math.max(MIN_WINDOW, MIN_WINDOW_SLOT_COUNT / capacity);
        // Before the first pass, the window is still growing.
        while (durationMs.getMean() + knownDurationMs > 0
                && !arrivals.isEmpty()
                && arrivals.element().timeMs < nowMs - windowMs) {
            arrivals.remove();
        }
        windowMs = Math.min(windowMs, Math.max(scaleMs, (double) nowMs - firstArrivalAtMs));
        double[] slotCounts = new double[WINDOW_PART_COUNT];
        for (Arrival arrival : arrivals) {
            int index = (int) (WINDOW_PART_COUNT * Math.max(0, nowMs - arrival.timeMs) / windowMs);
            if (index < WINDOW_PART_COUNT) {
                slotCounts[index] += arrival.slotCount;
            }
        }
        double loadPerSlot = WINDOW_PART_COUNT * scaleMs / windowMs / capacity;
        arrivalLoad = slotCounts[0] * loadPerSlot;
        double sustainedLoad = Arrays.stream(slotCounts).min().orElseThrow() * loadPerSlot;
        long changeCount = queue.getPendingChanges().size()
                + queue.getMainline().streamHeldChanges(HoldReason.UNVERIFIED).count();
        canGroupsHelp = nowMs >= nextGroupTrialAtMs && (capacity <= MAX_OPAQUE_CAPACITY || !areFailuresOpaque());
        double backlog = (double) changeCount / capacity / parameters.backlogThreshold;
        double endLoad = END_LOAD_SHARE * parameters.overloadThreshold;
        boolean isLargeFarm = capacity >= MIN_LARGE_CAPACITY;
        // A large farm drains a backlog sooner without groups, and then keeps the order of acceptance.
        boolean hasBacklog = backlog > 1 && !isLargeFarm;
        boolean hasRecentLoad = Math.max(arrivalLoad, slotCounts[1] * loadPerSlot) > endLoad;
        isOverloaded = isOverloaded
                ? changeCount > 0 && (hasRecentLoad || backlog > END_BACKLOG_SHARE)
                : changeCount >= MIN_CHANGE_COUNT && (sustainedLoad > parameters.overloadThreshold || hasBacklog);
        boolean wasLoadHigh = isLoadHigh;
        isLoadHigh =
                isLargeFarm ? isOverloaded : isLoadHigh ? hasRecentLoad : sustainedLoad > parameters.overloadThreshold;
        if (isLoadHigh && !wasLoadHigh) {
            highLoadSinceMs = isLargeFarm ? nowMs - Math.round(windowMs) : nowMs;
        }
        highLoadUntilMs = isLoadHigh ? nowMs : highLoadUntilMs;
        needsTrial = isOverloaded()
                && trialDurations == null
                && isLargeFarm
                && (nextGroupTrialAtMs > Long.MIN_VALUE || (sustainedLoad < parameters.maxTrialLoad && backlog < 1));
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
