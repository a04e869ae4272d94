package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.planner.enumeration.DependencyOutcomes;
import io.mergeq.planner.enumeration.PathStream;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/** Yields the paths and the hedges of one group lazily, in descending probability, for as long as they are worth a slot. */
final class GroupPaths {
    private static final int MAX_PATH_COUNT = 6;
    private static final int MAX_COPY_COUNT = 1 + BuildKind.MAX_HEDGES;
    private static final double MAX_HEDGE_PROBABILITY = 0.9;

    /** Every path includes a dependency with a smaller risk. */
    private static final double MIN_OMITTED_RISK = 0.02;

    final Group group;

    private final ChangeModel model;
    private final SlotPrice price;
    private final List<ModeledChange> dependencies;
    private final PathStream<ModeledChange> paths;
    private final LongOpenHashSet signatures = new LongOpenHashSet();
    private final List<ModeledChange> omitted = new ArrayList<>();
    private final double flakeProbability;
    private final double duration;
    private int nextRank;

    /** The builds of the current path that run or are proposed. */
    private int copyCount;
    /** Whether a further build of that path runs, which has reported a failure. */
    private boolean hasFailingCopy;

    /** The probability that the current candidate saves a build's duration. */
    private double probability;

    GroupPaths(ChangeModel model, SlotPrice price, Group group) {
        this.model = model;
        this.price = price;
        this.group = group;
        this.dependencies = PathRisks.listDependencies(model, group.members);
        // A parent precedes its children.
        dependencies.sort(ModeledChange.QUEUE_ORDER);
        long mark = model.createMark();
        for (ModeledChange member : group.members) {
            for (ModeledChange ancestor = member;
                    ancestor != null && ancestor.visitMark != mark;
                    ancestor = ancestor.getParent()) {
                ancestor.visitMark = mark;
            }
        }
        this.paths = new PathStream<>(dependencies.stream()
                .filter(change ->
                        change.ownRisk > MIN_OMITTED_RISK && change.attempt == null && change.visitMark != mark)
                .map(change -> new DependencyOutcomes<>(change, 1 - change.ownRisk))
                .toList());
        GroupEstimate estimate = new GroupEstimate(model, group.members);
        this.flakeProbability = -Math.expm1(-estimate.getFlakeHazard());
        this.duration = estimate.getDuration();
    }

    /** Returns the probability of the current candidate per unit of its duration. */
    double getYield() {
        return probability / duration;
    }

    /** Moves to the next path that needs a build, and returns false if none is worth one. */
    boolean advanceToPath() {
        while (nextRank < MAX_PATH_COUNT && paths.hasRank(nextRank)) {
            List<ModeledChange> included = selectPath(nextRank++);
            long signature = PathRisks.computeSignature(group.members, included);
            if (!signatures.add(signature)) {
                continue;
            }
            probability = PathRisks.computeProbability(model, included, omitted);
            double factor = price.getAlternativeFactor(probability, group.coverage);
            group.coverage = Math.max(group.coverage, probability);
            if (!countCopies(signature)) {
                continue;
            }
            probability *= factor;
            if (copyCount > 0) {
                probability *= Math.min(
                        MAX_HEDGE_PROBABILITY, model.parameters.hedgeFactor * Math.pow(flakeProbability, copyCount));
            }
            if (isWorthFunding()) {
                return true;
            } else if (copyCount == 0) {
                return false;
            }
        }
        return false;
    }

    /** Returns the command that funds the current candidate. */
    Command createCommand() {
        BuildKind kind = copyCount == 0 && !hasFailingCopy ? BuildKind.SPECULATIVE : BuildKind.HEDGE;
        List<ChangeId> omittedIds = ModeledChange.listIds(omitted);
        return group.members.size() == 1
                ? new Command.FundBuild(group.members.get(0).spec.id(), kind, omittedIds)
                : new Command.FundGroup(ModeledChange.listIds(group.members), kind, omittedIds, List.of());
    }

    /** Moves past the current candidate, which has been proposed, and returns whether another is worth a slot. */
    boolean advancePastBuild() {
        probability *=
                Math.min(MAX_HEDGE_PROBABILITY, flakeProbability * (copyCount > 0 ? 1 : model.parameters.hedgeFactor));
        return (++copyCount < MAX_COPY_COUNT && isWorthFunding()) || advanceToPath();
    }

    private boolean isWorthFunding() {
        return probability > price.getRequiredProbability(group.weight / duration);
    }

    /** Sets {@link #omitted} to the path at {@code rank}, and returns its included dependencies. */
    private List<ModeledChange> selectPath(int rank) {
        long mark = model.createMark();
        paths.forEachExcluded(rank, change -> change.visitMark = mark);
        List<ModeledChange> included = new ArrayList<>(dependencies.size());
        omitted.clear();
        for (ModeledChange change : dependencies) {
            ModeledChange parent = change.getParent();
            if (change.visitMark == mark || change.attempt != null || (parent != null && parent.visitMark == mark)) {
                change.visitMark = mark;
                omitted.add(change);
            } else if (change.isQueued) {
                included.add(change);
            }
        }
        return included;
    }

    /** Counts the running builds of the current path, and returns false if it has passed or has all its hedges. */
    private boolean countCopies(long signature) {
        copyCount = 0;
        hasFailingCopy = false;
        for (ModeledBuild build : group.members.get(0).landingBuilds) {
            hasFailingCopy |=
                    build.signature == signature && build.isFailingGroup() && build.build.isEligibleForLanding();
            if (build.signature == signature && build.canLand()) {
                if (build.hasPassed()) {
                    return false;
                }
                // A hedge saves only the time that the first build still needs.
                probability *= copyCount++ == 0 ? build.getRemainingShare(model) : 1;
            }
        }
        return copyCount < MAX_COPY_COUNT;
    }
}
