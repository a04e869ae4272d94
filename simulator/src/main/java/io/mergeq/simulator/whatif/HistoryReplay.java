package io.mergeq.simulator.whatif;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import com.google.common.math.IntMath;
import io.mergeq.api.WhatIfReport;
import io.mergeq.api.WhatIfReport.Figures;
import io.mergeq.api.WhatIfReport.Result;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.QueueStalledException;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.workload.Workload;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.roaringbitmap.IntConsumer;

/** Replays a recorded history at other budgets, on the calling thread. The result depends only on the arguments. */
public final class HistoryReplay {
    public static final int MIN_LANDED_COUNT = 20;

    /** A short history is replayed with several seeds of its flakes, until about this many changes are simulated. */
    private static final int CHANGES_PER_BUDGET = 15_000;

    private static final int MAX_SEED_COUNT = 5;

    /** A replay ends once its backlog exceeds the recorded one by this many changes. This bounds its time and memory. */
    private static final int MAX_EXTRA_PENDING_COUNT = 5_000;

    private final Policy policy;
    private final double slotsPerBuild;
    private final InferredWorkload inferred;
    private final Result recorded;
    private final int maxPendingCount;
    private final Caveats caveats;

    /** The wait before the acceptance of each measured change, which no budget alters. */
    private final Map<String, Long> admissionDelaysMs = new HashMap<>();

