package io.mergeq.git.targets;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.git.ModifiedPaths;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One diff with the graphs before and after it. Its methods do no I/O, so they are cheap to repeat when the queue changes. */
public final class DiffAnalysis {
    /** Starts the result of {@link #findGraphError()}, which is stored as the reason of a {@link TargetImpact}. */
    public static final String GRAPH_ERROR_PREFIX = "it makes the target graph invalid: ";

    /** The most paths and dependencies that are stored with one change. */
    private static final int MAX_NEW_INPUTS = 2_000;

    private static final int MAX_SUBSTITUTE_TARGETS = 4;

    private final TreeDiff diff;
    private final TargetGraph before;
    private final TargetGraph after;
    private final List<TargetGraph> linkedInputs;
    private final String sourceName;
    private final @Nullable Failure failure;
    private final List<String> redefinedTargets;
    private final List<Target> newInputs;
    private final List<String> newTargets;
    private final List<String> substituteTargets;

    /** Why the graphs could not be loaded. {@code invalidatedByDiff} says that only the graph after the diff is invalid. */
    record Failure(String message, boolean invalidatedByDiff) {}

    DiffAnalysis(TreeDiff diff, TreeGraph oldGraph, TreeGraph newGraph, String sourceName, @Nullable Failure failure) {
        this.diff = diff;
        this.before = oldGraph.declared();
        this.after = newGraph.declared();
        this.linkedInputs = List.of(oldGraph.linkedInputs(), newGraph.linkedInputs());
        this.sourceName = sourceName;
        this.failure = failure;
        List<Target> definitions = new ArrayList<>(after.findDifferentTargets(before));
        redefinedTargets = Stream.concat(definitions.stream(), before.findDifferentTargets(after).stream())
                .map(Target::name)
                .toList();
        definitions.addAll(newGraph.linkedInputs().findDifferentTargets(oldGraph.linkedInputs()));
        // Git applies another change's edit of the old path to the new path.
        diff.oldPathsByNewPath()
                .forEach((newPath, oldPath) -> after.findOwners(newPath)
                        .forEach(owner -> definitions.add(
                                new Target(owner, List.of(), List.copyOf(before.findOwners(oldPath))))));
        newInputs = definitions.stream()
                .distinct()
                .map(before::findNewInputs)
                .filter(target -> target.countInputs() > 0)
                .toList();
        newTargets = findNewTargets();
        substituteTargets = newTargets.isEmpty() ? List.of() : findSubstituteTargets();
    }

    /** Returns a message with the file and the line if the diff makes a valid or absent graph invalid. */
    public Optional<String> findGraphError() {
        return Optional.ofNullable(failure)
                .filter(Failure::invalidatedByDiff)
                .map(error -> GRAPH_ERROR_PREFIX + error.message());
    }

    /** Like {@link #findGraphError()}, but ignores a missing target that one of {@code pendingImpacts} may add. */
    public Optional<String> findGraphError(Iterable<TargetImpact> pendingImpacts) {
        return findGraphError()
                .filter(error -> Streams.stream(pendingImpacts)
                        .flatMap(impact -> impact.edit().newInputs().stream())
                        .noneMatch(target -> error.contains(GraphParser.describeUnknownTarget(target.name()))));
    }

    /** Returns whether an edit of {@code paths} may affect one of the targets {@code names} in the graph after this diff. */
    public boolean mayAffectTargets(Set<String> paths, Set<String> names) {
        GraphUnion union = new GraphUnion(List.of(after, Iterables.getLast(linkedInputs)));
        // A graph that lists single files has no owner for a deleted one.
        return paths.stream().anyMatch(path -> union.findOwners(List.of(path)).isEmpty())
                || !Collections.disjoint(union.findTransitiveDependents(union.findOwners(paths)), names);
    }

    /** Returns whether this diff may change the definition of one of the targets {@code names}, or of their dependencies. */
    public boolean mayRedefineInputs(Set<String> names) {
        GraphUnion union = new GraphUnion(List.of(before, after));
        return failure != null || !Collections.disjoint(union.findTransitiveDependents(redefinedTargets), names);
    }

    public String computePathDigest() {
        return ModifiedPaths.computeDigest(diff.paths());
    }

    public int getChangedLineCount() {
        return diff.lineCount();
    }

    /**
     * Returns the targets of a change that is accepted after those in {@code pendingImpacts}. It shares a target with each
     * pending change that it conflicts with on the union of all their graphs.
     *
     * <p>An accepted change's targets are fixed, so they omit what it reaches through edges that were added later. If a
     * conflict exists only through such an edge, the result includes one target that the pending change edits.
     */
    public TargetImpact computeImpact(Map<ChangeId, TargetImpact> pendingImpacts, int maxTargetCount) {
        return computeImpact(pendingImpacts.entrySet(), maxTargetCount);
    }

