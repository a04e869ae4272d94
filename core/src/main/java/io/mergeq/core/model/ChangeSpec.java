package io.mergeq.core.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a submitted change that the planner may read.
 *
 * @param targets the affected targets, sorted and distinct; or {@link #ALL_TARGETS} alone
 * @param parent the change that this one is stacked on
 * @param admissionDelayMs the time from when it qualified until its acceptance, such as the wait for its target analysis. It counts as latency
 */
public record ChangeSpec(
        ChangeId id,
        String author,
        String title,
        List<String> targets,
        int linesChanged,
        @Nullable ChangeId parent,
        Priority priority,
        long admissionDelayMs) {
    /** The target name of a change that conflicts with every other change. */
    public static final String ALL_TARGETS = "*";

    /** Begins the name of a target that only orders the edits of an ignored path. No build runs it. */
    public static final String IGNORED_PREFIX = "ignored:";

    public ChangeSpec {
        if (targets.isEmpty()) {
            throw new IllegalArgumentException("targets of change " + id + " must not be empty");
        }
        targets = targets.contains(ALL_TARGETS) ? List.of(ALL_TARGETS) : List.copyOf(new TreeSet<>(targets));
    }

    /** Creates a change that was accepted without delay. */
    public ChangeSpec(
            ChangeId id,
            String author,
            String title,
            List<String> targets,
            int linesChanged,
            @Nullable ChangeId parent,
            Priority priority) {
        this(id, author, title, targets, linesChanged, parent, priority, 0);
    }

    /** Creates a change of normal priority. */
    public ChangeSpec(
            ChangeId id,
            String author,
            String title,
            List<String> targets,
            int linesChanged,
            @Nullable ChangeId parent) {
        this(id, author, title, targets, linesChanged, parent, Priority.NORMAL);
    }

    public boolean affectsAllTargets() {
        return targets.get(0).equals(ALL_TARGETS);
    }

    public boolean affectsTarget(String target) {
        return affectsAllTargets() || target.equals(ALL_TARGETS) || listsTarget(target);
    }

    /** Returns whether {@code target} is literally an element of {@link #targets}. */
    public boolean listsTarget(String target) {
        return Collections.binarySearch(targets, target) >= 0;
    }

    /** Returns whether {@link #getSharedTargets} has an element. */
    public boolean sharesTarget(ChangeSpec other) {
        if (affectsAllTargets() || other.affectsAllTargets()) {
            return true;
        }
        return targets.size() > other.targets.size()
                ? other.sharesTarget(this)
                : targets.stream().anyMatch(other::listsTarget);
    }

    /** Returns the elements of {@link #targets} that {@code other} affects too, sorted. */
    public List<String> getSharedTargets(ChangeSpec other) {
        if (affectsAllTargets() || other.affectsAllTargets()) {
            return targets;
        }
        return TargetSet.computeIntersection(targets, other.targets);
    }

    public ChangeSpec withAdditionalTargets(List<String> additionalTargets) {
        List<String> union = new ArrayList<>(targets);
        union.addAll(additionalTargets);
        return new ChangeSpec(id, author, title, union, linesChanged, parent, priority, admissionDelayMs);
    }

    public ChangeSpec withPriority(Priority newPriority) {
        return new ChangeSpec(id, author, title, targets, linesChanged, parent, newPriority, admissionDelayMs);
    }

    public ChangeSpec withAdmissionDelay(long delayMs) {
        return new ChangeSpec(id, author, title, targets, linesChanged, parent, priority, delayMs);
    }
}
