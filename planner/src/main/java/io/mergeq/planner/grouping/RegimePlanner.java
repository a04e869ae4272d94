package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.GroupRules;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.Planner;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.SlotDemand;
import io.mergeq.planner.adaptive.AdaptivePlanner;
import io.mergeq.planner.adaptive.QueuePriors;
import java.util.List;
import java.util.stream.Stream;

/**
 * The default policy. It plans with an {@link AdaptivePlanner} while slots are plentiful, and with a {@link GroupPlanner} under overload.
 * Only one of them exists at a time, and it starts from the queue's state and the shared priors. When an overload ends, the group planner
 * stops holding new changes, and hands over once those from the overload have left it.
 */
public final class RegimePlanner implements Planner {
    // In build durations: the interval between decisions, and the longest time for which the end of an overload is
    // drawn out.
    private static final double DECISION_PERIOD = 0.02;
    private static final double MAX_DRAIN_TIME = 16;

    private final QueueView queue;
    private final QueuePriors priors;
    private final PlannerParameters parameters;
    private final GroupingParameters groupingParameters;
    private final ModelMemory memory;
    private final OverloadMonitor load;
    private final GroupTrial trial;

    private Planner planner;
    private SlotAllowance allowance;
    private boolean mayHaveUnplannedGroups;
    private long nextDecisionAtMs = Long.MIN_VALUE;
    private long lastOverloadAtMs;
    private long nextTrialAtMs = Long.MIN_VALUE;
    private long lastRoundAtMs = Long.MIN_VALUE;

    public RegimePlanner(
            QueueView queue,
            List<ChangeOutcome> recentOutcomes,
            PlannerParameters parameters,
            GroupingParameters groupingParameters,
            ModelMemory memory) {
        this.memory = memory;
        this.queue = queue;
        this.priors = new QueuePriors(recentOutcomes);
        this.parameters = parameters;
        this.groupingParameters = groupingParameters;
        this.load = new OverloadMonitor(queue, recentOutcomes, groupingParameters);
        this.trial = new GroupTrial(queue, load, groupingParameters.maxWorkShare);
        this.allowance = SlotAllowance.createExclusive(queue);
        boolean hasHolds = hasUnverifiedChanges();
        if (hasHolds) {
            load.resumeOverload();
        }
        this.lastOverloadAtMs = queue.getTimeMs();
        this.planner = createPlanner(hasHolds && allowsGroups());
    }

