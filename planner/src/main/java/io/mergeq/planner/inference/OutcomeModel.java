package io.mergeq.planner.inference;

import io.mergeq.core.PendingChange;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.SequenceIndex;
import io.mergeq.planner.prior.FailurePriors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A Bayesian model of which pending changes are sound.
 *
 * <p>Every change has hidden {@link Cause}s. A passed build rules out each cause that it exercised, for every change in
 * its tree, even if its path is later refuted. A failed build is explained by one of the causes that it exercised, or by
 * a flake. Updates touch only the changes in the build's tree and the failures that they could explain.
 */
public final class OutcomeModel {
    /** The prior of a defect that earlier passes ruled out, so that repeated failures can outweigh those passes. */
    private static final double CONTRADICTED_DEFECT_PROBABILITY = 2e-5;

    /** Conflicts and prerequisites are modelled for this many of the newest dependencies, which bounds the work. */
    private static final int MAX_PARTNER_COUNT = 400;

    /** Groups that share causes update each other for at most this many passes per round. */
    private static final int MAX_PROPAGATION_PASSES = 3;

    /** Groups and beliefs update each other and can oscillate, so an update would never complete without this limit. */
    private static final int MAX_SOLVES_WITHOUT_EVIDENCE = 50;

    // A conflict takes two changes, so its prior mixes the mean defect probability with the change's own.
    private static final double CONFLICT_MEAN_WEIGHT = 0.48;
    private static final double CONFLICT_OWN_WEIGHT = 0.37;

    /** A failed build might have named another broken target of its head instead, so those become this much less likely. */
    private static final double UNNAMED_TARGET_FACTOR = 0.75;

    /** The share of flakes that repeat on the same target, however many targets the head has. */
    private static final double REPEATED_FLAKE_SHARE = 0.04;

    /** A failure joins a group whose causes hold at least this share of the probability of its own causes. */
    private static final double MIN_GROUP_SHARE = 0.1;

    private final FailurePriors priors;
    private final SequenceIndex sequenceIndex;
    private final Map<ChangeId, ChangeBelief> beliefs = new HashMap<>();
    private final TargetIndex targetIndex = new TargetIndex();
    private final Deque<ChangeBelief> staleBeliefs = new ArrayDeque<>();
    private final Deque<FailureGroup> staleGroups = new ArrayDeque<>();
    private int solveCountSinceEvidence;

    public OutcomeModel(FailurePriors priors, SequenceIndex sequenceIndex) {
        this.sequenceIndex = sequenceIndex;
        this.priors = priors;
    }

    /** Adds {@code change}, after all of its dependencies. */
    public ChangeBelief addChange(PendingChange change) {
        ChangeSpec spec = change.getSpec();
        ChangeBelief belief = new ChangeBelief(spec, change.getDependencies().size(), staleBeliefs);
        beliefs.put(spec.id(), belief);
        targetIndex.addChange(belief);
        belief.flakeProbability = priors.getFlakeProbability(spec);
        belief.repeatFlakeProbability = belief.flakeProbability;
        List<PendingChange> dependencies = change.getDependencies();
        int partnerCount = Math.min(MAX_PARTNER_COUNT, dependencies.size());
        double defectProbability = priors.getDefectProbability(spec);
        double conflictProbability = partnerCount == 0
                ? 0
                : priors.getConflictShare()
                        * (CONFLICT_MEAN_WEIGHT * priors.getMeanDefectProbability()
                                + CONFLICT_OWN_WEIGHT * defectProbability);
        belief.addCause(new Cause(
                belief,
                Cause.Kind.DEFECT,
                belief,
                belief.allTargets,
                Math.max(defectProbability / 3, defectProbability - conflictProbability)));
        for (int index = 0; index < dependencies.size(); index++) {
            ChangeBelief dependency =
                    Objects.requireNonNull(beliefs.get(dependencies.get(index).getId()));
            SharedTargets shared = belief.sharedTargets.get(dependency);
            if (shared == null) {
                // One of the two affects every target.
                shared = new SharedTargets(dependency, dependency.allTargets, belief.allTargets);
                belief.sharedTargets.put(dependency, shared);
            }
            if (index >= dependencies.size() - partnerCount) {
                belief.addCause(new Cause(
                        belief,
                        Cause.Kind.CONFLICT,
                        dependency,
                        shared.inDependent(),
                        conflictProbability / partnerCount));
                belief.unexercisedPrerequisites.add(shared);
            }
        }
        belief.prerequisiteProbability = priors.getPrerequisiteProbability() / Math.max(1, partnerCount);
        return belief;
    }

