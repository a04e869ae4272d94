package io.mergeq.planner.inference;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.prior.FailurePriors;
import io.mergeq.planner.prior.MovingAverage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A Bayesian model of which pending changes are sound.
 *
 * <p>On each of its targets, a change may have a hidden {@link Cause}. A passed build rules out each cause that it
 * exercised, for every change in its tree, even if its path is later refuted. A failed build joins a
 * {@link FailureGroup}, whose posterior says which remaining cause, or a flake, explains it.
 *
 */
public final class OutcomeModel {

    /** Keeps the product of 64 flake probabilities in the range of a double. */
    private static final double MIN_FLAKE_PROBABILITY = 3e-5;

    /** A change that leaves the queue takes with it the failures that it explains with this probability. */
    private static final double MIN_EXPLAINING_PROBABILITY = 0.9;

    /** A failure that names no target joins a group whose suspects have at least this share of its risk. */
    private static final double MIN_GROUP_SHARE = 0.1;

    /** One defect can fail many tests, so the failures of a build start at most this many groups. */
    private static final int MAX_STARTED_GROUP_COUNT = 4;

    private static final double MIN_DEFECT_SHARE = 0.7;
    private static final double MIN_PAIR_WEIGHT = 0.125;
    private static final double MAX_CONFLICT_PRIOR = 0.2;

    /** The flake probability of the failure that stands for retained evidence. Only its ratio to the odds matters. */
    private static final double RETAINED_FLAKE_PROBABILITY = 0.01;

    private static final double MIN_RETAINED_SOUND_PROBABILITY = 0.002;
    private static final ChangeSpec LANDED_CHANGES =
            new ChangeSpec(ChangeId.MAINLINE, "", "", List.of(ChangeSpec.ALL_TARGETS), 0, null);

    private final FailurePriors priors;
    private final PlannerParameters parameters;
    private final TargetIndex targets;
    private final GroupSchedule groups;

    private final Deque<ChangeBelief> staleBeliefs = new ArrayDeque<>();
    private final MovingAverage meanPairFactor = new MovingAverage(1, 1, 1000);
    private long addedCount;

    private long workCount;

    /**
     * A change that shares a target with another.
     *
     * @param isPredecessor whether it directly precedes the other on some target
     */
    public record Neighbor(ChangeBelief change, int sharedTargetCount, boolean isPredecessor) {}

    public OutcomeModel(FailurePriors priors, PlannerParameters parameters, ModelMemory.Account memory) {
        this.targets = new TargetIndex(memory);
        this.priors = priors;
        this.parameters = parameters;
        this.groups = new GroupSchedule(priors, parameters, targets);
    }

    /** Adds {@code change}, after all of its dependencies. {@code mainlineLength} changes have landed. */
    public ChangeBelief addChange(PendingChange change, long mainlineLength) {
        ChangeSpec spec = change.getSpec();
        ChangeBelief belief =
                new ChangeBelief(spec, change.getRank(), addedCount++, change.getAcceptedAtMs(), staleBeliefs);
        targets.addChange(belief, parameters.similarityExponent());
        if (mainlineLength > 0
                && !(change.getConclusiveBuilds().isEmpty()
                        && change.getRunningBuilds().isEmpty())) {
            // One partner stands for the dependencies that have landed since the earlier builds, which may omit them.
            ChangeBelief landed =
                    new ChangeBelief(LANDED_CHANGES, Long.MIN_VALUE, -1, belief.acceptedAtMs, staleBeliefs);
            landed.setTargetCount(belief.targetCount, parameters.similarityExponent());
            landed.mainlineIndex = mainlineLength - 1;
            landed.markRemoved();
            belief.entries.forEach(entry -> entry.addPartner(landed));
        }
        double risk = priors.getDefectProbability(spec);

        // A change with more partners has more conflicts, though not in proportion.
        double pairFactor = Math.pow(MIN_PAIR_WEIGHT + belief.untestedPairWeight, parameters.partnerExponent());
        if (belief.untestedPairWeight > 0) {
            meanPairFactor.addSample(pairFactor);
        }
        belief.setConflictPrior(
                Math.min(MAX_CONFLICT_PRIOR, priors.getConflictProbability() * pairFactor / meanPairFactor.getMean()));
        // The learned risk includes that of conflicts.
        belief.defectPrior = Math.max(risk * MIN_DEFECT_SHARE, risk - belief.getUntestedConflictProbability());
        belief.intermittentPrior =
                parameters.intermittentPrior() + parameters.intermittentGain() * priors.getIntermittentProbability();
        belief.flakePrior = priors.getFlakeProbability(spec);
        belief.entries.forEach(entry -> workCount += 1 + entry.evidence.untestedPartners.length);
        return belief;
    }

