package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.JobAdmission;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.Planner;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.SlotDemand;
import io.mergeq.planner.prior.FailurePriors;
import io.mergeq.planner.verdict.FailureAssessor;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans an overloaded queue. New changes are held and tested in small overlapping probes, which include their possible conflicts. The
 * verified ones enter the queue as groups, each with lazy paths and hedges, and the others enter it only for their verdicts.
 *
 * <p>A <i>refresh</i> updates the posteriors, proposes verdicts and holds, and after those replaces the allocator's candidates. It
 * follows a fixed share of the modelled changes in events, so its cost per event is constant. Other rounds only fund candidates.
 */
final class GroupPlanner implements Planner {
    private static final int CHANGES_PER_REFRESH_EVENT = 24;

    /** In build durations. A planner that runs no rounds, as on a follower, updates its model less often. */
    private static final double REFRESH_PERIOD = 0.03;

    private static final double IDLE_UPDATE_PERIOD = 0.25;
    /** On the scale of the other policy, the value of a build that a change needs. */
    private static final double UNFUNDED_BUILD_VALUE = 10;

    private static final long MIN_REFRESH_PERIOD_MS = 20;

    private final QueueView queue;
    private final OverloadMonitor load;
    private final ChangeModel model;
    private final FailureAssessor assessor;
    private final FailureInference inference;
    private final LiveBuilds builds;
    private final GroupOrder order;
    private final ChangeIntake intake;
    private final QueueFollower follower;
    private final QueueReview review;
    private final SlotPrice price;
    private final GroupAllocator allocator;

    private SlotAllowance allowance;
    private boolean isSlotAwaited;
    private long nextRefreshAtMs = Long.MIN_VALUE;
    private long updatedAtMs;
    private boolean hasOutdatedCandidates;
    private boolean hasYieldedToIntake;

    GroupPlanner(
            QueueView queue,
            OverloadMonitor load,
            FailurePriors priors,
            GroupingParameters parameters,
            ModelMemory.Account memory) {
        this.queue = queue;
        this.load = load;
        this.allowance = SlotAllowance.createExclusive(queue);
        this.model = new ChangeModel(queue, parameters, priors, load, memory);
        this.assessor = new FailureAssessor(queue);
        this.inference = new FailureInference(model);
        this.builds = new LiveBuilds(model);
        this.order = new GroupOrder(model);
        this.intake = new ChangeIntake(model, order, new ParkedChanges(model, inference));
        this.follower = new QueueFollower(model, inference, builds, order, intake);
        this.review = new QueueReview(model, builds, intake);
        this.price = new SlotPrice(model);
        this.allocator = new GroupAllocator(model, order, intake, price, assessor);
        model.durations.learnLowerBound(load.getTimeScaleMs());
        follower.restoreState();
        this.updatedAtMs = queue.getTimeMs();
    }

    @Override
    public void observeTransition(Transition transition) {
        model.nowMs = Math.max(model.nowMs, queue.getTimeMs());
        assessor.observeTransition(transition);
        follower.observeTransition(transition);
        if (model.getElapsed(updatedAtMs) > IDLE_UPDATE_PERIOD
                && nextRefreshAtMs < updatedAtMs + model.toMs(IDLE_UPDATE_PERIOD)) {
            updateModel();
            builds.updateBuilds();
            order.getGroups().removeIf(group -> group.members.stream().noneMatch(member -> member.group == group));
        }
    }

    @Override
    public void setSlotAwaited(boolean isSlotAwaited) {
        this.isSlotAwaited = isSlotAwaited;
    }

    @Override
    public void setAllowance(SlotAllowance allowance) {
        this.allowance = allowance;
    }

    @Override
    public SlotDemand getDemand() {
        return allocator.hasCandidates() ? new SlotDemand(1, UNFUNDED_BUILD_VALUE, false, 0) : SlotDemand.NONE;
    }

