package io.mergeq.planner.grouping;

import java.util.List;

/** The duration, the hazard and the cost of a build, as members are added. Only the most recently created instance is valid. */
final class GroupEstimate {

    private final ChangeModel model;
    private final long mark;
    private int size;
    private double work;
    private double flakeHazard;
    private double hazard;
    private double ageFactor = 1;

    // The results of measureChange.
    private double addedWork;
    private double newShare;

    GroupEstimate(ChangeModel model, List<ModeledChange> members) {
        this.model = model;
        this.mark = model.createMark();
        members.forEach(member -> addMember(member, 0));
    }

    int getSize() {
        return size;
    }

    /** Returns the work of the targets, relative to that of one change. */
    double getWork() {
        return work;
    }

    double getFlakeHazard() {
        return flakeHazard;
    }

    /** Returns the duration, relative to that of a single build. */
    double getDuration() {
        return model.durations.predictRatio(size, work);
    }

    void addHazard(double addedHazard) {
        hazard += addedHazard;
    }

    /** Adds {@code change}, whose dependencies add {@code pathHazard} as far as its targets are new. */
    void addMember(ModeledChange change, double pathHazard) {
        measureChange(change);
        for (ModeledTarget target : change.targets) {
            target.work = Math.max(target.estimateMark == mark ? target.work : 0, 1.0 / change.targets.length);
            target.estimateMark = mark;
        }
        size++;
        work += addedWork;
        flakeHazard += change.flakeHazard;
        hazard += change.hazard + newShare * pathHazard;
        ageFactor = Math.max(ageFactor, change.ageFactor);
    }

    double computeCost(MemberCost cost) {
        return cost.computeCost(size, getDuration(), hazard + flakeHazard, ageFactor);
    }

    /** Returns the cost per member after {@link #addMember} of all {@code changes}, whose common targets it counts repeatedly. */
    double computeCostWith(MemberCost cost, List<ModeledChange> changes, double pathHazard) {
        double totalWork = work;
        double totalHazard = hazard + flakeHazard;
        double maxAgeFactor = ageFactor;
        for (ModeledChange change : changes) {
            measureChange(change);
            totalWork += addedWork;
            totalHazard += change.hazard + change.flakeHazard + newShare * pathHazard / changes.size();
            maxAgeFactor = Math.max(maxAgeFactor, change.ageFactor);
        }
        int totalSize = size + changes.size();
        return model.sizeLimit.allowsBuild(totalSize, totalWork)
                ? cost.computeCost(
                        totalSize, model.durations.predictRatio(totalSize, totalWork), totalHazard, maxAgeFactor)
                : Double.POSITIVE_INFINITY;
    }

    private void measureChange(ModeledChange change) {
        double targetWork = 1.0 / change.targets.length;
        addedWork = 0;
        newShare = 0;
        for (ModeledTarget target : change.targets) {
            boolean isNew = target.estimateMark != mark;
            newShare += isNew ? targetWork : 0;
            addedWork += isNew ? targetWork : Math.max(0, targetWork - target.work);
        }
    }
}