    /** Makes {@code change}, which was just added, as likely to be unsound as it was before its hold. */
    public void restoreEvidence(ChangeBelief change, RetainedEvidence evidence, long nowMs) {
        change.retainedEvidence = evidence;
        TargetState named = evidence.target == null ? null : targets.tryCreateTarget(evidence.target);
        List<TargetEntry> entries = change.entries.stream()
                .filter(entry -> named == null || entry.target == named)
                .toList();
        double scale = RETAINED_FLAKE_PROBABILITY
                / Math.max(MIN_RETAINED_SOUND_PROBABILITY, 1 - evidence.risk)
                / entries.size();
        for (TargetEntry entry : entries) {
            entry.retainedDefectOdds = scale * Math.max(0, evidence.risk - evidence.intermittentRisk);
            entry.retainedIntermittentOdds = 2 * scale * evidence.intermittentRisk;
        }
        BuildTree tree = BuildTree.ofRetainedEvidence(change, nowMs);
        double flakeShare = named == null || evidence.test.isEmpty()
                ? 1
                : priors.getTests().getFlakeShare(named.name, evidence.test, 0);
        addFailure(
                tree,
                named == null ? new FailureGroup(null, "") : named.getOrCreateGroup(evidence.test),
                RETAINED_FLAKE_PROBABILITY / flakeShare);
    }

    /** Returns the dependents and dependencies of {@code change}, in reverse queue order. */
    public List<Neighbor> findNeighbors(ChangeBelief change) {
        List<ChangeBelief> neighbors = new ArrayList<>();
        for (TargetEntry entry : change.entries) {
            List<TargetEntry> entries = entry.target.entries;
            workCount += entries.size();
            int aheadCount = entry.target.countAhead(change);
            for (int index = entries.size() - 1; index >= 0; index--) {
                ChangeBelief neighbor = entries.get(index).change;
                neighbor.isPredecessor |= index == aheadCount - 1;
                if (index != aheadCount && neighbor.sharedTargetCount++ == 0) {
                    neighbors.add(neighbor);
                }
            }
        }
        neighbors.sort((left, right) -> Long.compare(right.getRank(), left.getRank()));
        List<Neighbor> result = new ArrayList<>(neighbors.size());
        for (ChangeBelief neighbor : neighbors) {
            result.add(new Neighbor(neighbor, neighbor.sharedTargetCount, neighbor.isPredecessor));
            neighbor.sharedTargetCount = 0;
            neighbor.isPredecessor = false;
        }
        return result;
    }

    /** Returns the greatest number of modelled changes on any one target of {@code spec}. */
    public int getMaxDepth(ChangeSpec spec) {
        return targets.getMaxDepth(spec);
    }

    /** Returns whether the memory suffices for {@link #addChange}. */
    public boolean canAddChange(ChangeSpec spec) {
        workCount += spec.affectsAllTargets()
                ? targets.countTargets()
                : spec.targets().size();
        return targets.canAddChange(spec);
    }

    /** Returns the number of elementary steps taken so far. */
    public long getWorkCount() {
        return workCount + groups.getWorkCount();
    }

    public void removeLandedChange(ChangeBelief change, long mainlineIndex) {
        change.mainlineIndex = mainlineIndex;
        removeChange(change);
    }

    /** Removes a change that has failed, was cancelled or is held, after build {@code lastBuildId} was funded. */
    public void discardChange(ChangeBelief change, long lastBuildId) {
        change.lastBuildId = lastBuildId;
        groups.solveNewFailures(/* includesDeferred= */ true);
        for (Suspicion suspicion : change.suspicions) {
            if (suspicion.likeliestCauseProbability > MIN_EXPLAINING_PROBABILITY) {
                suspicion.group.removeFailures(suspicion.explainedFailures);
            }
        }
        removeChange(change);
    }

    /** Adds a passed build, which says nothing new on the {@code reusedTargets}. Those are sorted. */
    public void observePass(BuildTree tree, List<String> reusedTargets) {
        observePasses(tree, target -> Collections.binarySearch(reusedTargets, target.name) < 0 ? List.of() : null);
    }

