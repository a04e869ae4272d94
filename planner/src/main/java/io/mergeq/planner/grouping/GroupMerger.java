package io.mergeq.planner.grouping;

import io.mergeq.core.state.GroupRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Merges groups that need a new build, provided that no other group lies between them in the graph. */
final class GroupMerger {
    private static final int MAX_DISTANCE = 120;
    private static final double MAX_RISK = 0.4;

    private final ChangeModel model;
    private final MemberCost cost;
    private final List<Group> groups;

    /** The hazard of the best path of each group that may be merged. */
    private final Map<Group, Double> pathHazards = new HashMap<>();

    private GroupMerger(ChangeModel model, MemberCost cost, List<Group> groups) {
        this.model = model;
        this.cost = cost;
        this.groups = groups;
    }

    /** {@code groups} are in topological order, and stay so. */
    static void mergeGroups(ChangeModel model, MemberCost cost, List<Group> groups) {
        GroupMerger merger = new GroupMerger(model, cost, groups);
        groups.forEach(merger::addIfCandidate);
        for (int index = 0; index < groups.size() && merger.pathHazards.size() > 1; ) {
            Double pathHazard = merger.pathHazards.remove(groups.get(index));
            index += pathHazard != null && merger.extendGroup(index, pathHazard) ? 0 : 1;
        }
    }

    private void addIfCandidate(Group group) {
        GroupingParameters parameters = model.parameters;
        if (group.coverage <= parameters.mergeCoverage
                && group.members.stream()
                        .allMatch(member -> member.stackRisk <= MAX_RISK
                                && member.blame <= parameters.mergeBlame
                                && !member.hasMainlineFault
                                && ChangeRisks.isGroupable(member))) {
            double hazard = PathRisks.computeBestHazard(model, group.members);
            if (Math.exp(-hazard) > parameters.mergeProbability) {
                pathHazards.put(group, parameters.pathHazardShare * hazard);
            }
        }
    }

    /** Adds later groups to the one at {@code firstIndex}, and returns whether there were any. */
    private boolean extendGroup(int firstIndex, double pathHazard) {
        Group group = groups.get(firstIndex);
        GroupEstimate estimate = new GroupEstimate(model, group.members);
        estimate.addHazard(pathHazard);
        int initialSize = group.members.size();
        List<Group> range = groups.subList(firstIndex, Math.min(groups.size(), firstIndex + MAX_DISTANCE));
        List<Group> independentGroups = new ArrayList<>();
        List<Group> laterGroups = new ArrayList<>();
        Set<Group> laterSet = new HashSet<>();
        for (Group other : range.subList(1, range.size())) {
            boolean isBlocked = other.predecessors.stream()
                    .anyMatch(predecessor -> laterSet.contains(predecessor.successorAfterMerge));
            if (!isBlocked && isWorthMerging(group, estimate, other)) {
                absorbGroup(group, estimate, other);
            } else if (isBlocked
                    || other.predecessors.stream().anyMatch(predecessor -> predecessor.successorAfterMerge == group)) {
                laterGroups.add(other);
                laterSet.add(other);
            } else {
                independentGroups.add(other);
            }
        }
        if (group.members.size() == initialSize) {
            return false;
        }
        group.members.sort(ModeledChange.QUEUE_ORDER);
        group.updateWeight(model.parameters);
        range.clear();
        range.addAll(independentGroups);
        range.add(group);
        range.addAll(laterGroups);
        return true;
    }

    private boolean isWorthMerging(Group group, GroupEstimate estimate, Group other) {
        Double pathHazard = pathHazards.get(other);
        return pathHazard != null
                && other.members.size() <= group.members.size()
                && group.members.size() + other.members.size() <= GroupRules.getMaxGroupSize(model.queue)
                && other.members.stream()
                        .map(ModeledChange::getParent)
                        .noneMatch(parent -> parent != null && parent.group == group)
                && estimate.computeCostWith(cost, other.members, pathHazard) < estimate.computeCost(cost);
    }

    private void absorbGroup(Group group, GroupEstimate estimate, Group other) {
        double pathHazard = pathHazards.getOrDefault(other, 0.0);
        pathHazards.remove(other);
        for (ModeledChange member : other.members) {
            estimate.addMember(member, pathHazard / other.members.size());
            member.group = group;
        }
        group.members.addAll(other.members);
        group.predecessors.addAll(other.predecessors);
        group.urgency = Math.max(group.urgency, other.urgency);
        other.successorAfterMerge = group;
    }
}