    /** The history cannot give an answer, at all or for one budget. The message says why, in a user's terms. */
    public static final class RefusalException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public RefusalException(String message) {
            super(message);
        }
    }

    /** Infers the workload, and keeps no reference to {@code changes}. Throws a {@link RefusalException} if they are too few. */
    public HistoryReplay(RecordedCluster cluster, Collection<RecordedChange> changes) {
        FigureCollector figures = new FigureCollector();
        Multiset<Integer> budgets = TreeMultiset.create();
        long retainedSlotMs = 0;
        for (RecordedChange change : changes) {
            if (change.isMeasured()) {
                retainedSlotMs += Objects.requireNonNull(change.ending()).slotMs();
                figures.addChange(
                        change.acceptedAtMs() - change.admissionDelayMs(), Objects.requireNonNull(change.ending()));
                budgets.add(cluster.getBudgetAt(change.acceptedAtMs()));
                admissionDelaysMs.put(change.id(), change.admissionDelayMs());
            }
        }
        checkEvidence(figures.getLandedCount(), changes);
        RecordedHistory history = new RecordedHistory(changes);
        policy = cluster.policy();
        slotsPerBuild = history.computeSlotsPerBuild();
        inferred = InferredWorkload.inferWorkload(history, cluster, slotsPerBuild);
        maxPendingCount = history.computePeakPendingCount() + MAX_EXTRA_PENDING_COUNT;
        // Workers may have left since, so the peak of the period is a second lower bound on the farm's size.
        long farmSlotCount = Math.max(
                cluster.workerSlotCounts().stream()
                        .mapToLong(Integer::longValue)
                        .sum(),
                Math.round(history.computePeakBuildCount() * slotsPerBuild));
        int budget = Multisets.copyHighestCountFirst(budgets).stream()
                .filter(value -> value > 0)
                .findFirst()
                .orElse(Integer.MAX_VALUE);
        recorded = new Result(
                (int) Math.max(1, Math.min(budget, farmSlotCount)),
                figures.computeFigures((double) Math.max(cluster.slotTimeMs(), retainedSlotMs)),
                null);
        caveats = new Caveats(
                recorded,
                List.copyOf(budgets.elementSet()),
                farmSlotCount,
                slotsPerBuild,
                inferred.permitsGroups() && !inferred.hasKnownGroupCost());
    }

    InferredWorkload getInferredWorkload() {
        return inferred;
    }

    public Result getRecorded() {
        return recorded;
    }

    /** Replays the recorded budget and then {@code budgets}. {@code listener} receives a report at each percent of progress. */
    public WhatIfReport replayBudgets(Collection<Integer> budgets, Consumer<WhatIfReport> listener) {
        List<Integer> allBudgets = Stream.concat(Stream.of(recorded.budget()), budgets.stream())
                .distinct()
                .toList();
        int changeCount = inferred.workload().changes().size();
        int seedCount = Math.min(MAX_SEED_COUNT, IntMath.divide(CHANGES_PER_BUDGET, changeCount, RoundingMode.CEILING));
        long totalCount = (long) allBudgets.size() * seedCount * changeCount;
        List<Result> results = new ArrayList<>();
        AtomicInteger reportedPercent = new AtomicInteger(-1);
        for (int budget : allBudgets) {
            try {
                List<Figures> runs = new ArrayList<>();
                for (int seed = 0; seed < seedCount; seed++) {
                    long earlierCount = ((long) results.size() * seedCount + seed) * changeCount;
                    runs.add(runSimulation(budget, seed, finalCount -> {
                        int percent = (int) (100 * (earlierCount + finalCount - 1) / totalCount);
                        if (reportedPercent.getAndSet(percent) != percent) {
                            listener.accept(createReport(WhatIfReport.State.RUNNING, percent, results));
                        }
                    }));
                }
                results.add(new Result(budget, FigureCollector.computeMedians(runs), null));
            } catch (RefusalException | QueueStalledException e) {
                results.add(new Result(budget, null, e.getMessage()));
            }
        }
        return createReport(WhatIfReport.State.FINISHED, 100, results);
    }

    private static void checkEvidence(int landedCount, Collection<RecordedChange> changes) {
        if (landedCount < MIN_LANDED_COUNT) {
            throw new RefusalException("a replay needs at least " + MIN_LANDED_COUNT
                    + " landed changes, and the period has " + landedCount + "; choose a longer period");
        }
        if (changes.stream()
                .flatMap(RecordedChange::streamPlainPasses)
                .findAny()
                .isEmpty()) {
            throw new RefusalException(
                    "no change of the period passed a build of its own, so the durations of builds are unknown");
        }
    }

    private WhatIfReport createReport(WhatIfReport.State state, int percent, List<Result> results) {
        List<Result> replays =
                results.stream().sorted(Comparator.comparingInt(Result::budget)).toList();
        return new WhatIfReport(state, percent, null, recorded, replays, caveats.listCaveats(replays));
    }

    private Figures runSimulation(int budget, int seed, IntConsumer finalCountListener) {
        int buildCount = (int) Math.max(1, Math.round(budget / slotsPerBuild));
        Workload workload = inferred.workload();
        RunObserver observer = new RunObserver(finalCountListener);
        Simulator.runWorkload(
                new Workload(workload.header().withBudgetAndSeed(buildCount, seed), workload.changes()),
                inferred.setup(),
                queue -> policy.createPlanner(queue, List.of()),
                transition -> transition.events().forEach(event -> observer.observeEvent(transition.timeMs(), event)));
        if (observer.figures.getLandedCount() == 0) {
            throw new RefusalException("no change of the period landed");
        }
        return observer.figures.computeFigures(observer.slotTimeMs * slotsPerBuild);
    }

    /** Follows the events of one simulation. */
    private final class RunObserver {
        private final FigureCollector figures = new FigureCollector();
        private final IntConsumer finalCountListener;
        private int acceptedCount;
        private int finalCount;
        private int measuredPendingCount;
        private long slotTimeMs;

        RunObserver(IntConsumer finalCountListener) {
            this.finalCountListener = finalCountListener;
        }

        /** A check of the mainline belongs to no change, and counts while a measured one is pending. */
        private boolean isMeasured(BuildSpec build) {
            return build.kind() == BuildKind.MAINLINE_CHECK
                    ? measuredPendingCount > 0
                    : admissionDelaysMs.containsKey(build.head().value());
        }

        void observeEvent(long timeMs, QueueEvent event) {
            if (event instanceof QueueEvent.ChangeAccepted accepted) {
                measuredPendingCount +=
                        admissionDelaysMs.containsKey(accepted.spec().id().value()) ? 1 : 0;
                if (++acceptedCount - finalCount > maxPendingCount) {
                    throw new RefusalException(
                            "the queue does not keep up: more than " + maxPendingCount + " changes wait at once");
                }
            } else if (event instanceof QueueEvent.BuildFinished finished && isMeasured(finished.build())) {
                slotTimeMs += timeMs - finished.build().fundedAtMs();
            } else if (event instanceof QueueEvent.ChangeResolved resolved) {
                ChangeOutcome outcome = resolved.outcome();
                Long delayMs = admissionDelaysMs.get(outcome.spec().id().value());
                if (delayMs != null) {
                    measuredPendingCount--;
                    figures.addChange(outcome.acceptedAtMs() - delayMs, RecordedChange.Ending.of(outcome));
                }
                finalCountListener.accept(++finalCount);
            }
        }
    }
}
