package io.mergeq.core.state;

import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The builds of a change with combinations of its possible prerequisites. */
public final class TrialBuilds {
    private TrialBuilds() {}

    /** Returns the prefixes and the single members of {@code changes}, which are in order. Omits the empty combination, and those with a stack child that lacks its parent. */
    public static List<Set<ChangeId>> listCombinations(List<PendingChange> changes) {
        List<ChangeId> ids = changes.stream().map(PendingChange::getId).toList();
        Stream<List<ChangeId>> prefixes =
                IntStream.range(0, ids.size()).mapToObj(omittedCount -> ids.subList(0, ids.size() - omittedCount));
        return Stream.concat(prefixes, ids.stream().skip(1).map(List::of))
                .<Set<ChangeId>>map(LinkedHashSet::new)
                .filter(combination -> changes.stream()
                        .filter(member -> combination.contains(member.getId()))
                        .flatMap(member -> Stream.ofNullable(member.getSpec().parent()))
                        .allMatch(parent -> combination.contains(parent) || !ids.contains(parent)))
                .toList();
    }

    /** Returns the finished builds since the latest hold whose tree is the present mainline, {@code combination} and {@code change}. */
    public static List<Build> listBuilds(QueueView queue, PendingChange change, Set<ChangeId> combination) {
        Predicate<ChangeId> isLanded = id -> queue.findVerdict(id) instanceof Verdict.Landed;
        return change.getBuilds().stream()
                .filter(build -> build.getRecord().result() != null
                        && build.getKind() != BuildKind.PROBE
                        && build.getSpec().fundedAtMs()
                                >= change.getHoldHistory().heldAtMs()
                        && build.getSpec().assumesNotLanded().listIds(queue).stream()
                                .noneMatch(isLanded)
                        && build.getSpec().assumesLanded().listIds(queue).stream()
                                .filter(isLanded.negate())
                                .collect(Collectors.toSet())
                                .equals(combination))
                .toList();
    }

    /** Returns whether {@code build} failed because its head did not merge. */
    public static boolean isOwnMergeFailure(Build build) {
        return build.getRecord().isMergeFailure() && !build.getRecord().isMergeFailureOfDependency();
    }
}