    /** Adds what has passed in a failed build. It must follow {@link #observeFailedTest} for each of its failed tests. */
    public void observePartialPass(BuildTree tree, TestResults results) {
        if (results.passedTargets().isEmpty() && !results.listsAllFailures()) {
            return;
        }
        observePasses(tree, target -> {
            if (Collections.binarySearch(results.passedTargets(), target.name) >= 0) {
                return List.of();
            }
            List<String> names = results.failedTests().stream()
                    .filter(test -> test.target().equals(target.name))
                    .map(FailedTest::name)
                    .toList();
            // A failure outside the tests hides all of them, and the cause of one that no group has must remain a risk.
            boolean isComplete = results.listsAllFailures()
                    && !names.isEmpty()
                    && !names.contains("")
                    && target.groups.keySet().containsAll(names);
            return isComplete ? names : null;
        });
    }

    /** {@code findFailedTests} returns the only tests of a target that have not passed, or null if none is known to have passed. */
    private void observePasses(BuildTree tree, Function<TargetState, @Nullable List<String>> findFailedTests) {
        groups.addCredit();
        List<ChangeBelief> suspects = new ArrayList<>();
        Map<TargetState, List<String>> failedTestsByTarget = new HashMap<>();
        for (TargetEntry headEntry : tree.head.entries) {
            TargetState target = headEntry.target;
            List<String> failedTests = findFailedTests.apply(target);
            if (failedTests == null) {
                continue;
            }
            failedTestsByTarget.put(target, failedTests);
            for (TargetEntry entry : target.entries) {
                if (entry.change.getRank() > tree.head.getRank()) {
                    break;
                }
                workCount++;
                if (entry.change.isInTree(tree)) {
                    workCount += entry.observePass(tree, failedTests);
                    if (!entry.change.suspicions.isEmpty() && entry.change.sharedTargetCount++ == 0) {
                        suspects.add(entry.change);
                    }
                }
            }
            target.addPass(tree, failedTests);
        }
        for (ChangeBelief suspect : suspects) {
            suspect.sharedTargetCount = 0;
            for (Suspicion suspicion : suspect.suspicions) {
                FailureGroup group = suspicion.group;
                List<String> failedTests = group.target == null ? List.of() : failedTestsByTarget.get(group.target);
                if (failedTests != null && !failedTests.contains(group.test)) {
                    groups.observeEvidence(group);
                }
            }
        }
    }

    /** Records the changes that the errors of a failed build point to. */
    public void observeHints(BuildTree tree, List<ChangeId> hintedChanges) {
        tree.hintedChanges = hintedChanges;
    }

    /**
     * Adds a failed build that names no test, every included change of which is pending or landed.
     *
     * @param flakeFactor how many times likelier the time of the failure is for a flake than for a real failure
     */
    public void observeFailure(BuildTree tree, List<String> failedTargets, double flakeFactor) {
        groups.addCredit();
        ChangeBelief head = tree.head;
        // Of several failed targets, the one with the fewest changes has the fewest suspects.
        TargetState named = failedTargets.stream()
                .filter(name -> head.spec.affectsTarget(name) && !name.equals(ChangeSpec.ALL_TARGETS))
                .min(Comparator.comparing(
                        targets::getTargetOrTemplate,
                        Comparator.comparing((TargetState target) -> target.groups.isEmpty())
                                .thenComparingInt(target -> target.entries.size())))
                .map(targets::tryCreateTarget)
                .orElse(null);
        double flakeProbability = updateFlakeProbability(head, named, flakeFactor);
        FailureGroup group = named == null ? findLikeliestGroup(tree) : named.getOrCreateGroup("");
        addFailure(tree, group == null ? new FailureGroup(null, "") : group, flakeProbability);
    }

    /** Like {@link #observeFailure}, for one of possibly many tests that a build reports on a target of its head. */
    public void observeFailedTest(BuildTree tree, FailedTest test, double flakeFactor) {
        if (!targets.getTargetOrTemplate(test.target()).groups.containsKey(test.name())
                && tree.startedGroupCount++ >= MAX_STARTED_GROUP_COUNT) {
            return;
        }
        TargetState target = targets.tryCreateTarget(test.target());
        if (target != null) {
            addFailure(
                    tree, target.getOrCreateGroup(test.name()), updateFlakeProbability(tree.head, target, flakeFactor));
        } else if (tree.startedGroupCount == 1) {
            observeFailure(tree, List.of(), flakeFactor);
        }
    }

    /** Replaces the {@code flakeFactor} of an earlier {@link #observeFailedTest}, if that failure still counts. */
    public void updateFailedTest(BuildTree tree, FailedTest test, double flakeFactor) {
        TargetState target = targets.getTargetOrTemplate(test.target());
        FailureGroup group = target.groups.get(test.name());
        if (group != null
                && group.replaceFlakeProbability(tree, updateFlakeProbability(tree.head, target, flakeFactor))) {
            groups.observeEvidence(group);
        }
    }

