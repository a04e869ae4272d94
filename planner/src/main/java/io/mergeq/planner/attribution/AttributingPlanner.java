package io.mergeq.planner.attribution;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.RoundLimits;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.SlotDemand;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Adds {@link FailureAttribution} to a policy. Its commands go first, in rounds of their own, so that checks take the next free
 * slots and the policy does not act on a failure that is about to be discarded.
 */
public final class AttributingPlanner implements Planner {
    /** After this many rounds without the policy, one round has all commands, so that a stream of failures starves nothing. */
    private static final int MAX_EXCLUSIVE_ROUNDS = 16;

    /**
     * The same limit in time, for a queue of at least {@link #MIN_BUSY_CHANGE_COUNT} changes. Each round takes a commit, during
     * which such a queue frees slots and reports the next failure.
     */
    private static final long MAX_EXCLUSIVE_MS = 20;

    private static final int MIN_BUSY_CHANGE_COUNT = 100;

    private final QueueView queue;
    private final Planner policy;
    private final FailureAttribution attribution;
    private int exclusiveRoundCount;
    private long exclusiveSinceMs;

    public AttributingPlanner(QueueView queue, Planner policy) {
        this(queue, policy, List.of());
    }

    /** {@code recentOutcomes} are the latest final changes, oldest first. */
    public AttributingPlanner(QueueView queue, Planner policy, List<ChangeOutcome> recentOutcomes) {
        this.queue = queue;
        this.policy = policy;
        this.attribution = new FailureAttribution(queue, recentOutcomes);
    }

    @Override
    public void observeTransition(Transition transition) {
        policy.observeTransition(transition);
        attribution.observeTransition(transition);
    }

    @Override
    public boolean prepareRound(long nowMs) {
        return policy.prepareRound(nowMs);
    }

    @Override
    public List<Command> planRound(long nowMs) {
        if (exclusiveRoundCount == 0) {
            exclusiveSinceMs = nowMs;
        }
        boolean isShared = exclusiveRoundCount == MAX_EXCLUSIVE_ROUNDS
                || (nowMs - exclusiveSinceMs >= MAX_EXCLUSIVE_MS
                        && queue.countPendingAndHeldChanges() >= MIN_BUSY_CHANGE_COUNT);
        List<Command> commands = attribution.planRound(nowMs, isShared);
        if (!commands.isEmpty() && !isShared) {
            exclusiveRoundCount++;
            return commands;
        }
        exclusiveRoundCount = 0;
        policy.setSlotAwaited(attribution.isSlotAwaited());
        List<Command> policyCommands = attribution.filterCommands(policy.planRound(nowMs));
        List<Command> releases = policy.verifiesChanges() ? List.of() : releaseUnverifiedChanges();
        return commands.isEmpty() && releases.isEmpty()
                ? policyCommands
                : Stream.of(commands, policyCommands, releases)
                        .flatMap(List::stream)
                        .toList();
    }

    /** Ends the holds for verification that another policy, or this one in an overload, has left. */
    private List<Command> releaseUnverifiedChanges() {
        // A stack parent is accepted before its child.
        Set<ChangeId> releasableIds = new HashSet<>();
        List<PendingChange> changes = new ArrayList<>();
        for (PendingChange change : queue.getMainline()
                .streamHeldChanges(HoldReason.UNVERIFIED)
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .toList()) {
            if (!HoldRetries.hasHeldParent(queue, change)
                    || releasableIds.contains(change.getSpec().parent())) {
                releasableIds.add(change.getId());
                changes.add(change);
            }
        }
        return changes.isEmpty()
                ? List.of()
                : List.of(new Command.ReleaseChanges(RoundLimits.selectFirstChanges(changes).stream()
                        .map(PendingChange::getId)
                        .toList()));
    }

    @Override
    public void setAllowance(SlotAllowance allowance) {
        policy.setAllowance(allowance);
    }

    @Override
    public SlotDemand getDemand() {
        return attribution.lacksSlot() ? policy.getDemand().withRoundAt(1) : policy.getDemand();
    }

    @Override
    public long getNextRoundAtMs() {
        return Math.min(attribution.getNextRoundAtMs(), policy.getNextRoundAtMs());
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return policy.getLandProbability(change);
    }
}
