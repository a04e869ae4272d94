package io.mergeq.planner.inference;

import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.prior.FailurePriors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the causes that could explain a failure of one group, and that no passed build has ruled out. */
final class CauseCollector {
    /** Of the conflicts of one change that explain different failures, only this many are kept. */
    private static final int MAX_CONFLICTS_PER_CHANGE = 6;

    /** When conflicts are compared, each explained failure multiplies the odds by 2 to this power. */
    private static final int BITS_PER_FAILURE = 5;

    /** Keeps the odds of an intermittent defect in the range of a double. */
    private static final int MAX_COUNTED_PASSES = 200;

    private final FailureGroup group;
    private final FailurePriors priors;
    private final double spreadShare;
    private final List<Cause> causes = new ArrayList<>();
    private final List<Suspicion> suspicions = new ArrayList<>();
    private final List<ChangeBelief> visitedChanges = new ArrayList<>();
    private long probeMask;

    /** The failures that, by the previous solution, no change other than the current one explains. */
    private long openMask;

    private long workCount;

    /** What is known about one change while causes are collected. */
    static final class Visit {
        private final List<Cause> causes = new ArrayList<>(4);
        private long failureMask;
        private @Nullable Suspicion suspicion;
    }

    CauseCollector(FailureGroup group, FailurePriors priors, PlannerParameters parameters) {
        this.group = group;
        this.priors = priors;
        this.spreadShare = group.target == null ? parameters.opaqueSpreadShare() : parameters.defectSpreadShare();
        List<TargetState> targets = markTargets();
        group.discardedEntries.removeIf(entry -> !addCauses(entry));
        for (TargetState target : targets) {
            target.entries.forEach(this::addCauses);
            target.failureMask = 0;
        }
        for (ChangeBelief change : visitedChanges) {
            causes.addAll(getVisit(change).causes);
            change.visit = null;
        }
    }

    List<Cause> getCauses() {
        return causes;
    }

    List<Suspicion> getSuspicions() {
        return suspicions;
    }

    long getWorkCount() {
        return workCount;
    }

    private List<TargetState> markTargets() {
        List<TargetState> targets = new ArrayList<>();
        for (int index = 0; index < group.failures.size(); index++) {
            FailureGroup.Failure failure = group.failures.get(index);
            probeMask |= failure.tree().isProbe ? 1L << index : 0;
            workCount += failure.targets().size();
            for (TargetState target : failure.targets()) {
                if (target.failureMask == 0) {
                    targets.add(target);
                }
                target.failureMask |= 1L << index;
            }
        }
        return targets;
    }

    /** Adds the causes of {@code entry}, and returns whether a failed build exercised it. */
    private boolean addCauses(TargetEntry entry) {
        ChangeBelief change = entry.change;
        long mask = entry.target.failureMask & getVisit(change).failureMask;
        if (mask == 0) {
            return false;
        }
        workCount += 1 + entry.untestedPartners.length;
        double targetShare = 1.0 / change.targetCount;
        if (entry.passCount == 0) {
            addCause(change, Cause.Kind.DEFECT, mask, change.defectPrior * targetShare, 1);
        }
        if (entry.mayHavePrerequisite) {
            double odds = priors.getPrerequisiteProbability() * targetShare;
            addCause(change, Cause.Kind.PREREQUISITE, mask & probeMask, odds, priors.getMeanDefectProbability());
        }
        double missProbability = Math.scalb(1.0, -Math.min(MAX_COUNTED_PASSES, entry.passCount));
        addCause(change, Cause.Kind.INTERMITTENT, mask, change.intermittentPrior * targetShare * missProbability, 1);
        addConflicts(entry, mask);
        return true;
    }

    /** Adds one cause for each run of consecutive partners that the same failed builds contain. */
    private void addConflicts(TargetEntry entry, long ownMask) {
        openMask = entry.untestedPartners.length > MAX_CONFLICTS_PER_CHANGE ? group.findOpenFailures(entry.change) : 0;
        long runMask = 0;
        double odds = 0;
        double harmfulOdds = 0;
        for (ChangeBelief partner : entry.untestedPartners) {

            long mask = ownMask & getVisit(partner).failureMask;
            if (mask != runMask) {
                addCause(entry.change, Cause.Kind.CONFLICT, runMask, odds, harmfulOdds / odds);
                runMask = mask;
                odds = 0;
                harmfulOdds = 0;
            }
            double pairOdds = entry.change.getConflictOdds(partner);
            odds += pairOdds;
            harmfulOdds += pairOdds * partner.getPresenceProbability();
        }
        addCause(entry.change, Cause.Kind.CONFLICT, runMask, odds, harmfulOdds / odds);
    }

    private void addCause(ChangeBelief change, Cause.Kind kind, long mask, double odds, double harmProbability) {
        Cause cause = mask == 0 ? null : findOrCreateCause(change, kind, mask, odds);
        if (cause != null) {
            cause.odds += odds;
            cause.harmfulOdds += odds * harmProbability;
        }
    }

    /** Returns null for a conflict that is weaker than all that are kept. */
    private @Nullable Cause findOrCreateCause(ChangeBelief change, Cause.Kind kind, long mask, double odds) {
        Visit visit = getVisit(change);
        int sameKindCount = 0;
        for (int index = 0; index < visit.causes.size(); index++) {
            Cause known = visit.causes.get(index);
            if (known.kind == kind && known.failureMask == mask) {
                return known;
            }
            sameKindCount += known.kind == kind ? 1 : 0;
        }
        if (kind == Cause.Kind.CONFLICT
                && sameKindCount == MAX_CONFLICTS_PER_CHANGE
                && !removeWeakestConflict(visit.causes, computeStrength(mask, odds))) {
            return null;
        }
        if (visit.suspicion == null) {
            visit.suspicion = new Suspicion(change, group, change.computePriorFactor(group, spreadShare));
            suspicions.add(visit.suspicion);
        }
        Cause cause = new Cause(visit.suspicion, kind, mask);
        visit.causes.add(cause);
        return cause;
    }

    /** Removes the weakest conflict if its strength is below {@code maxStrength}, and returns whether it did. */
    private boolean removeWeakestConflict(List<Cause> causes, double maxStrength) {
        Cause weakest = null;
        double weakestStrength = maxStrength;
        for (Cause cause : causes) {
            double strength =
                    cause.kind == Cause.Kind.CONFLICT ? computeStrength(cause.failureMask, cause.odds) : maxStrength;
            if (strength < weakestStrength) {
                weakest = cause;
                weakestStrength = strength;
            }
        }
        return weakest != null && causes.remove(weakest);
    }

    private double computeStrength(long failureMask, double odds) {
        return Math.scalb(odds, BITS_PER_FAILURE * Long.bitCount(failureMask & openMask));
    }

    private Visit getVisit(ChangeBelief change) {
        Visit visit = change.visit;
        return visit != null ? visit : createVisit(change);
    }

    private Visit createVisit(ChangeBelief change) {
        Visit visit = new Visit();
        for (int index = 0; index < group.failures.size(); index++) {
            visit.failureMask |= group.failures.get(index).tree().containsChange(change) ? 1L << index : 0;
        }
        workCount += group.failures.size();
        change.visit = visit;
        visitedChanges.add(change);
        return visit;
    }
}