    /** Like {@link #computeImpact(Map, int)}, for a view of several maps. */
    public TargetImpact computeImpact(Iterable<Map.Entry<ChangeId, TargetImpact>> pendingImpacts, int maxTargetCount) {
        if (failure != null) {
            return TargetImpact.forAllTargets(
                    findGraphError().orElse("target analysis failed: " + failure.message()), GraphEdit.UNKNOWN);
        }
        if (newInputs.stream().mapToInt(Target::countInputs).sum() > MAX_NEW_INPUTS) {
            return TargetImpact.forAllTargets(
                    "it adds more than " + MAX_NEW_INPUTS + " paths and dependencies to the target graph",
                    GraphEdit.UNKNOWN);
        }
        return findUnknownImpact(pendingImpacts)
                .map(this::createGlobalImpact)
                .orElseGet(() ->
                        computeKnownImpact(Iterables.transform(pendingImpacts, Map.Entry::getValue), maxTargetCount));
    }

    private Optional<String> findUnknownImpact(Iterable<Map.Entry<ChangeId, TargetImpact>> pendingImpacts) {
        if (before.isEmpty() || after.isEmpty()) {
            return Optional.of((before.isEmpty() ? "the mainline has no " : "it deletes ") + sourceName);
        }
        // Any target may read an existing file without an owner, even if this diff gives it one.
        Stream<String> unownedPaths = diff.paths().stream()
                .filter(path -> before.findOwners(path).isEmpty()
                        && (!diff.addedPaths().contains(path)
                                || after.findOwners(path).isEmpty()));
        return UnownedPaths.formatReason(sourceName, unownedPaths)
                .or(() -> Streams.stream(pendingImpacts)
                        .filter(entry -> entry.getValue().edit().unknown())
                        .findFirst()
                        .map(entry -> "the target graph of pending change " + entry.getKey() + " is unknown"));
    }

    private TargetImpact computeKnownImpact(Iterable<TargetImpact> pendingImpacts, int maxTargetCount) {
        TargetGraph pendingInputs = new TargetGraph(Streams.stream(pendingImpacts)
                .flatMap(impact -> impact.edit().newInputs().stream())
                .toList());
        GraphUnion union = new GraphUnion(Stream.concat(
                        Stream.of(before, after, new TargetGraph(newInputs), pendingInputs), linkedInputs.stream())
                .distinct()
                .toList());
        Set<String> edited = union.findOwners(diff.paths());
        edited.addAll(redefinedTargets);
        Set<String> targets = union.findTransitiveDependents(edited);
        if (targets.contains(ChangeSpec.ALL_TARGETS)) {
            return createGlobalImpact("it affects the destination of a symbolic link that no target has");
        }
        Set<String> inputs = union.findTransitiveDependencies(targets);
        for (TargetImpact pending : pendingImpacts) {
            pending.edit().editedTargets().stream()
                    .filter(inputs::contains)
                    .findFirst()
                    .filter(unused -> pending.targets().stream().noneMatch(targets::contains))
                    .ifPresent(targets::add);
        }
        if (targets.size() > maxTargetCount) {
            return createGlobalImpact("it affects " + targets.size() + " targets, and the limit is " + maxTargetCount);
        }
        return new TargetImpact(
                List.copyOf(targets),
                null,
                new GraphEdit(List.copyOf(edited), newInputs, false, newTargets, substituteTargets));
    }

    private List<String> findNewTargets() {
        Set<String> existingNames = newInputs.isEmpty() ? Set.of() : Set.copyOf(before.listNames());
        return newInputs.stream()
                .map(Target::name)
                .filter(name -> !existingNames.contains(name) && !GraphEdit.isIgnoredTarget(name))
                .distinct()
                .toList();
    }

    /** Prefers targets without dependencies, whose builds are short and fail independently. */
    private List<String> findSubstituteTargets() {
        return before.listNames().stream()
                .filter(name -> !GraphEdit.isIgnoredTarget(name))
                .sorted(Comparator.comparingInt(
                        name -> before.getDependencies(name).size()))
                .limit(MAX_SUBSTITUTE_TARGETS)
                .toList();
    }

    private TargetImpact createGlobalImpact(String reason) {
        return TargetImpact.forAllTargets(
                reason, new GraphEdit(List.of(), newInputs, false, newTargets, substituteTargets));
    }
}
