package io.mergeq.planner.adaptive;

import io.mergeq.core.command.Command;
import io.mergeq.planner.JobAdmission;
import io.mergeq.planner.SlotDemand;
import io.mergeq.planner.inference.ChangeBelief;
import io.mergeq.planner.inference.OutcomeModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps the candidates of the heads up to date, in small steps, and turns them into the commands of a round. */
final class HeadEvaluator {

    /** In mean build durations. */
    private static final double SWEEP_PERIOD = 0.08;

    /** Keeps the sweeps of a long queue of very short builds from occupying the thread. */
    private static final double MIN_SWEEP_MS_PER_HEAD = 0.25;

    private static final long MIN_IDLE_INTERVAL_MS = 20;

    /** The failures of a final change show for this many mean build durations whether their target is flaky. */
    private static final double FAILURE_RETENTION = 3;

    /** The work of evaluating a head that has no dependencies, in the unit of reading one dependency. */
    private static final int WORK_PER_EVALUATION = 100;

    /** A head with at most this many dependencies may wait only for suspects, so their holds are considered at once. */
    private static final int MAX_BLOCKING_SUSPECT_COUNT = 3;

    private final PlanningContext context;
    private final HeadGraph graph;
    private final DelayCostModel costs;
    private final OutcomeModel model;

    private final IntSupplier cancellingCount;
    private final ValueAllocator allocator;
    private final VerdictAdvisor verdicts;
    private final EvaluationSchedule schedule = new EvaluationSchedule();

    /** The heads for which the previous round proposed builds. */
    private final List<Head> proposedHeads = new ArrayList<>();

    private @Nullable Head firstHead;
    private boolean urgencyChanged;
    private long nowMs;
    private long workCount;

    HeadEvaluator(PlanningContext context, OutcomeModel model, IntSupplier cancellingCount) {
        this.context = context;
        this.graph = context.graph();
        this.costs = context.costs();
        this.model = model;

        this.cancellingCount = cancellingCount;
        this.allocator = new ValueAllocator(context);
        this.verdicts = new VerdictAdvisor(context);
        this.nowMs = context.queue().getTimeMs();
    }

    long getWorkCount() {
        return workCount;
    }

    /** Returns the time after which a round is due even without a transition. */
    long getIdleIntervalMs() {
        return Math.max(MIN_IDLE_INTERVAL_MS, Math.round(getSweepPeriodMs() / 2));
    }

    void addHead(Head head) {
        verdicts.addHead(head);
        costs.initializeCurve(
                head, graph.listDependencies(head), graph.getHeads().size() - 1);
        urgencyChanged |= head.urgent;
        schedule.markDue(head);
        workCount += WORK_PER_EVALUATION + head.dependencyCount;
    }

    /** Schedules the evaluation of a head whose builds or settings have changed. */
    void updateHead(Head head) {
        urgencyChanged |= head.urgent != Head.isUrgent(head.change);
        head.urgent = Head.isUrgent(head.change);
        schedule.markDue(head);
    }

    /** Lowers the values of other probes that would cover the same conflicts as the new probe of {@code head}. */
    void observeProbe(Head head) {
        if (head.probeDesign != null
                && head.probeDesign.pooledValue() * context.parameters().poolWeight() > allocator.getMeanPrice() / 2) {
            for (Head dependency : graph.listDependencies(head)) {
                dependency.updateUncoveredRisk(context.parameters());
                dependency.outdated = true;
            }
            for (Head dependent : graph.listDependents(head)) {
                dependent.outdated = true;
            }
        }
    }

    void removeHead(Head head, boolean landed) {
        double predictionError = Math.abs((landed ? 1 : 0) - head.getLandProbability());
        for (Head dependent : graph.listDependents(head)) {
            dependent.landedDependencyCount += landed ? 1 : 0;
            schedule.addDrift(dependent, predictionError);
            verdicts.scheduleCheck(dependent);
            if (dependent.dependencyCount <= MAX_BLOCKING_SUSPECT_COUNT + 1) {
                Arrays.stream(graph.listDependencies(dependent)).forEach(verdicts::scheduleCheck);
            }
        }
        workCount += head.dependencyCount + head.dependentCount;
        allocator.removeHead(head);
        verdicts.removeHead(head);
        graph.removeHead(head);
    }

    /** Empties the work lists of a planner that runs no rounds, as on a follower. */
    void discardBacklogIfIdle() {
        long timeMs = context.queue().getTimeMs();
        if (timeMs - nowMs > 10 * MIN_IDLE_INTERVAL_MS + context.durations().getMeanMs()) {
            nowMs = timeMs;
            refreshGroups();
            boolean hasWork = true;
            while (hasWork) {
                hasWork = updateNextBelief();
            }
            schedule.removeResolvedHeads();
        }
    }