    /** Reads the flake prior of {@code head} again, and returns the probability of a flake on {@code named}, or on any target. */
    private double updateFlakeProbability(ChangeBelief head, @Nullable TargetState named, double flakeFactor) {
        head.flakePrior = priors.getFlakeProbability(head.spec);
        double probability = head.flakePrior;
        if (named != null) {
            probability = head.spec.affectsAllTargets()
                    ? head.flakePrior / head.entries.size()
                    : priors.getFlakeProbability(head.spec, List.of(named.name));
        }
        return Math.max(MIN_FLAKE_PROBABILITY, probability * flakeFactor);
    }

    /** Removes the failures of the builds of {@code head} that {@code filter} selects, because no change caused them. */
    public void discardFailures(ChangeBelief head, Predicate<BuildId> filter) {
        groups.removeFailures(
                tree -> tree.head == head && !tree.buildId.equals(BuildTree.NO_BUILD) && filter.test(tree.buildId));
    }

    /** Removes the failures whose targets {@code filter} selects. It gets the named target, or else all of the head's, sorted. */
    public void discardFailuresOn(Predicate<List<String>> filter) {
        groups.removeFailuresOn(filter);
    }

    /** Makes the groups due that may be outdated, and removes the failures of resolved heads funded before {@code expiryMs}. */
    public void refreshGroups(long expiryMs) {
        groups.removeFailures(tree -> tree.head.isRemoved() && tree.fundedAtMs < expiryMs);
        groups.refreshGroups();
    }

    /** Solves one outdated group, and returns false if none is due. */
    public boolean solveNextGroup() {
        return groups.solveNextGroup();
    }

    /** Returns a pending change whose probabilities have changed since it was last returned, or null. */
    public @Nullable ChangeBelief pollUpdatedBelief() {
        for (ChangeBelief belief = staleBeliefs.poll(); belief != null; belief = staleBeliefs.poll()) {
            belief.markReported();
            if (!belief.isRemoved()) {
                return belief;
            }
        }
        return null;
    }

    private void addFailure(BuildTree tree, FailureGroup group, double flakeProbability) {
        TargetState named = group.target;
        List<TargetState> suspected = named != null
                ? List.of(named)
                : tree.head.entries.stream().map(entry -> entry.target).toList();
        group.addFailure(new FailureGroup.Failure(tree, suspected, flakeProbability));
        groups.observeEvidence(group);
    }

    private void removeChange(ChangeBelief change) {
        for (Suspicion suspicion : change.suspicions) {
            FailureGroup group = suspicion.group;
            change.entries.stream()
                    .filter(entry -> group.target == null || entry.target == group.target)
                    .forEach(group.removedEntries::add);
            groups.observeEvidence(group);
        }
        targets.removeChange(change);
        change.markRemoved();
    }

    /** Returns the group whose suspects most likely caused a failure that names no target, or null. */
    private @Nullable FailureGroup findLikeliestGroup(BuildTree tree) {
        groups.solveNewFailures(/* includesDeferred= */ false);
        Map<FailureGroup, Double> risks = new LinkedHashMap<>();
        double totalRisk = tree.head.flakePrior;
        List<ChangeBelief> changes = new ArrayList<>();
        for (TargetEntry headEntry : tree.head.entries) {
            workCount += headEntry.target.entries.size();
            for (TargetEntry entry : headEntry.target.entries) {
                boolean untested = entry.evidence.passCount == 0
                        || entry.evidence.untestedPartners.length > 0
                        || entry == headEntry;
                if (untested && entry.change.isInTree(tree) && entry.change.sharedTargetCount++ == 0) {
                    changes.add(entry.change);
                }
            }
        }
        for (ChangeBelief change : changes) {
            double share = Math.min(1, (double) change.sharedTargetCount / Math.max(1, change.untestedTargetCount));
            change.sharedTargetCount = 0;
            totalRisk += share * (1 - change.getSoundProbability());
            for (Suspicion suspicion : change.suspicions) {
                if (suspicion.group.target == null) {
                    risks.merge(suspicion.group, share * suspicion.attributedRisk, Double::sum);
                }
            }
        }
        double minRisk = MIN_GROUP_SHARE * totalRisk;
        return risks.entrySet().stream()
                .filter(entry -> entry.getValue() > minRisk)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
    }
}