    @Override
    public void observeTransition(Transition transition) {
        load.observeTransition(transition);
        trial.observeTransition(transition);
        planner.observeTransition(transition);
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.ChangeResolved resolved && planner instanceof GroupPlanner) {
                priors.getFailures().learnOutcome(resolved.outcome());
            } else if (event instanceof MainlineEvent.ChangeHeld held
                    && held.reason() == HoldReason.UNVERIFIED
                    && !(planner instanceof GroupPlanner)) {
                // Another coordinator leads, and has found the queue overloaded.
                load.resumeOverload();
                nextDecisionAtMs = Long.MIN_VALUE;
            }
        }
        if (transition.timeMs() - load.getTimeScaleMs() > lastRoundAtMs) {
            updateRegime(transition.timeMs());
        }
    }

    @Override
    public boolean prepareRound(long nowMs) {
        return planner.prepareRound(nowMs);
    }

    @Override
    public List<Command> planRound(long nowMs) {
        lastRoundAtMs = nowMs;
        updateRegime(nowMs);
        if (mayHaveUnplannedGroups && !queue.getLedger().isFundingPaused()) {
            mayHaveUnplannedGroups = false;
            return Stream.concat(streamGroupPreemptions(), planner.planRound(nowMs).stream())
                    .toList();
        }
        if (isTrialDue(nowMs)) { // The probe may be refused, and must not take every round.
            nextTrialAtMs = nowMs + 1 + Math.round(DECISION_PERIOD * load.getTimeScaleMs());
            List<Command> commands = trial.proposeProbe();
            if (!commands.isEmpty()) {
                return commands;
            }
        }
        return planner.planRound(nowMs);
    }

    @Override
    public long getNextRoundAtMs() {
        return planner.getNextRoundAtMs();
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return planner.getLandProbability(change);
    }

    @Override
    public void setSlotAwaited(boolean isSlotAwaited) {
        planner.setSlotAwaited(isSlotAwaited);
    }

    @Override
    public void setAllowance(SlotAllowance newAllowance) {
        allowance = newAllowance;
        planner.setAllowance(newAllowance);
    }

    @Override
    public SlotDemand getDemand() {
        return planner.getDemand();
    }

    @Override
    public boolean verifiesChanges() {
        return planner instanceof GroupPlanner;
    }

    private boolean isTrialDue(long nowMs) {
        return load.isTrialUseful()
                && nowMs >= nextTrialAtMs
                && !(planner instanceof GroupPlanner)
                && allowsGroups()
                && GroupRules.hasUseForGroups(queue)
                && Math.min(allowance.getFreeSlotCount(), allowance.maxBuildCount()) > 0;
    }

    private boolean hasUnverifiedChanges() {
        return queue.getMainline()
                .streamHeldChanges(HoldReason.UNVERIFIED)
                .findAny()
                .isPresent();
    }

    private boolean allowsGroups() {
        return queue.getRulesVersion() >= RulesVersion.V5 && GroupRules.getMaxGroupSize(queue) > 1;
    }

    private void updateRegime(long nowMs) {
        GroupPlanner groups = planner instanceof GroupPlanner current ? current : null;
        boolean needsGroups = groups != null && allowsGroups();
        // Without any slot, as during an outage or before the first worker, every queue looks overloaded.
        boolean hasSlots = !queue.getLedger().isFundingPaused()
                && queue.getLedger().getFreeSlotCount()
                                + queue.getLedger().getCluster().countChargedSlots()
                        > 0;
        if (nowMs >= nextDecisionAtMs && hasSlots) {
            load.updateState(nowMs, allowance.getMaxCapacity(), groups == null ? 0 : groups.getBuildDurationMs());
            nextDecisionAtMs = nowMs + Math.round(DECISION_PERIOD * load.getTimeScaleMs());
            lastOverloadAtMs = load.isOverloaded() ? nowMs : lastOverloadAtMs;
            needsGroups = allowsGroups()
                    && (groups == null
                            ? load.isOverloaded()
                                    && GroupRules.hasUseForGroups(queue)
                                    && (!load.needsTrial() || hasUnverifiedChanges())
                            : load.isOverloaded() || isDraining(groups, nowMs));
        }
        if (needsGroups != (groups != null)) {
            planner = createPlanner(needsGroups);
            mayHaveUnplannedGroups = !needsGroups;
            planner.setAllowance(allowance);
        }
    }

    /** The other policy would build the members of groups again, and would get the held changes out of order and without their evidence. */
    private boolean isDraining(GroupPlanner groups, long nowMs) {
        return load.canGroupsHelp()
                && nowMs - lastOverloadAtMs < MAX_DRAIN_TIME * load.getTimeScaleMs()
                && groups.hasOpenWorkFrom(lastOverloadAtMs);
    }

    /** The policy for plentiful slots neither reads the results of groups nor stops them. */
    private Stream<Command> streamGroupPreemptions() {
        return queue.getGroups().getGroups().stream()
                .filter(group -> group.getRecord().state() == BuildState.RUNNING)
                .map(group -> new Command.PreemptBuild(group.getId()));
    }

    private Planner createPlanner(boolean formsGroups) {
        ModelMemory.Account account = memory.openAccount(queue.getName());
        return formsGroups
                ? new GroupPlanner(queue, load, priors.getFailures(), groupingParameters, account)
                : new AdaptivePlanner(queue, priors, parameters, account);
    }
}