    void startRound(long timeMs) {
        nowMs = timeMs;
        for (Head head : proposedHeads) {
            if (head.proposedBuildCount > 0) {
                // Its stream has advanced past a command that was rejected or dropped.
                head.proposedBuildCount = 0;
                schedule.markDue(head);
            }
        }
        proposedHeads.clear();
    }

    /** Does one step of inference, and returns false if the beliefs are up to date. */
    boolean updateNextBelief() {
        ChangeBelief belief = model.pollUpdatedBelief();
        if (belief == null) {
            return model.solveNextGroup();
        }
        Head head = graph.getHead(belief.getId());
        // A new head is due, and its evaluation does both.
        if (head.candidates != null) {
            boolean wasRejectable = head.rejectable;
            schedule.addDrift(head, 3 * publishProbability(head));
            if (wasRejectable != head.rejectable) {
                schedule.markDue(head);
            }
            verdicts.scheduleCheck(head);
        }
        return true;
    }

    /** Evaluates one head or starts a sweep, and returns false if neither is due. */
    boolean evaluateNextHead() {
        if (schedule.advanceSweep(nowMs, getSweepPeriodMs()) || urgencyChanged) {
            startSweep();
            return true;
        }
        Head first = graph.findFirstHead();
        if (first != null && first != firstHead) {
            firstHead = first;
            schedule.markDue(first);
        }
        Head head = schedule.pollDueHead();
        if (head != null) {
            evaluateHead(head);
        }
        return head != null;
    }

    List<Command> proposeCommands(boolean mayPreempt, boolean isSlotAwaited) {
        // Verdicts go in a round of their own, because they change which paths exist.
        List<Command> commands = verdicts.proposeCommands(nowMs);
        if (commands.isEmpty()) {

            allocator.updateAdmission(JobAdmission.readQueue(context.queue(), isSlotAwaited), graph.getHeads());
            commands = allocator.fundBuilds(this::evaluateHead, proposedHeads::add);
            if (mayPreempt) {
                commands.addAll(
                        allocator.preemptBuilds(commands.size(), cancellingCount.getAsInt(), this::evaluateHead));
            }
        }
        return commands;
    }

    SlotDemand getDemand() {
        return allocator.computeDemand(cancellingCount.getAsInt());
    }

    private double getSweepPeriodMs() {
        double minPeriodMs = MIN_SWEEP_MS_PER_HEAD * graph.getHeads().size();
        return Math.max(Math.max(MIN_IDLE_INTERVAL_MS, minPeriodMs), SWEEP_PERIOD * costs.getTimeScaleMs());
    }

    private void refreshGroups() {
        model.refreshGroups(
                nowMs - Math.round(FAILURE_RETENTION * context.durations().getMeanMs()));
    }

    private void startSweep() {
        List<Head> heads = List.copyOf(graph.getHeads());
        if (!heads.isEmpty()) {
            context.durations().learnLowerBound((double) (nowMs - heads.get(0).acceptedAtMs));
        }
        refreshGroups();
        schedule.startSweep(heads, nowMs);

        workCount += costs.recomputeCurves(heads, nowMs, allocator.getMeanPrice());
        if (urgencyChanged) {
            urgencyChanged = false;
            heads.forEach(schedule::markDue);
        }
    }

    private void evaluateHead(Head head) {
        head.cancelProbability = context.priors().getCancelProbability((double) Math.max(0, nowMs - head.acceptedAtMs));
        head.maskingShare = 1
                - context.parameters().unmaskedShare()
                        * context.priors().getTests().getCompleteShare();
        publishProbability(head);
        head.markEvaluated(nowMs);
        head.durationMs = context.durations().predictDurationMs(head.change, nowMs);
        Head[] dependencies = graph.listDependencies(head);
        CandidateStream stream = new CandidateStream(head, dependencies, context, nowMs);
        head.candidates = stream;
        head.delayCurve.forecast = ReadinessForecast.of(
                head, dependencies, stream.getPaths(), nowMs, costs.getTimeScaleMs(), context.parameters());
        head.updateUncoveredRisk(context.parameters());
        allocator.updateHead(head, stream);
        verdicts.scheduleCheck(head);
        workCount += WORK_PER_EVALUATION + dependencies.length;
    }

    /** Passes the current land probability of {@code head} to its dependents, and returns how far it has moved. */
    private double publishProbability(Head head) {
        double previous = head.getLandProbability();
        head.rejectable = verdicts.isRejectable(head, nowMs);
        workCount++;
        boolean hasMoved = head.publishProbability(context.parameters());
        head.updateUncoveredRisk(context.parameters());
        if (!hasMoved) {
            return 0;
        }
        double drift = Math.abs(head.getLandProbability() - previous);
        // Heads are first evaluated in queue order, so the dependents of a new head are all due.
        if (head.candidates != null) {
            for (Head dependent : graph.listDependents(head)) {
                schedule.addDrift(dependent, drift);
            }
            workCount += head.dependentCount;
        }
        return drift;
    }
}
