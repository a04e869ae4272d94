package io.mergeq.planner.grouping;

import io.mergeq.planner.grouping.FailureCause.Kind;
import io.mergeq.planner.grouping.FailureCluster.Blame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One solution of a {@link FailureCluster}. It assigns the blame, and retires the failures that concern no undecided change. */
final class ClusterPosterior {
    /** In build durations from its funding, the least time for which a failure is kept. */
    private static final double MIN_RETENTION = 2;

    private static final double MIN_PROBABILITY = 1e-5;
    private static final double MIN_RELEVANT_PROBABILITY = 1e-3;
    private static final double MIN_CERTAIN_PROBABILITY = 0.995;
    private static final int MAX_RELIABLE_FAILURE_COUNT = 16;
    private static final int KEPT_FAILURE_COUNT = 4;
    private static final double MIN_COUNTED_PROBABILITY = 0.5;

    /** Keeps the product of the odds of all failures in the range of a double. */
    private static final double MIN_FLAKE_ODDS = 1e-5;

    // What a probable defect in another cluster adds to the odds of a defect, if that is on another target and if it
    // may be on the same.
    private static final double NAMED_SPREAD_ODDS = 0.1;
    private static final double OPAQUE_SPREAD_ODDS = 1;

    private final ChangeModel model;
    private final FailureCluster cluster;
    private final CoverSolver solver = new CoverSolver();
    private final Map<ModeledChange, Blame> blames = new LinkedHashMap<>();
    private final Map<ModeledChange, Double> conflictProbabilities = new HashMap<>();
    private long relevantMask;
    /** The failures that a nearly certain cause explains, and those of them that are kept as the evidence for it. */
    private long explainedMask;

    private long evidenceMask;

    private ClusterPosterior(ChangeModel model, FailureCluster cluster) {
        this.model = model;
        this.cluster = cluster;
    }

    static void solveCluster(ChangeModel model, FailureCluster cluster) {
        if (cluster.needsCauses || cluster.target == null) {
            cluster.causes = cluster.target == null
                    ? OpaqueCauses.listCauses(model, cluster.failures)
                    : TargetCauses.listCauses(model, cluster.target, cluster.failures);
        }
        cluster.needsCauses = false;
        cluster.needsSolution = false;
        cluster.solvedAtMs = model.nowMs;
        new ClusterPosterior(model, cluster).computePosterior();
    }

    private void computePosterior() {
        List<FailureCause> causes = cluster.causes;
        double[] flakeOdds =
                cluster.failures.stream().mapToDouble(this::computeFlakeOdds).toArray();
        for (int bit = 0; bit < flakeOdds.length; bit++) {
            solver.addCause(1L << bit, flakeOdds[bit]);
        }
        int[] setIndexes = new int[causes.size()];
        for (int index = 0; index < setIndexes.length; index++) {
            setIndexes[index] = solver.addCause(causes.get(index).failureMask, getOdds(causes.get(index)));
        }
        solver.solveCover(flakeOdds.length);
        for (int index = 0; index < setIndexes.length; index++) {
            double probability = solver.getPosterior(setIndexes[index], getOdds(causes.get(index)));
            if (probability > MIN_PROBABILITY) {
                addProbability(causes.get(index), probability);
            }
            if (probability > MIN_CERTAIN_PROBABILITY) {
                addCertainCause(causes.get(index));
            }
        }
        cluster.blames = new ArrayList<>(blames.values());
        retireFailures(flakeOdds);
    }

    /** The failures are sorted by their number of suspects, so the first ones say the most. */
    private void addCertainCause(FailureCause cause) {
        if (cause.kind != Kind.INTERMITTENT && cause.kind != Kind.UNKNOWN) {
            explainedMask |= cause.failureMask;
            long mask = cause.failureMask;
            for (int count = 0; count < KEPT_FAILURE_COUNT; count++) {
                evidenceMask |= Long.lowestOneBit(mask);
                mask &= mask - 1;
            }
        }
    }