    @Override
    public List<Command> planRound(long nowMs) {
        model.nowMs = Math.max(model.nowMs, nowMs);
        List<Command> commands = new ArrayList<>();
        model.overloadedAtMs = load.isOverloaded() ? model.nowMs : model.overloadedAtMs;
        allocator.completeAdmissions(commands);
        intake.proposeCommands(load.isOverloaded(), commands);
        // The next round sees these commands applied, but a stream of arrivals must not starve the rest.
        hasYieldedToIntake = intake.hasUnmodeledArrivals() || (!commands.isEmpty() && !hasYieldedToIntake);
        if (hasYieldedToIntake) {
            return commands;
        }
        if (!hasOutdatedCandidates && isRefreshDue()) {
            hasOutdatedCandidates = true;
            updateModel();
            if (commands.addAll(review.proposeCommands(allowance.getCapacity()))) {
                return commands;
            }
        }
        if (hasOutdatedCandidates) {
            hasOutdatedCandidates = false;
            replaceCandidates(commands);
        }
        int slotCount = Math.min(allowance.getFreeSlotCount(), allowance.maxBuildCount());
        if (slotCount > 0 && allocator.hasCandidates()) {
            allocator.fundCandidates(slotCount, JobAdmission.readQueue(queue, isSlotAwaited), commands);
        }
        return commands;
    }

    @Override
    public long getNextRoundAtMs() {
        if (hasYieldedToIntake || hasOutdatedCandidates) {
            return model.nowMs + MIN_REFRESH_PERIOD_MS;
        }
        return queue.countPendingAndHeldChanges() == 0 ? Long.MAX_VALUE : Math.max(model.nowMs, nextRefreshAtMs);
    }

    @Override
    public double getLandProbability(PendingChange change) {
        double probability = 1;
        for (PendingChange member = change; member != null; ) {
            ModeledChange modeled = model.findChange(member.getId());
            probability *= 1
                    - (modeled == null || modeled.ownRisk == 0
                            ? model.priors.getDefectProbability(member.getSpec())
                            : modeled.ownRisk);
            ChangeId parentId = member.getSpec().parent();
            member = parentId == null ? null : queue.findUndecidedChange(parentId);
        }
        return probability;
    }

    /** Returns the duration of a build with one member, or 0 before the first pass. */
    double getBuildDurationMs() {
        return model.durations.hasSamples() ? model.durations.getSingleMs() : 0;
    }

    /** Returns whether a change that was accepted by {@code timeMs} is held, awaits its verdict, or shares a group. */
    boolean hasOpenWorkFrom(long timeMs) {
        return queue.getMainline()
                        .streamHeldChanges(HoldReason.UNVERIFIED)
                        .anyMatch(change -> change.getAcceptedAtMs() <= timeMs)
                || model.getChanges().stream()
                        .anyMatch(change -> change.acceptedAtMs <= timeMs
                                && (change.attempt != null
                                        || (change.group != null && change.group.members.size() > 1)));
    }

    private boolean isRefreshDue() {
        return model.nowMs >= nextRefreshAtMs
                || follower.getEventCount() * CHANGES_PER_REFRESH_EVENT
                        > model.getChanges().size();
    }

    private void updateModel() {
        model.durations.learnLowerBound(load.getTimeScaleMs());
        ChangeRisks.advanceFrontTime(model, model.getElapsed(updatedAtMs));
        model.updateWorkers();
        boolean hasMoreChanges = intake.fillModel(allowance.getCapacity());
        updatedAtMs = model.nowMs;
        nextRefreshAtMs = model.nowMs
                + (hasMoreChanges
                        ? MIN_REFRESH_PERIOD_MS
                        : Math.max(MIN_REFRESH_PERIOD_MS, model.toMs(REFRESH_PERIOD)));
        follower.resetEventCount();
        model.adjustParameters();
        if (model.durations.getMinWorkShare() > model.parameters.maxWorkShare || model.sizeLimit.excludesGroups()) {
            load.suspendGroups(model.nowMs);
        }
        model.pruneHistory();
        inference.updatePosteriors();
        ChangeRisks.updateRisks(model);
    }

    private void replaceCandidates(List<Command> commands) {
        int capacity = allowance.getCapacity();
        int unusedCount = Math.max(0, capacity - queue.getLedger().countChargedSlots());
        price.updatePrice(
                load.getArrivalLoad(),
                capacity,
                Math.min(unusedCount, allowance.getFreeSlotCount()),
                allocator.countUnfundedCandidates());
        builds.updateBuilds();
        order.updateGroups();
        GroupMerger.mergeGroups(model, MemberCost.ofLanding(model, price.getPrice()), order.getGroups());
        if (follower.canStopBuilds()
                && !queue.getLedger().isFundingPaused()
                && queue.getLedger().countChargedSlots() <= queue.getLedger().getBudget()) {
            builds.stopUselessBuilds(
                    price, allowance.getFreeSlotCount() > model.parameters.spareSlotShare * capacity, commands);
        }
        builds.stopBlockedGroups(commands);
        allocator.collectCandidates(capacity);
    }
}