    public void removeChange(ChangeOutcome outcome) {
        solveCountSinceEvidence = 0;
        ChangeBelief belief = beliefs.remove(outcome.spec().id());
        if (belief == null) {
            return;
        }
        if (!outcome.isLanded()) {
            solveStaleGroups();
        }
        Set<FailureGroup> groups = new LinkedHashSet<>(belief.ownFailureGroups);
        belief.causes.forEach(cause -> cause.memberships.forEach(membership -> groups.add(membership.group)));
        groups.forEach(group -> group.removeChange(belief));
        targetIndex.removeChange(belief);
        belief.markResolved(outcome.verdict());
    }

    public void observePass(BuildSpec build) {
        solveCountSinceEvidence = 0;
        ChangeBelief head = beliefs.get(build.head());
        if (head == null) {
            return;
        }
        BuildTree tree = createTree(build);
        head.unexercisedPrerequisites.removeIf(shared -> !tree.containsChange(shared.dependency()));
        forEachChangeInTree(head, tree, (change, exercisedTargets) -> {
            for (Cause cause : change.causes) {
                if (cause.isActiveIn(tree)) {
                    cause.clearTargets(exercisedTargets);
                }
            }
        });
    }

    /** Adds a failed build, every included change of which is pending or landed. */
    public void observeFailure(BuildSpec build, List<String> failedTargets) {
        solveCountSinceEvidence = 0;
        ChangeBelief head = beliefs.get(build.head());
        if (head == null) {
            return;
        }
        solveStaleGroups();
        List<String> blamedTargets = FailurePriors.getBlamedTargets(head.spec, failedTargets);
        boolean blamesAllTargets = blamedTargets.size() == head.spec.targets().size();
        BuildTree tree = createTree(build);
        List<Cause> candidates = new ArrayList<>();
        restoreDefectCause(head, head.selectTargets(blamedTargets));
        forEachChangeInTree(
                head,
                tree,
                (change, exercisedTargets) -> collectCandidates(
                        change,
                        blamesAllTargets ? exercisedTargets : change.selectTargets(blamedTargets),
                        tree,
                        candidates));
        if (failedTargets.stream().anyMatch(head.spec::listsTarget)) {
            candidates.forEach(cause -> cause.named = true);
        }
        if (!head.hasFailedBuild) {
            head.hasFailedBuild = true;
            head.causes.stream()
                    .filter(cause -> cause.isActiveIn(tree) && !candidates.contains(cause))
                    .forEach(cause -> cause.scalePrior(UNNAMED_TARGET_FACTOR));
        }
        head.flakeProbability = priors.getFlakeProbability(head.spec);
        double flakeProbability = priors.getFlakeProbability(head.spec, blamedTargets);
        double repeatProbability = flakeProbability + REPEATED_FLAKE_SHARE * head.flakeProbability;
        FailureGroup group = chooseGroup(candidates, flakeProbability);
        head.repeatFlakeProbability = repeatProbability;
        group.addFailure(head, group.failureMask == 0 ? flakeProbability : repeatProbability, candidates);
    }

    /** Brings every belief up to date, and passes each recomputed one to {@code listener}. */
    public void updateBeliefs(Consumer<ChangeBelief> listener) {
        continueUpdate(Long.MAX_VALUE, listener);
    }

    /** Does the work of {@link #updateBeliefs} for about {@code causeCount} causes, and returns whether it is complete. */
    public boolean continueUpdate(long causeCount, Consumer<ChangeBelief> listener) {
        if (!staleGroups.isEmpty() && solveCountSinceEvidence < MAX_SOLVES_WITHOUT_EVIDENCE) {
            solveCountSinceEvidence++;
            solveStaleGroups();
        }
        for (long remaining = causeCount; remaining > 0 && !staleBeliefs.isEmpty(); ) {
            ChangeBelief belief = staleBeliefs.remove();
            if (!belief.isResolved()) {
                remaining -= 1 + belief.causes.size();
                belief.recomputeProbabilities();
                listener.accept(belief);
            }
        }
        return staleBeliefs.isEmpty();
    }

