package io.mergeq.planner.cluster;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.attribution.AttributingPlanner;
import io.mergeq.planner.priority.DeferringPlanner;
import io.mergeq.planner.progress.PlannerListener;
import io.mergeq.planner.progress.ProgressGuard;
import io.mergeq.planner.progress.RebuildingPlanner;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Plans every queue of a cluster, and returns commands that are addressed to their queues. {@link ClusterRound} divides the slots.
 *
 * <p>A queue gets its planner when it first has work. While it has none, it keeps that planner with what it has learned, but takes no part
 * in a round.
 */
public final class ClusterPlanner implements Planner {
    private final ClusterView cluster;
    private final Function<QueueView, Planner> plannerFactory;
    private final Map<QueueName, QueueAccount> accounts = new HashMap<>();
    private final Set<QueueAccount> activeAccounts = new LinkedHashSet<>();
    private int rulesVersion;

    /** @param plannerFactory creates the planner of one queue, which may be in any state */
    public ClusterPlanner(ClusterView cluster, Function<QueueView, Planner> plannerFactory) {
        this.cluster = cluster;
        this.plannerFactory = plannerFactory;
        this.rulesVersion = cluster.getRulesVersion();
        cluster.getQueues().stream()
                .filter(queue -> queue.getName().equals(QueueName.DEFAULT) || QueueAccount.hasWork(queue))
                .forEach(this::openAccount);
    }

    /**
     * Returns the complete planner of {@code queue}. Its policy, which chooses the builds of changes, is rebuilt separately,
     * so that failures still get their verdicts while it throws.
     *
     * @param policyFactory creates the policy from the recent outcomes
     * @param outcomeReader returns the queue's latest final changes, oldest first
     */
    public static Planner createQueuePlanner(
            QueueView queue,
            Function<List<ChangeOutcome>, Planner> policyFactory,
            Supplier<List<ChangeOutcome>> outcomeReader,
            PlannerListener listener) {
        return new ProgressGuard(
                queue,
                listener,
                failureListener -> new RebuildingPlanner(
                        () -> {
                            List<ChangeOutcome> outcomes = outcomeReader.get();
                            Queue<List<ChangeOutcome>> unusedOutcomes = new ArrayDeque<>(List.of(outcomes));
                            Planner policy = new RebuildingPlanner(
                                    () -> policyFactory.apply(
                                            unusedOutcomes.isEmpty() ? outcomeReader.get() : unusedOutcomes.remove()),
                                    failureListener);
                            return new DeferringPlanner(queue, new AttributingPlanner(queue, policy, outcomes));
                        },
                        failureListener));
    }

    @Override
    public void observeTransition(Transition transition) {
        boolean isClusterWide = rulesVersion != cluster.getRulesVersion()
                || transition.events().stream().anyMatch(QueueEvent::isClusterWide);
        rulesVersion = cluster.getRulesVersion();
        Set<QueueName> names = new LinkedHashSet<>(transition.queues());
        if (isClusterWide) {
            accounts.values().removeIf(this::isRemoved);
            activeAccounts.removeIf(this::isRemoved);
            names.addAll(accounts.keySet());
        }
        for (QueueName name : names) {
            QueueAccount account = accounts.get(name);
            QueueView queue = cluster.findQueue(name);
            if (account != null) {
                account.planner.observeTransition(transition.selectQueue(name));
                account.hasIneffectiveRound = false;
                if (QueueAccount.hasWork(account.queue) || activeAccounts.contains(account)) {
                    requestRound(account);
                }
            } else if (queue != null && QueueAccount.hasWork(queue)) {
                openAccount(queue);
            }
        }
    }

    @Override
    public boolean prepareRound(long nowMs) {
        boolean isPrepared = true;
        for (QueueAccount account : activeAccounts) {
            isPrepared &= !account.isRoundDue(nowMs) || account.planner.prepareRound(nowMs);
        }
        return isPrepared;
    }

    @Override
    public List<Command> planRound(long nowMs) {
        // The workers may have fewer slots than the budget.
        int slotCount = cluster.getLedger().countChargedSlots()
                + activeAccounts.stream()
                        .mapToInt(account -> account.queue.getLedger().countSharedFreeSlots())
                        .max()
                        .orElse(0);
        FairShares.assignShares(activeAccounts, slotCount);
        List<Command> commands = new ClusterRound(activeAccounts, slotCount, nowMs).planQueues();
        activeAccounts.removeIf(account -> !account.isRoundRequested
                && account.nextRoundAtMs == Long.MAX_VALUE
                && !QueueAccount.hasWork(account.queue));
        return commands;
    }

    @Override
    public long getNextRoundAtMs() {
        long nextRoundAtMs = Long.MAX_VALUE;
        for (QueueAccount account : activeAccounts) {
            nextRoundAtMs = Math.min(nextRoundAtMs, account.nextRoundAtMs);
        }
        return nextRoundAtMs;
    }

    @Override
    public double getLandProbability(PendingChange change) {
        QueueView queue = Objects.requireNonNull(cluster.findQueueOf(change.getId()));
        return Objects.requireNonNull(accounts.get(queue.getName())).planner.getLandProbability(change);
    }

    private void openAccount(QueueView queue) {
        QueueAccount account = new QueueAccount(queue, plannerFactory.apply(queue));
        accounts.put(queue.getName(), account);
        requestRound(account);
    }

    private void requestRound(QueueAccount account) {
        account.isRoundRequested = true;
        if (!activeAccounts.contains(account)) {
            // A queue saves up no turns while it is idle.
            account.virtualTime = activeAccounts.stream()
                    .mapToDouble(other -> other.virtualTime)
                    .min()
                    .orElse(0);
            activeAccounts.add(account);
        }
    }

    private boolean isRemoved(QueueAccount account) {
        return cluster.findQueue(account.queue.getName()) != account.queue;
    }
}
