package io.mergeq.planner.inference;

import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.prior.FailurePriors;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Decides when each {@link FailureGroup} is solved.
 *
 * <p>Each build result adds a fixed amount of work credit, and a large group is solved only while there is credit or at
 * {@link #refreshGroups}. So the work per build does not depend on how many builds fail on one target.
 */
final class GroupSchedule {
    private static final long CREDIT_PER_RESULT = 20_000;
    private static final long MAX_CREDIT = 100 * CREDIT_PER_RESULT;

    private final FailurePriors priors;
    private final PlannerParameters parameters;
    private final TargetIndex targets;
    private final Set<FailureGroup> groups = new LinkedHashSet<>();
    private final Set<FailureGroup> dueGroups = new LinkedHashSet<>();

    /** The outdated groups that wait for credit. */
    private final Set<FailureGroup> deferredGroups = new LinkedHashSet<>();

    private long credit = MAX_CREDIT;
    private long workCount;

    GroupSchedule(FailurePriors priors, PlannerParameters parameters, TargetIndex targets) {
        this.priors = priors;
        this.parameters = parameters;
        this.targets = targets;
    }

    long getWorkCount() {
        return workCount;
    }

    void addCredit() {
        credit = Math.min(MAX_CREDIT, credit + CREDIT_PER_RESULT);
    }

    /** Schedules a group, which may be new, that a build or a verdict has affected. */
    void observeEvidence(FailureGroup group) {
        groups.add(group);
        group.hasNewEvidence = true;
        scheduleGroup(group);
    }

    void removeFailures(Predicate<BuildTree> filter) {
        removeFailures((group, tree) -> filter.test(tree));
    }

    /** See {@link OutcomeModel#discardFailuresOn}. */
    void removeFailuresOn(Predicate<List<String>> filter) {
        removeFailures((group, tree) ->
                filter.test(group.target == null ? tree.head.spec.targets() : List.of(group.target.name)));
    }

    private void removeFailures(BiPredicate<FailureGroup, BuildTree> filter) {
        for (FailureGroup group : groups) {
            workCount += group.failures.size();
            if (group.removeFailures(tree -> filter.test(group, tree))) {
                observeEvidence(group);
            }
        }
    }

    /** Makes the groups due that may be outdated. */
    void refreshGroups() {
        groups.stream().filter(FailureGroup::hasLikelyConflict).forEach(dueGroups::add);
        dueGroups.addAll(deferredGroups);
        deferredGroups.clear();
    }

    /** Solves one outdated group, and returns false if none is due. */
    boolean solveNextGroup() {
        Set<FailureGroup> source = dueGroups.isEmpty() && credit > 0 ? deferredGroups : dueGroups;
        if (source.isEmpty()) {
            return false;
        }
        solveGroup(source.iterator().next());
        return true;
    }

    /** Solves the groups that have received a failure since they were solved. */
    void solveNewFailures(boolean includesDeferred) {
        dueGroups.stream().filter(FailureGroup::hasUnsolvedFailures).toList().forEach(this::solveGroup);
        if (includesDeferred) {
            deferredGroups.stream()
                    .filter(FailureGroup::hasUnsolvedFailures)
                    .toList()
                    .forEach(this::solveGroup);
        }
    }

    private void scheduleGroup(FailureGroup group) {
        (group.workCount > CREDIT_PER_RESULT ? deferredGroups : dueGroups).add(group);
    }

    private void solveGroup(FailureGroup group) {
        dueGroups.remove(group);
        deferredGroups.remove(group);
        // Only new evidence propagates to other groups, so groups cannot update each other without end.
        boolean propagates = group.hasNewEvidence;
        group.hasNewEvidence = false;
        group.solveGroup(priors, parameters, change -> {
            if (propagates) {
                change.suspicions.forEach(suspicion -> scheduleGroup(suspicion.group));
            }
        });
        if (group.hasUnsolvedFailures()) {
            observeEvidence(group.splitOffOverflow());
        }
        workCount += group.workCount;
        credit = Math.max(-MAX_CREDIT, credit - group.workCount);
        if (group.failures.isEmpty() && groups.remove(group) && group.target != null && group.isCurrent()) {
            group.target.groups.remove(group.test);
            targets.removeIfUnused(group.target);
        }
    }
}