    private void solveStaleGroups() {
        for (int pass = 1; !staleGroups.isEmpty(); pass++) {
            for (int count = staleGroups.size(); count > 0; count--) {
                staleGroups.remove().solveGroup(pass < MAX_PROPAGATION_PASSES);
            }
        }
    }

    private BuildTree createTree(BuildSpec build) {
        List<ChangeBelief> dependencies = new ArrayList<>(build.assumesLanded().size());
        Set<ChangeId> resolvedIds = new HashSet<>();
        for (ChangeId id : build.assumesLanded().listIds(sequenceIndex)) {
            ChangeBelief dependency = beliefs.get(id);
            if (dependency != null) {
                dependencies.add(dependency);
            } else {
                resolvedIds.add(id);
            }
        }
        return new BuildTree(build, dependencies, resolvedIds);
    }

    /** Passes each pending change in the build's tree, with the indexes of its targets that the build exercised. */
    private static void forEachChangeInTree(
            ChangeBelief head, BuildTree tree, BiConsumer<ChangeBelief, BitSet> consumer) {
        for (ChangeBelief dependency : tree.dependencies()) {
            SharedTargets shared = head.sharedTargets.get(dependency);
            if (shared != null) {
                consumer.accept(dependency, shared.inDependency());
            }
        }
        consumer.accept(head, head.allTargets);
    }

    private static void restoreDefectCause(ChangeBelief head, BitSet failedTargets) {
        for (Cause cause : head.causes) {
            if (cause.kind == Cause.Kind.DEFECT
                    && cause.getPriorProbability() > 0
                    && cause.getOverlap(failedTargets) > 0) {
                return;
            }
        }
        head.addCause(new Cause(head, Cause.Kind.DEFECT, head, failedTargets, CONTRADICTED_DEFECT_PROBABILITY));
    }

    private static void collectCandidates(
            ChangeBelief change, BitSet failedTargets, BuildTree tree, List<Cause> candidates) {
        change.unexercisedPrerequisites.removeIf(shared -> {
            boolean isExercised =
                    shared.inDependent().intersects(failedTargets) && !tree.containsChange(shared.dependency());
            if (isExercised) {
                change.addCause(new Cause(
                        change,
                        Cause.Kind.PREREQUISITE,
                        shared.dependency(),
                        shared.inDependent(),
                        change.prerequisiteProbability));
            }
            return isExercised;
        });
        for (int index = change.causes.size() - 1; index >= 0; index--) {
            Cause cause = change.causes.get(index);
            if (cause.getPriorProbability() > 0 && cause.getOverlap(failedTargets) > 0 && cause.isActiveIn(tree)) {
                Cause remainder = cause.splitOffOutside(failedTargets);
                if (remainder != null) {
                    change.addCause(remainder);
                }
                candidates.add(cause);
            }
        }
    }

    /** Returns the group that most likely shares the cause of a failure with these {@code candidates}, or a new one. */
    private FailureGroup chooseGroup(List<Cause> candidates, double flakeProbability) {
        Map<FailureGroup, Double> sharedProbabilities = new LinkedHashMap<>();
        double totalProbability = flakeProbability;
        for (Cause cause : candidates) {
            double probability = cause.getProbability();
            totalProbability += probability;
            for (FailureGroup.Membership membership : cause.memberships) {
                if (!membership.group.isFull()) {
                    sharedProbabilities.merge(
                            membership.group, probability * (1 - 1 / membership.likelihoodRatio), Double::sum);
                }
            }
        }
        double threshold = MIN_GROUP_SHARE * totalProbability;
        return sharedProbabilities.entrySet().stream()
                .filter(entry -> entry.getValue() > threshold)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElseGet(() -> new FailureGroup(staleGroups));
    }
}
