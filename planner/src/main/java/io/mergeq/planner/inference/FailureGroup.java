package io.mergeq.planner.inference;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Up to 64 failed builds that probably share a cause, and every cause that would explain one of them. Inference is exact
 * within a group. Groups influence each other through the likelihood ratios of the causes that they share.
 */
final class FailureGroup {
    /** The link between a cause and a group. */
    static final class Membership {
        final FailureGroup group;
        final Cause cause;

        /** The failures of the group that the cause would explain. */
        long failureMask;

        /** The factor by which the group's failures multiply the odds of the cause. */
        double likelihoodRatio = 1;

        private Membership(FailureGroup group, Cause cause) {
            this.group = group;
            this.cause = cause;
        }
    }

    final List<Membership> memberships = new ArrayList<>();

    /** For each failure, its probability if none of the group's causes is real. */
    final double[] leakProbabilities = new double[Long.SIZE];

    long failureMask;

    private final @Nullable ChangeBelief[] failureHeads = new ChangeBelief[Long.SIZE];
    private final Collection<FailureGroup> staleGroups;
    private Collection<ChangeBelief> blamedChanges = List.of();
    private boolean stale;
    private Supplier<List<Explanation>> explanationSource = List::of;
    private @Nullable List<Explanation> explanations;

    FailureGroup(Collection<FailureGroup> staleGroups) {
        this.staleGroups = staleGroups;
    }

    List<Explanation> getExplanations() {
        if (explanations == null) {
            explanations = explanationSource.get();
        }
        return explanations;
    }

    boolean isFull() {
        return failureMask == -1;
    }

    void addFailure(ChangeBelief head, double flakeProbability, List<Cause> causes) {
        int index = Long.numberOfTrailingZeros(~failureMask);
        failureMask |= 1L << index;
        leakProbabilities[index] = flakeProbability;
        failureHeads[index] = head;
        head.ownFailureGroups.add(this);
        causes.forEach(cause -> addCause(cause, 1L << index));
    }

    /** Records that {@code cause} would explain the failures in {@code explainedMask}. */
    void addCause(Cause cause, long explainedMask) {
        markStale();
        for (Membership membership : cause.memberships) {
            if (membership.group == this) {
                membership.failureMask |= explainedMask;
                return;
            }
        }
        Membership membership = new Membership(this, cause);
        membership.failureMask = explainedMask;
        memberships.add(membership);
        if (cause.memberships.isEmpty()) {
            cause.memberships = new ArrayList<>(2);
        }
        cause.memberships.add(membership);
    }

    /**
     * Prepares for the removal of the causes of {@code change}. Its own failures, and those that it probably explains,
     * say nothing about other changes and are dropped. For the rest, its causes become part of the leak probability.
     */
    void removeChange(ChangeBelief change) {
        List<Membership> owned = memberships.stream()
                .filter(membership -> membership.cause.owner == change)
                .toList();
        for (long remaining = failureMask; remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            double explainedProbability = 0;
            for (Membership membership : owned) {
                if ((membership.failureMask >>> index & 1) != 0) {
                    explainedProbability += membership.cause.getProbability();
                    leakProbabilities[index] += membership.cause.getPriorProbability();
                }
            }
            if (failureHeads[index] == change || explainedProbability > 0.3) {
                failureHeads[index] = null;
                failureMask &= ~(1L << index);
            }
        }
        memberships.forEach(membership -> membership.failureMask &= failureMask);
        markStale();
    }

    void markStale() {
        if (!stale) {
            stale = true;
            staleGroups.add(this);
        }
    }

    /** Recomputes the likelihood ratios and blame. If {@code propagates}, groups that share a cause become stale. */
    void solveGroup(boolean propagates) {
        stale = false;
        memberships.removeIf(FailureGroup::detachIfObsolete);
        for (ChangeBelief change : blamedChanges) {
            change.blameByGroup.remove(this);
            change.markStale();
        }
        GroupSolver solver = new GroupSolver(this);
        solver.forEachLikelihoodRatio((membership, ratio) -> updateLikelihoodRatio(membership, ratio, propagates));
        Map<ChangeBelief, Double> blame = solver.getBlameProbabilities();
        blame.forEach((change, probability) -> {
            change.blameByGroup.put(this, probability);
            change.markStale();
        });
        blamedChanges = blame.keySet();
        explanationSource = solver::computeExplanations;
        explanations = null;
    }

    private static boolean detachIfObsolete(Membership membership) {
        Cause cause = membership.cause;
        return (membership.failureMask == 0 || cause.getPriorProbability() == 0)
                && cause.memberships.remove(membership);
    }

    private static void updateLikelihoodRatio(Membership membership, double ratio, boolean propagates) {
        double factor = ratio / membership.likelihoodRatio;
        membership.likelihoodRatio = ratio;
        if (propagates && (factor > 1.3 || factor < 1 / 1.3)) {
            for (Membership other : membership.cause.memberships) {
                if (other != membership) {
                    other.group.markStale();
                }
            }
        }
    }
}
