package io.mergeq.planner.grouping;

import io.mergeq.core.state.GroupRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Grows a probe or a group greedily, from the neighbors of its members and from the oldest eligible changes. */
final class MemberSelector {
    private static final int INITIAL_POOL_OPTION_COUNT = 24;
    private static final int MAX_NEIGHBOR_OPTION_COUNT = 40;
    private static final int MAX_OPTION_COUNT = 100;

    private record Option(ModeledChange change, List<ModeledChange> asList, double pathHazard) {}

    private final ChangeModel model;
    private final MemberCost cost;
    private final boolean isProbe;
    private final Predicate<ModeledChange> isEligible;
    private final List<Option> options = new ArrayList<>();
    private final List<ModeledChange> members = new ArrayList<>();
    private final long mark;

    private MemberSelector(ChangeModel model, MemberCost cost, boolean isProbe, Predicate<ModeledChange> isEligible) {
        this.model = model;
        this.cost = cost;
        this.isProbe = isProbe;
        this.isEligible = isEligible;
        this.mark = model.createMark();
    }

    /** Returns {@code seed} and the changes that lower its cost. {@code pool} has the candidates, oldest first. */
    static List<ModeledChange> selectMembers(
            ChangeModel model,
            MemberCost cost,
            boolean isProbe,
            ModeledChange seed,
            List<ModeledChange> pool,
            Predicate<ModeledChange> isEligible) {
        return isEligible.test(seed)
                ? new MemberSelector(model, cost, isProbe, isEligible).growGroup(seed, pool)
                : List.of(seed);
    }

    private List<ModeledChange> growGroup(ModeledChange seed, List<ModeledChange> pool) {
        seed.optionMark = mark;
        addMember(seed);
        GroupEstimate estimate = new GroupEstimate(model, members);
        estimate.addHazard(computePathHazard(seed));
        int poolIndex = addOptions(pool, 0, INITIAL_POOL_OPTION_COUNT);
        while (members.size() < GroupRules.getMaxGroupSize(model.queue)) {
            if (options.size() < MAX_OPTION_COUNT) {
                addOptions(members.get(members.size() - 1).neighbors, 0, MAX_NEIGHBOR_OPTION_COUNT);
            }
            poolIndex = addOptions(pool, poolIndex, 1);
            Option best = null;
            double currentCost = estimate.computeCost(cost);
            double bestRank = Double.POSITIVE_INFINITY;
            for (Option option : options) {
                double optionCost = sharesProbe(option.change)
                        ? currentCost
                        : estimate.computeCostWith(cost, option.asList, option.pathHazard);
                double rank = optionCost
                        * (1
                                + model.parameters.riskSorting
                                        * cost.aversion()
                                        * Math.max(0, seed.hazard - option.change.hazard));
                if (optionCost < currentCost && rank < bestRank) {
                    best = option;
                    bestRank = rank;
                }
            }
            if (best == null) {
                break;
            }
            options.remove(best);
            // The members since it became an option may be its untested partners.
            if (isProbe || isEligible.test(best.change)) {
                estimate.addMember(best.change, best.pathHazard);
                addMember(best.change);
            }
        }
        return members;
    }

    private void addMember(ModeledChange change) {
        members.add(change);
        // Its later neighbors may follow it in this group.
        change.awaitsAdmission &= isProbe;
    }

    /** Concurrent probes of one change get different members, so that one defect does not fail them all. */
    private boolean sharesProbe(ModeledChange change) {
        return isProbe && change.runningTestCount > 0 && !Collections.disjoint(members, change.probeMates);
    }

    /** Adds up to {@code limit} of {@code changes} from {@code startIndex} on, and returns the index of the first unread one. */
    private int addOptions(List<ModeledChange> changes, int startIndex, int limit) {
        int index = startIndex;
        for (int addedCount = 0; index < changes.size() && addedCount < limit; index++) {
            ModeledChange change = changes.get(index);
            if (change.optionMark != mark && change.isUndecided() && isEligible.test(change)) {
                change.optionMark = mark;
                options.add(new Option(change, List.of(change), computePathHazard(change)));
                addedCount++;
            }
        }
        return index;
    }

    private double computePathHazard(ModeledChange change) {
        return isProbe ? 0 : model.parameters.pathHazardShare * PathRisks.computeBestHazard(model, List.of(change));
    }
}
