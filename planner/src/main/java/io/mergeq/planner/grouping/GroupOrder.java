package io.mergeq.planner.grouping;

import io.mergeq.core.state.GroupRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Divides the queue into groups, in an order in which they can land. It splits the groups of a cycle, which would wait for each other. */
final class GroupOrder {
    private static final double MIN_KEPT_COVERAGE = 0.5;

    private final ChangeModel model;
    private List<Group> groups = new ArrayList<>();

    GroupOrder(ChangeModel model) {
        this.model = model;
    }

    /** Returns the mutable list of groups. After {@link #updateGroups}, each follows its predecessors. */
    List<Group> getGroups() {
        return groups;
    }

    /** Makes {@code members}, which are in the queue, a group. Their former groups lose them. */
    Group createGroup(List<ModeledChange> members) {
        Group group = new Group(members);
        group.updateWeight(model.parameters);
        groups.add(group);
        return group;
    }

    /** Removes the departed members, splits the groups with a suspect, and passes urgency on to the predecessors. */
    void updateGroups() {
        for (Group group : List.copyOf(groups)) {
            group.members.removeIf(member -> member.group != group);
            group.members.sort(ModeledChange.QUEUE_ORDER);
            if (group.members.size() > 1 && needsSplit(group)) {
                splitGroup(group);
            }
        }
        while (!sortGroups()) {
            groups.stream()
                    .filter(group -> group.unorderedCount > 0 && group.members.size() > 1)
                    .toList()
                    .forEach(this::splitGroup);
        }
        for (int index = groups.size() - 1; index >= 0; index--) {
            Group group = groups.get(index);
            group.urgency = 0;
            group.successors.forEach(successor -> group.urgency = Math.max(group.urgency, successor.urgency));
            group.updateWeight(model.parameters);
        }
    }

    private boolean needsSplit(Group group) {
        double hazard = 0;
        for (ModeledChange member : group.members) {
            if (!ChangeRisks.isGroupable(member)) {
                return true;
            }
            hazard += ModeledChange.toHazard(member.blame);
        }
        return group.members.stream().anyMatch(member -> member.coverage < MIN_KEPT_COVERAGE)
                && (hazard > model.parameters.splitHazard
                        || !model.sizeLimit.allowsBuild(
                                group.members.size(), new GroupEstimate(model, group.members).getWork())
                        || group.members.size() > GroupRules.getMaxGroupSize(model.queue));
    }

    private void splitGroup(Group group) {
        group.members.forEach(member -> createGroup(List.of(member)));
        group.members.clear();
    }

    /** Sorts the groups topologically, and returns false if they have a cycle. */
    private boolean sortGroups() {
        groups.removeIf(group -> group.members.isEmpty());
        linkGroups();
        Queue<Group> readyGroups = new PriorityQueue<>(Comparator.comparingLong(group -> group.members.get(0).rank));
        for (Group group : groups) {
            group.unorderedCount = group.predecessors.size();
            if (group.unorderedCount == 0) {
                readyGroups.add(group);
            }
        }
        List<Group> sortedGroups = new ArrayList<>(groups.size());
        for (Group group = readyGroups.poll(); group != null; group = readyGroups.poll()) {
            sortedGroups.add(group);
            for (Group successor : group.successors) {
                if (--successor.unorderedCount == 0) {
                    readyGroups.add(successor);
                }
            }
        }
        boolean isAcyclic = sortedGroups.size() == groups.size();
        groups = isAcyclic ? sortedGroups : groups;
        return isAcyclic;
    }

    private void linkGroups() {
        List<ModeledChange> changes = new ArrayList<>();
        for (Group group : groups) {
            group.predecessors.clear();
            group.successors.clear();
            changes.addAll(group.members);
        }
        changes.sort(ModeledChange.QUEUE_ORDER);
        long orderMark = model.createMark();
        List<Group> groupsSinceWildcard = new ArrayList<>();
        Group lastWildcardGroup = null;
        for (ModeledChange change : changes) {
            Group group = Objects.requireNonNull(change.group);
            long mark = model.createMark();
            group.mark = mark;
            addEdge(lastWildcardGroup, group, mark);
            if (change.spec.affectsAllTargets()) {
                groupsSinceWildcard.forEach(earlier -> addEdge(earlier, group, mark));
                groupsSinceWildcard.clear();
                lastWildcardGroup = group;
                continue;
            }
            groupsSinceWildcard.add(group);
            for (ModeledTarget target : change.targets) {
                addEdge(target.orderMark == orderMark ? target.lastGroup : null, group, mark);
                target.orderMark = orderMark;
                target.lastGroup = group;
            }
        }
    }

    /** Skips a predecessor with {@code mark}, which the current member has met already. */
    private static void addEdge(@Nullable Group predecessor, Group group, long mark) {
        if (predecessor != null && predecessor.mark != mark) {
            predecessor.mark = mark;
            predecessor.successors.add(group);
            group.predecessors.add(predecessor);
        }
    }
}
