package io.mergeq.git.submission;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.ChangeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a branch relates to accepted changes. A commit belongs to the pending or landed change that contains it; the
 * commits of a reverted, failed, cancelled or superseded change belong to none.
 *
 * @param previous the pending change of the same branch
 * @param ancestors the pending changes that it is stacked on, oldest first
 * @param ownCommits its commits that belong to no other change, parents first
 * @param tipOwner the other change to which its last commit belongs
 * @param containers the pending changes that have its last commit and later ones. The other components ignore them, because the
 *     branch is built only if none of them lands
 * @param containedChanges the changes that {@code previous} contains, if the branch has them too and replaces it as their container
 * @param nestedChanges the changes of both lists
 */
record BranchStack(
        @Nullable AcceptedBranch previous,
        List<AcceptedBranch> ancestors,
        List<FetchedBranch.Commit> ownCommits,
        @Nullable AcceptedBranch tipOwner,
        List<ChangeId> containers,
        List<ChangeId> containedChanges,
        List<AcceptedBranch> nestedChanges) {
    static BranchStack computeStack(
            FetchedBranch branch, @Nullable ChangeId baseId, Collection<AcceptedBranch> pending, LandedChanges landed) {
        List<ChangeId> containers = new ArrayList<>();
        while (true) {
            BranchStack stack = computeWithoutContainers(branch, baseId, pending, landed, List.copyOf(containers));
            AcceptedBranch owner = stack.tipOwner;
            // A second branch at the same commit would fail for the same cause as the first.
            if (owner == null
                    || !stack.ownCommits.isEmpty()
                    || !stack.ancestors.contains(owner)
                    || owner.change().commit().equals(branch.tip().id())
                    || stack.ancestors.stream()
                            .dropWhile(ancestor -> !ancestor.equals(owner))
                            .anyMatch(ancestor -> ancestor.getId().equals(baseId))
                    || containers.size() == BranchSubmission.MAX_CONTAINER_COUNT) {
                return stack;
            }
            containers.add(owner.getId());
        }
    }

    private static BranchStack computeWithoutContainers(
            FetchedBranch branch,
            @Nullable ChangeId baseId,
            Collection<AcceptedBranch> pending,
            LandedChanges landed,
            List<ChangeId> containers) {
        Set<String> commitIds = branch.collectCommitIds();
        Map<ChangeId, AcceptedBranch> pendingById =
                pending.stream().collect(Collectors.toMap(AcceptedBranch::getId, Function.identity()));
        AcceptedBranch previous = pending.stream()
                .filter(other -> other.change().branch().equals(branch.name()))
                .findFirst()
                .orElse(null);
        // Superseding the previous change also ends the changes that are stacked on it.
        List<AcceptedBranch> candidates = pending.stream()
                .filter(other -> other.getId().equals(baseId)
                        || other.analysis().ownCommits().stream().anyMatch(commitIds::contains))
                .filter(other -> listChain(other, pendingById).stream()
                        .noneMatch(member -> member.equals(previous) || containers.contains(member.getId())))
                .toList();
        String tip = branch.tip().id();
        // A container of the branch may wait for those changes.
        List<AcceptedBranch> inherited = containers.isEmpty()
                ? listInheritedChanges(candidates, pending, previous, Sets.difference(commitIds, Set.of(tip)))
                : List.of();
        List<AcceptedBranch> contained = omitContainedChanges(candidates).stream()
                .filter(other -> !inherited.contains(other))
                .toList();
        List<AcceptedBranch> ancestors = contained.stream()
                .map(other -> listChain(other, pendingById))
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        for (AcceptedBranch other : contained) {
            if (!ancestors.contains(other)) {
                throw new InvalidBranchException(
                        branch.name(),
                        "contains the pending changes " + other.getId() + " and "
                                + ancestors.get(ancestors.size() - 1).getId()
                                + ", and can be stacked on only one; submit it after one of them has landed");
            }
        }
        Set<String> ownIds = landed.findUnlandedCommits(List.copyOf(pending));
        contained.forEach(other -> other.analysis().ownCommits().forEach(ownIds::remove));
        return new BranchStack(
                previous,
                ancestors,
                branch.commits().stream()
                        .filter(commit -> ownIds.contains(commit.id()))
                        .toList(),
                contained.stream()
                        .filter(other -> other.analysis().ownCommits().contains(tip))
                        .findFirst()
                        .or(() -> landed.findOwner(tip))
                        .orElse(null),
                containers,
                inherited.stream().map(AcceptedBranch::getId).toList(),
                Stream.concat(containers.stream().map(pendingById::get), inherited.stream())
                        .toList());
    }

    /** Returns the {@code candidates} that {@code previous} contains, if all of them end in {@code innerCommits} of its successor. */
    private static List<AcceptedBranch> listInheritedChanges(
            List<AcceptedBranch> candidates,
            Collection<AcceptedBranch> pending,
            @Nullable AcceptedBranch previous,
            Set<String> innerCommits) {
        List<AcceptedBranch> changes = candidates.stream()
                .filter(other -> previous != null
                        && previous.analysis()
                                .ownCommits()
                                .contains(other.change().commit())
                        && !previous.change().commit().equals(other.change().commit()))
                .toList();
        // Such a child would wait for the successor, which may wait for it, and would fail if the successor landed its
        // parent's commits.
        boolean hasOtherChild = pending.stream()
                .anyMatch(other -> !changes.contains(other)
                        && changes.stream()
                                .anyMatch(change ->
                                        change.getId().equals(other.spec().parent())));
        return !hasOtherChild
                        && changes.stream()
                                .allMatch(other ->
                                        innerCommits.contains(other.change().commit()))
                ? changes
                : List.of();
    }

    /** A change that is held for its container has no commits of its own yet. */
    private static List<AcceptedBranch> omitContainedChanges(List<AcceptedBranch> changes) {
        Set<String> innerCommits = changes.stream()
                .flatMap(change -> change.analysis().ownCommits().stream()
                        .filter(id -> !id.equals(change.change().commit())))
                .collect(Collectors.toSet());
        return changes.stream()
                .filter(change -> !innerCommits.contains(change.change().commit()))
                .toList();
    }

    @Nullable
    ChangeId findParentId() {
        return ancestors.isEmpty() ? null : ancestors.get(ancestors.size() - 1).getId();
    }

    @Nullable
    ChangeId findPreviousId() {
        return previous == null ? null : previous.getId();
    }

    /** Returns whether an analysis of this stack holds for {@code other}. Ancestors below the parent may have landed. */
    boolean isEquivalent(BranchStack other) {
        return ownCommits.equals(other.ownCommits)
                && containers.equals(other.containers)
                && Set.copyOf(containedChanges).equals(Set.copyOf(other.containedChanges))
                && Objects.equals(findParentId(), other.findParentId())
                && Objects.equals(findPreviousId(), other.findPreviousId());
    }

    /** Returns the pending ancestors of {@code last} and then {@code last}. */
    private static List<AcceptedBranch> listChain(AcceptedBranch last, Map<ChangeId, AcceptedBranch> pendingById) {
        List<AcceptedBranch> chain = new ArrayList<>();
        for (AcceptedBranch member = last;
                member != null;
                member = pendingById.get(member.spec().parent())) {
            chain.add(member);
        }
        return Lists.reverse(chain);
    }
}
