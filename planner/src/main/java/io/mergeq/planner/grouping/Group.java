package io.mergeq.planner.grouping;

import java.util.ArrayList;
import java.util.List;

/** Changes in the queue that are to land from one build. It is a head with its own stream of paths. */
final class Group {
    /** In queue order. */
    final List<ModeledChange> members;

    /** The groups that directly precede this one on some target. {@link GroupOrder} maintains it and the next two fields. */
    final List<Group> predecessors = new ArrayList<>();

    final List<Group> successors = new ArrayList<>();
    int unorderedCount;

    /** The greatest weight of a member, or of a change that waits for one. */
    double urgency;

    double weight;

    /** The probability that a running or passed build lands every member. */
    double coverage;

    /** The group that has taken over the members, or else this one. */
    Group successorAfterMerge = this;

    long mark;

    Group(List<ModeledChange> members) {
        this.members = new ArrayList<>(members);
        this.members.sort(ModeledChange.QUEUE_ORDER);
        members.forEach(member -> member.group = this);
    }

    /** Returns whether every member is still in the queue, and in this group. */
    boolean isIntact() {
        return !members.isEmpty() && members.stream().allMatch(member -> member.group == this);
    }

    void updateWeight(GroupingParameters parameters) {
        weight = 0;
        coverage = 1;
        int partnerCount = 0;
        for (ModeledChange member : members) {
            weight += member.weight;
            urgency = Math.max(urgency, member.weight);
            coverage = Math.min(coverage, member.coverage);
            partnerCount += member.initialPartnerCount;
        }
        weight += parameters.blockingWeight * urgency * Math.pow(partnerCount, parameters.blockingExponent);
    }
}
