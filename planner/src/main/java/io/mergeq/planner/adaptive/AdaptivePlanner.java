package io.mergeq.planner.adaptive;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.Planner;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.QueueEventDispatcher;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.SlotDemand;
import io.mergeq.planner.inference.OutcomeModel;
import io.mergeq.planner.verdict.FailureAssessor;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The default policy while slots are plentiful. The {@link OutcomeModel} gives probabilities, one {@link CandidateStream} per head yields builds
 * best first, and the {@link ValueAllocator} spends the budget. Streams and heaps persist between rounds. A round
 * updates them for a bounded amount of work, and then funds from the beliefs that it has.
 */
public final class AdaptivePlanner implements Planner {
    /** The work of one {@link #prepareRound}, which takes about a millisecond. */
    private static final long WORK_PER_STEP = 50_000;

    private static final long MAX_WORK_PER_ROUND = 10 * WORK_PER_STEP;

    private final FailureAssessor assessor;
    private final QueueTracker tracker;
    private final QueueEventDispatcher dispatcher;
    private long roundTimeMs;
    private boolean prepared = true;
    private boolean isSlotAwaited;

    public AdaptivePlanner(QueueView queue, List<ChangeOutcome> recentOutcomes, PlannerParameters parameters) {
        this(
                queue,
                new QueuePriors(recentOutcomes),
                parameters,
                ModelMemory.createDefault().openAccount(queue.getName()));
    }

    public AdaptivePlanner(
            QueueView queue, QueuePriors priors, PlannerParameters parameters, ModelMemory.Account memory) {
        this.assessor = new FailureAssessor(queue);
        this.tracker = new QueueTracker(queue, priors, assessor, parameters, memory);
        this.dispatcher = new QueueEventDispatcher(tracker);
        this.roundTimeMs = queue.getTimeMs();
    }

    @Override
    public void observeTransition(Transition transition) {
        assessor.observeTransition(transition);
        dispatcher.dispatchEvents(transition);
        tracker.completeTransition(transition);
    }

    @Override
    public boolean prepareRound(long nowMs) {
        return continuePreparation(nowMs, WORK_PER_STEP);
    }

    @Override
    public void setSlotAwaited(boolean isSlotAwaited) {
        this.isSlotAwaited = isSlotAwaited;
    }

    @Override
    public void setAllowance(SlotAllowance allowance) {
        tracker.setAllowance(allowance);
    }

    @Override
    public SlotDemand getDemand() {
        return tracker.getEvaluator().getDemand();
    }

    @Override
    public List<Command> planRound(long nowMs) {
        continuePreparation(nowMs, MAX_WORK_PER_ROUND);
        // Outdated values may be good enough to fill a free slot, but not to stop a running build.
        return tracker.getEvaluator().proposeCommands(/* mayPreempt= */ prepared, isSlotAwaited);
    }

    @Override
    public long getNextRoundAtMs() {
        if (!prepared) {
            return roundTimeMs;
        }
        return tracker.hasPendingChanges()
                ? roundTimeMs + tracker.getEvaluator().getIdleIntervalMs()
                : Long.MAX_VALUE;
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return tracker.computeLandProbability(change);
    }

    /** Returns the number of elementary steps taken so far, such as reading one dependency or weighing one cause. */
    public long getWorkCount() {
        return tracker.getWorkCount();
    }

    private boolean continuePreparation(long nowMs, long maxWork) {
        roundTimeMs = nowMs;
        tracker.getEvaluator().startRound(nowMs);
        // Each stage has its own limit, so that none can starve the later ones.
        prepared = repeatStep(tracker::admitNextChange, maxWork);
        prepared &= repeatStep(tracker.getEvaluator()::updateNextBelief, maxWork);
        prepared &= repeatStep(tracker.getEvaluator()::evaluateNextHead, maxWork);
        return prepared;
    }

    /** Repeats {@code step} until it finds nothing to do, and returns whether that took less than {@code maxWork}. */
    private boolean repeatStep(BooleanSupplier step, long maxWork) {
        long limit = getWorkCount() + maxWork;
        while (getWorkCount() < limit) {
            if (!step.getAsBoolean()) {
                return true;
            }
        }
        return false;
    }
}
