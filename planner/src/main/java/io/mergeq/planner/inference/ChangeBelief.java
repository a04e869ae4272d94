package io.mergeq.planner.inference;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the builds so far say about one change. Its values are current after {@link OutcomeModel#updateBeliefs}. */
public final class ChangeBelief {
    /** A partner's probability must move this far before the causes that depend on it are recomputed. */
    private static final double PROPAGATION_THRESHOLD = 0.1;

    private static final double MIN_SUSPICION = 0.005;

    /** A cause that could explain a failure, and the probability that it is real and harmful. */
    private record Suspicion(Cause cause, double probability) {}

    final ChangeSpec spec;
    final BitSet allTargets = new BitSet();
    final List<Cause> causes;

    /** The conflicts and prerequisites of dependents that have this change as their partner. */
    final List<Cause> partnerCauses = new ArrayList<>();

    /** By dependency. */
    final IdentityHashMap<ChangeBelief, SharedTargets> sharedTargets;

    /** For each group, the probability that a harmful cause of this change explains one of its failures. */
    final Map<FailureGroup, Double> blameByGroup = new LinkedHashMap<>(2);

    /** The groups that have held a failed build of this head. */
    final List<FailureGroup> ownFailureGroups = new ArrayList<>(0);

    /** The possible prerequisites that no failed build has exercised. They are too unlikely to need a {@link Cause}. */
    final List<SharedTargets> unexercisedPrerequisites;

    /** The prior of each of the {@link #unexercisedPrerequisites}. */
    double prerequisiteProbability;

    /** The build of the newest {@link BuildTree} that includes this change. */
    long latestTreeBuildId = -1;

    boolean hasFailedBuild;
    long mainlineIndex = Long.MAX_VALUE;
    double flakeProbability;
    double repeatFlakeProbability;

    private final Collection<ChangeBelief> staleBeliefs;
    private final List<Suspicion> suspicions = new ArrayList<>(0);
    private boolean stale;
    private boolean resolved;
    private double soundProbability = 1;
    private double propagatedProbability = 1;
    private double blameProbability;
    private double conflictBlameShare;
    private double untestedDefectProbability;
    private double untestedConflictProbability;

    ChangeBelief(ChangeSpec spec, int dependencyCount, Collection<ChangeBelief> staleBeliefs) {
        this.spec = spec;
        this.causes = new ArrayList<>(dependencyCount + 1);
        this.unexercisedPrerequisites = new ArrayList<>(dependencyCount);
        this.sharedTargets = new IdentityHashMap<>(dependencyCount);
        this.staleBeliefs = staleBeliefs;
        allTargets.set(0, spec.targets().size());
    }

    public ChangeId getId() {
        return spec.id();
    }

    /** Returns the probability that nothing but flakes fails a build of this change whose assumptions hold. */
    public double getSoundProbability() {
        return soundProbability;
    }

    /** Returns the probability that this change is unsound in a way that has already failed a build. */
    public double getBlameProbability() {
        return blameProbability;
    }

    /** Returns the share of {@link #getBlameProbability} that is due to conflicts with pending dependencies. */
    public double getConflictBlameShare() {
        return conflictBlameShare;
    }

    /** Returns the probability of an undiscovered cause that a probe would find. */
    public double getUntestedDefectProbability() {
        return untestedDefectProbability;
    }

    /** Returns the probability of an undiscovered conflict with a pending dependency. */
    public double getUntestedConflictProbability() {
        return untestedConflictProbability;
    }

    public double getFlakeProbability() {
        return flakeProbability;
    }

    /** Returns the probability that a flake repeats the latest failure of this head, on the same targets. */
    public double getRepeatFlakeProbability() {
        return repeatFlakeProbability;
    }

    /** Returns the probability that a cause of {@code dependency} that has failed a build fails one of this head. */
    public double getKnownExposure(ChangeBelief dependency) {
        BitSet shared = Objects.requireNonNull(sharedTargets.get(dependency)).inDependency();
        double exposure = 0;
        for (Suspicion suspicion : dependency.suspicions) {
            exposure += suspicion.probability() * suspicion.cause().getOverlap(shared);
        }
        return Math.min(1, exposure);
    }

    /** Returns the fraction of the targets of {@code dependency} that builds of this head exercise. */
    public double getSharedFraction(ChangeBelief dependency) {
        return (double) Objects.requireNonNull(sharedTargets.get(dependency))
                        .inDependency()
                        .cardinality()
                / dependency.spec.targets().size();
    }

    /** Returns the joint hypotheses about the failures that blame this change most. Its co-suspects return the same list. */
    public List<Explanation> getExplanations() {
        return blameByGroup.isEmpty()
                ? List.of()
                : Collections.max(blameByGroup.entrySet(), Map.Entry.comparingByValue())
                        .getKey()
                        .getExplanations();
    }

    /** Returns the target on which this change most likely fails, or null if the failed builds name no target. */
    public @Nullable String findBlamedTarget() {
        Cause likeliest = suspicions.stream()
                .max(Comparator.comparingDouble(Suspicion::probability))
                .map(Suspicion::cause)
                .orElse(null);
        return likeliest == null || !likeliest.named ? null : spec.targets().get(likeliest.getFirstTargetIndex());
    }

    /** Returns the landed change that this one more likely than not conflicts with. */
    public @Nullable ChangeId findConflictingChange() {
        Map<ChangeId, Double> probabilities = new HashMap<>();
        for (Cause cause : causes) {
            if (cause.kind == Cause.Kind.CONFLICT
                    && cause.partner.mainlineIndex != Long.MAX_VALUE
                    && probabilities.merge(cause.partner.getId(), cause.getProbability(), Double::sum) > 0.5) {
                return cause.partner.getId();
            }
        }
        return null;
    }

    /** Returns the indexes of the targets of this change that are among {@code targets}. */
    BitSet selectTargets(List<String> targets) {
        if (spec.affectsAllTargets() || targets.get(0).equals(ChangeSpec.ALL_TARGETS)) {
            return allTargets;
        }
        BitSet selected = new BitSet(spec.targets().size());
        for (String target : targets) {
            int index = Collections.binarySearch(spec.targets(), target);
            if (index >= 0) {
                selected.set(index);
            }
        }
        return selected.equals(allTargets) ? allTargets : selected;
    }

    void addCause(Cause cause) {
        causes.add(cause);
        if (cause.partner != this && !cause.partner.resolved) {
            cause.partner.partnerCauses.add(cause);
        }
        markStale();
    }

    void markStale() {
        if (!stale && !resolved) {
            stale = true;
            staleBeliefs.add(this);
        }
    }

    boolean isResolved() {
        return resolved;
    }

    /** Fixes the outcome and drops every reference to other changes. */
    void markResolved(Verdict verdict) {
        resolved = true;
        soundProbability = 0;
        if (verdict instanceof Verdict.Landed landed) {
            soundProbability = 1;
            mainlineIndex = landed.mainlineIndex();
        }
        partnerCauses.forEach(Cause::markStale);
        causes.forEach(cause -> cause.scalePrior(0));
        partnerCauses.clear();
        causes.clear();
        sharedTargets.clear();
        unexercisedPrerequisites.clear();

        suspicions.clear();
        ownFailureGroups.clear();
    }

    void recomputeProbabilities() {
        stale = false;
        suspicions.clear();
        double defectSum = 0;
        double conflictSum = 0;
        double suspectedSum = 0;
        double suspectedConflictSum = 0;
        boolean hasRuledOutCause = false;
        for (Cause cause : causes) {
            if (cause.getPriorProbability() == 0) {
                hasRuledOutCause = true;
                continue;
            }
            double harm = cause.getHarmProbability();
            boolean isPendingConflict = cause.kind == Cause.Kind.CONFLICT && !cause.partner.resolved;
            if (isPendingConflict) {
                conflictSum += harm * cause.getPriorProbability();
            } else {
                defectSum += harm * cause.getPriorProbability();
            }
            if (!cause.memberships.isEmpty()) {
                double probability = harm * cause.getProbability();
                suspectedSum += probability;
                suspectedConflictSum += isPendingConflict ? probability : 0;
                if (probability > MIN_SUSPICION) {
                    suspicions.add(new Suspicion(cause, probability));
                }
            }
        }
        if (hasRuledOutCause) {
            causes.removeIf(cause -> cause.getPriorProbability() == 0);
        }
        // Both are upper bounds: the first counts twice a cause that two groups share, the second two real causes.
        blameProbability = suspectedSum == 0 ? 0 : Math.min(combineGroupBlame(), suspectedSum);
        conflictBlameShare = suspectedSum == 0 ? 0 : suspectedConflictSum / suspectedSum;
        untestedDefectProbability = (1 - blameProbability) * defectSum;
        untestedConflictProbability = (1 - blameProbability) * conflictSum;
        soundProbability = (1 - blameProbability) * Math.max(0.05, 1 - defectSum - conflictSum);
        if (Math.abs(soundProbability - propagatedProbability) > PROPAGATION_THRESHOLD) {
            propagatedProbability = soundProbability;
            partnerCauses.forEach(Cause::markStale);
        }
    }

    private double combineGroupBlame() {
        double unblamed = 1;
        for (double blame : blameByGroup.values()) {
            unblamed *= 1 - blame;
        }
        return 1 - unblamed;
    }
}
