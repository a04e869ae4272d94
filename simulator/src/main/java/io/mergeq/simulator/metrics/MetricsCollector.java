package io.mergeq.simulator.metrics;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueName;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Accumulates the {@link Metrics} of one run from its events. Build events must arrive in time order. */
public final class MetricsCollector {
    private static final double SMALL_QUEUE_SHARE = 0.01;

    private record Outcome(FinalState state, double timeS, int index) {}

    private final Workload workload;
    private final Map<String, Outcome> outcomes = new HashMap<>();
    private long buildCount;
    private int activeBuildCount;
    private int maxActiveBuildCount;
    private int guardActivationCount;
    private double slotSeconds;
    private double lastBuildEventS;

    public MetricsCollector(Workload workload) {
        this.workload = workload;
    }

    public void recordEntry(LogEntry entry) {
        LogEvent event = entry.event();
        if (event instanceof LogEvent.BuildFunded) {
            recordBuildFunded(entry.timeS());
        } else if (event instanceof LogEvent.BuildFinished) {
            recordBuildFinished(entry.timeS());
        } else if (event instanceof LogEvent.ChangeLanded landed) {
            recordOutcome(entry.timeS(), landed.change(), FinalState.LANDED);
        } else if (event instanceof LogEvent.ChangeFailed failed) {
            recordOutcome(entry.timeS(), failed.change(), FinalState.FAILED);
        } else if (event instanceof LogEvent.ChangeCancelled cancelled) {
            recordOutcome(entry.timeS(), cancelled.change(), FinalState.CANCELLED);
        }
    }

    public void recordBuildFunded(double timeS) {
        accumulateSlotTime(timeS);
        buildCount++;
        activeBuildCount++;
        maxActiveBuildCount = Math.max(maxActiveBuildCount, activeBuildCount);
    }

    public void recordBuildFinished(double timeS) {
        accumulateSlotTime(timeS);
        activeBuildCount--;
    }

    public void recordOutcome(double timeS, String changeId, FinalState state) {
        outcomes.put(changeId, new Outcome(state, timeS, outcomes.size()));
    }

    public void recordGuardActivation() {
        guardActivationCount++;
    }

    public Metrics computeMetrics() {
        int changeCount = workload.changes().size();
        double divisor = Math.max(1, changeCount);
        double[] landLatenciesS = getSortedLatenciesS(FinalState.LANDED, change -> true);
        Map<QueueName, Long> queueSizes = workload.changes().stream()
                .collect(Collectors.groupingBy(WorkloadChange::toQueueName, Collectors.counting()));
        Predicate<WorkloadChange> isInSmallQueue =
                change -> queueSizes.getOrDefault(change.toQueueName(), 0L) < SMALL_QUEUE_SHARE * changeCount;
        return new Metrics(
                changeCount,
                (int) getChanges(FinalState.LANDED).count(),
                (int) getChanges(FinalState.FAILED).count(),
                (int) getChanges(FinalState.CANCELLED).count(),
                getPercentileMin(landLatenciesS, 0.5),
                getPercentileMin(landLatenciesS, 0.95),
                getPercentileMin(landLatenciesS, 0.99),
                getPercentileMin(getSortedLatenciesS(FinalState.LANDED, isInSmallQueue), 0.99),
                getPercentileMin(
                        getSortedLatenciesS(FinalState.LANDED, change -> change.toPriority() == Priority.NORMAL), 0.99),
                getPercentileMin(landLatenciesS, 1),
                getPercentileMin(getSortedLatenciesS(FinalState.FAILED, change -> true), 0.95),
                countFalseRejections(),
                (int) getChanges(FinalState.LANDED)
                        .filter(MetricsCollector::hasIntermittentDefect)
                        .count(),
                Metrics.roundValue((double) buildCount / divisor),
                Metrics.roundValue(slotSeconds / 60 / divisor),
                maxActiveBuildCount,
                guardActivationCount);
    }

    private void accumulateSlotTime(double timeS) {
        slotSeconds += activeBuildCount * (timeS - lastBuildEventS);
        lastBuildEventS = timeS;
    }

    private int countFalseRejections() {
        Set<String> overtakenIds = getChanges(FinalState.LANDED)
                .flatMap(this::streamOvertakenConflicts)
                .collect(Collectors.toSet());
        return (int) getChanges(FinalState.FAILED)
                .filter(change -> isLandable(change) && !overtakenIds.contains(change.id()))
                .count();
    }

    /** Returns the earlier changes that conflict with {@code landed} and were still pending when it landed. */
    private Stream<String> streamOvertakenConflicts(WorkloadChange landed) {
        return landed.simulation().defects().stream()
                .flatMap(defect -> Stream.ofNullable(defect.with()))
                .filter(id -> getOutcomeIndex(id) > getOutcomeIndex(landed.id()));
    }

    private int getOutcomeIndex(String changeId) {
        Outcome outcome = outcomes.get(changeId);
        return outcome == null ? Integer.MAX_VALUE : outcome.index();
    }

    private static boolean hasIntermittentDefect(WorkloadChange change) {
        return change.simulation().defects().stream().anyMatch(defect -> defect.probability() != null);
    }

    private boolean isLandable(WorkloadChange change) {
        Predicate<String> isLanded = id -> hasState(id, FinalState.LANDED);
        return (change.parent() == null || isLanded.test(change.parent()))
                && change.simulation().defects().stream().noneMatch(defect -> defect.isActiveIn(isLanded));
    }

    private boolean hasState(String changeId, FinalState state) {
        Outcome outcome = outcomes.get(changeId);
        return outcome != null && outcome.state() == state;
    }

    private Stream<WorkloadChange> getChanges(FinalState state) {
        return workload.changes().stream().filter(change -> hasState(change.id(), state));
    }

    private double[] getSortedLatenciesS(FinalState state, Predicate<WorkloadChange> filter) {
        return getChanges(state)
                .filter(filter)
                .filter(change -> change.submitS() >= workload.header().warmupS())
                .mapToDouble(change ->
                        Objects.requireNonNull(outcomes.get(change.id())).timeS() - change.submitS())
                .sorted()
                .toArray();
    }

    private static @Nullable Double getPercentileMin(double[] sortedLatenciesS, double quantile) {
        int rank = (int) Math.ceil(quantile * sortedLatenciesS.length);
        return rank == 0 ? null : Metrics.roundValue(sortedLatenciesS[rank - 1] / 60);
    }
}
