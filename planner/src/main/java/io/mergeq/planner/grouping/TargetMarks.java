package io.mergeq.planner.grouping;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The union of the targets of some members. Only the most recently created instance of a model is valid. */
final class TargetMarks {
    /** The listed targets, each once. */
    final List<ModeledTarget> targets = new ArrayList<>();

    private final long mark;
    private boolean hasAllTargets;

    TargetMarks(long mark) {
        this.mark = mark;
    }

    void addTargets(ModeledChange member) {
        hasAllTargets |= member.spec.affectsAllTargets();
        for (ModeledTarget target : member.targets) {
            addTarget(target);
        }
    }

    void addTarget(ModeledTarget target) {
        if (target.mark != mark) {
            target.mark = mark;
            targets.add(target);
        }
    }

    boolean containsTargetsOf(ModeledChange change) {
        return Stream.of(change.targets).allMatch(this::containsTarget);
    }

    boolean hasAllTargets() {
        return hasAllTargets;
    }

    boolean containsTarget(ModeledTarget target) {
        return hasAllTargets || target.mark == mark;
    }

    /** Returns whether a build of these targets can fail for the cause that {@code change} is blamed for. */
    boolean testsBlame(ModeledChange change) {
        return change.blamedCluster != null
                && (change.blamedCluster.target == null || containsTarget(change.blamedCluster.target));
    }

    /** Returns the prior probability that {@code change} has a defect on one of these targets. */
    double computeDefectRisk(ModeledChange change) {
        int testedCount = 0;
        for (int index = 0; change.unclearedCount > 0 && index < change.targets.length; index++) {
            testedCount += !change.isCleared[index] && containsTarget(change.targets[index]) ? 1 : 0;
        }
        return change.defectPrior * testedCount / change.targets.length;
    }
}
