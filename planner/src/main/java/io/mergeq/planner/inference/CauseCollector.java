package io.mergeq.planner.inference;

import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.prior.FailurePriors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the causes that could explain a failure of one group, and that no passed build has ruled out. */
final class CauseCollector {
    /** Of the conflicts of one change that explain different failures, only this many are kept, and as many prerequisites. */
    private static final int MAX_CAUSES_PER_KIND = 8;

    /** When causes are compared, each explained failure multiplies the odds by 2 to this power. */
    private static final int BITS_PER_FAILURE = 5;

    /** Keeps the odds of an intermittent defect in the range of a double. */
    private static final int MAX_COUNTED_PASSES = 200;

    private final FailureGroup group;
    private final FailurePriors priors;
    private final double spreadShare;
    private final double hintFactor;
    private final List<Suspicion> suspicions = new ArrayList<>();
    private final List<ChangeBelief> visitedChanges = new ArrayList<>();

    /** The failures that, by the previous solution, no change other than the current one explains; -1 until needed. */
    private long openMask;

    private long workCount;

    /** What is known about one change while causes are collected. */
    static final class Visit {
        private long failureMask;

        /** The failures whose errors point to the change. */
        private long hintMask;

        private @Nullable Suspicion suspicion;
    }

    CauseCollector(FailureGroup group, FailurePriors priors, PlannerParameters parameters, double hintFactor) {
        this.hintFactor = hintFactor;
        this.group = group;
        this.priors = priors;
        this.spreadShare = group.target == null ? parameters.opaqueSpreadShare() : parameters.defectSpreadShare();
    }

    /** Returns the changes that have a cause, in queue order. */
    List<Suspicion> collectSuspicions() {
        List<TargetState> targets = markTargets();
        group.removedEntries.removeIf(entry -> !addCauses(entry));
        for (TargetState target : targets) {
            target.entries.forEach(this::addCauses);
            target.failureMask = 0;
        }
        visitedChanges.forEach(change -> change.visit = null);
        suspicions.sort(Comparator.comparingLong(suspicion -> suspicion.change.getRank()));
        return suspicions;
    }

    long getWorkCount() {
        return workCount;
    }

    private List<TargetState> markTargets() {
        List<TargetState> targets = new ArrayList<>();
        for (int index = 0; index < group.failures.size(); index++) {
            FailureGroup.Failure failure = group.failures.get(index);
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
        long mask = entry.target.failureMask & getVisit(change).failureMask & ~findFailuresAfterLanding(change);
        if (mask == 0) {
            return false;
        }
        PassEvidence evidence = entry.getEvidence(group.test);
        workCount += 1 + evidence.untestedPartners.length;
        openMask = -1;
        if (evidence.passCount == 0) {
            addCause(change, Cause.Kind.DEFECT, mask, entry.getDefectOdds(group), 1);
        }
        double missProbability = Math.scalb(1.0, -Math.min(MAX_COUNTED_PASSES, evidence.passCount));
        addCause(change, Cause.Kind.INTERMITTENT, mask, entry.getIntermittentOdds(group) * missProbability, 1);
        addConflicts(entry, mask);
        addPrerequisites(entry, mask);
        return true;
    }

    /** The model counts no passes of a landed change, so it must not count the failures of later builds either. */
    private long findFailuresAfterLanding(ChangeBelief change) {
        long mask = 0;
        for (int index = 0; change.isLanded() && index < group.failures.size(); index++) {
            mask |= group.failures.get(index).tree().hasOnMainline(change) ? 1L << index : 0;
        }
        return mask;
    }

    /** Adds one cause for each run of consecutive partners that the same failed builds contain. */
    private void addConflicts(TargetEntry entry, long ownMask) {
        long runMask = 0;
        double odds = 0;
        double harmfulOdds = 0;
        for (ChangeBelief partner : entry.getEvidence(group.test).untestedPartners) {
            Visit visit = getVisit(partner);
            long mask = ownMask & visit.failureMask;
            if (mask != runMask) {
                addCause(entry.change, Cause.Kind.CONFLICT, runMask, odds, harmfulOdds / odds);
                runMask = mask;
                odds = 0;
                harmfulOdds = 0;
            }
            double pairOdds =
                    group.getCauseShare() * entry.change.getConflictOdds(partner) * getHintFactor(visit, mask);
            odds += pairOdds;
            harmfulOdds += pairOdds * partner.getPresenceProbability();
        }
        addCause(entry.change, Cause.Kind.CONFLICT, runMask, odds, harmfulOdds / odds);
    }

    private void addPrerequisites(TargetEntry entry, long ownMask) {
        workCount += entry.prerequisites.applyPasses();
        double rate = group.getCauseShare() * priors.getPrerequisiteProbability();
        entry.prerequisites.forEachCandidate((partner, share) -> addCause(
                entry.change,
                Cause.Kind.PREREQUISITE,
                ownMask & ~getVisit(partner).failureMask,
                rate * share,
                1 - partner.getPresenceProbability()));
    }

    private void addCause(ChangeBelief change, Cause.Kind kind, long mask, double odds, double harmProbability) {
        if (mask == 0) {
            return;
        }
        Visit visit = getVisit(change);
        if (visit.suspicion == null) {
            visit.suspicion = new Suspicion(change, group, change.computePriorFactor(group, spreadShare));
            suspicions.add(visit.suspicion);
        }
        double raisedOdds = odds * visit.suspicion.priorFactor * getHintFactor(visit, mask);
        Cause cause = findOrCreateCause(visit.suspicion, kind, mask, raisedOdds);
        if (cause != null) {
            cause.odds += raisedOdds;
            cause.priorOdds += odds;
            cause.harmfulOdds += raisedOdds * harmProbability;
        }
    }

    /** The hints of several failures count once, because one error usually repeats. */
    private double getHintFactor(Visit visit, long failureMask) {
        return (visit.hintMask & failureMask) == 0 ? 1 : hintFactor;
    }

    /** Returns null for a cause that is weaker than all of its kind that are kept. */
    private @Nullable Cause findOrCreateCause(Suspicion suspicion, Cause.Kind kind, long mask, double odds) {
        List<Cause> causes = suspicion.causes;
        int sameKindCount = 0;
        for (int index = 0; index < causes.size(); index++) {
            Cause known = causes.get(index);
            if (known.kind == kind && known.failureMask == mask) {
                return known;
            }
            sameKindCount += known.kind == kind ? 1 : 0;
        }
        if (sameKindCount == MAX_CAUSES_PER_KIND) {
            openMask = openMask == -1 ? group.findOpenFailures(suspicion.change) : openMask;
            if (!removeWeakestCause(causes, kind, computeStrength(mask, odds))) {
                return null;
            }
        }
        Cause cause = new Cause(kind, mask);
        causes.add(cause);
        return cause;
    }

    /** Removes the weakest cause of {@code kind} if its strength is below {@code maxStrength}, and returns whether it did. */
    private boolean removeWeakestCause(List<Cause> causes, Cause.Kind kind, double maxStrength) {
        Cause weakest = null;
        double weakestStrength = maxStrength;
        for (Cause cause : causes) {
            double strength = cause.kind == kind ? computeStrength(cause.failureMask, cause.odds) : maxStrength;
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
            BuildTree tree = group.failures.get(index).tree();
            visit.failureMask |= tree.containsChange(change) ? 1L << index : 0;
            visit.hintMask |= hintFactor > 1 && tree.hintedChanges.contains(change.getId()) ? 1L << index : 0;
        }
        workCount += group.failures.size();
        change.visit = visit;
        visitedChanges.add(change);
        return visit;
    }
}