    private double computeFlakeOdds(ModeledBuild failure) {
        ModeledTarget target = cluster.target;
        if (target == null) {
            return Math.expm1(failure.flakeHazard);
        }
        double odds = 0;
        for (ModeledChange member : failure.members) {
            odds += member.affectsTarget(target) ? member.flakeHazard / member.targets.length : 0;
        }
        return Math.max(MIN_FLAKE_ODDS, odds * target.getFlakeFactor());
    }

    private double getOdds(FailureCause cause) {
        FailureCluster proven = cause.change.provenCluster;
        if (cause.kind != Kind.DEFECT || proven == null || proven == cluster) {
            return cause.odds;
        }
        return cause.odds + (cluster.target == null ? OPAQUE_SPREAD_ODDS : NAMED_SPREAD_ODDS);
    }

    private void addProbability(FailureCause cause, double probability) {
        if (cause.kind == Kind.PREREQUISITE && probability > MIN_COUNTED_PROBABILITY) {
            model.rates.addPrerequisite(cause.change);
        } else if (cause.kind == Kind.CONFLICT
                && conflictProbabilities.merge(cause.change, probability, Double::sum) > MIN_COUNTED_PROBABILITY) {
            model.rates.addConflict(cause.change);
        }
        // A conflict counts against the change that would land second.
        boolean isReversed = cause.kind == Kind.CONFLICT && AcceptanceOrder.landsFirst(cause.change, cause.partner);
        ModeledChange change = isReversed ? cause.partner : cause.change;
        ModeledChange partner = isReversed ? cause.change : cause.partner;
        if (!change.isUndecided() || (cause.kind == Kind.CONFLICT && partner.isRejected())) {
            return;
        }
        relevantMask |= probability > MIN_RELEVANT_PROBABILITY ? cause.failureMask : 0;
        if (cause.kind == Kind.PREREQUISITE
                && (partner.isLanded() || partner.isQueuedForLanding())
                && AcceptanceOrder.landsFirst(partner, change)) {
            return;
        }
        // The solution of a large cluster is unstable, and would make a different change the suspect each time.
        if (cluster.failures.size() > MAX_RELIABLE_FAILURE_COUNT
                && change.failureCount == 0
                && cause.kind != Kind.DEFECT) {
            probability *= model.parameters.unreliableBlameShare;
        }
        Blame blame = blames.computeIfAbsent(change, Blame::new);
        // A conflict with a change that cannot land is harmless, and a missing prerequisite that cannot land is final.
        double partnerRisk = cause.hasPartner() && partner.isUndecided() ? partner.failureRisk : 0;
        blame.probability += cause.kind == Kind.CONFLICT ? probability * (1 - partnerRisk) : probability;
        blame.failureRisk += cause.kind == Kind.PREREQUISITE ? probability * partnerRisk : 0;
        blame.defectProbability += cause.kind == Kind.DEFECT ? probability : 0;
        if (cause.kind == Kind.CONFLICT && partner.isLanded()) {
            blame.landedPartners.put(partner.spec.id(), probability);
        }
        if (!cause.hasPartner() || !partner.isUndecided()) {
            blame.failureRisk += probability;
        } else if (probability > blame.partnerProbability) {
            blame.partner = partner;
            blame.partnerProbability = probability;
        }
    }

    private void retireFailures(double[] flakeOdds) {
        cluster.flakeCount = 0;
        for (int bit = flakeOdds.length - 1; bit >= 0; bit--) {
            double probability = solver.getPosterior(bit, flakeOdds[bit]);
            if (((explainedMask & ~evidenceMask) >>> bit & 1) != 0
                    || ((relevantMask >>> bit & 1) == 0
                            && model.getElapsed(cluster.failures.get(bit).fundedAtMs) > MIN_RETENTION)) {
                model.rates.addFlake(probability);
                if (cluster.target != null) {
                    cluster.target.flakeCount += probability;
                }
                cluster.failures.remove(bit);
                cluster.needsCauses = true;
            } else {
                cluster.flakeCount += probability;
            }
        }
    }
}
