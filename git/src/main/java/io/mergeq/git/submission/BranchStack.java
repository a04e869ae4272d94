package io.mergeq.git.submission;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.GitChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a branch relates to accepted changes. A commit belongs to the pending or landed change that first contained it;
 * the commits of a failed, cancelled or superseded change belong to none.
 *
 * @param previous the pending change of the same branch
 * @param ancestors the pending changes that it is stacked on, oldest first
 * @param ownCommits its commits that belong to no other change, parents first
 * @param change the branch with the bases that exclude everything but {@code ownCommits}
 * @param tipOwner the other change to which its last commit belongs
 */
record BranchStack(
        @Nullable AcceptedBranch previous,
        List<AcceptedBranch> ancestors,
        List<FetchedBranch.Commit> ownCommits,
        GitChange change,
        @Nullable AcceptedBranch tipOwner) {
    static BranchStack computeStack(FetchedBranch branch, Collection<AcceptedBranch> pending, LandedChanges landed) {
        Set<String> commitIds = branch.collectCommitIds();
        Map<ChangeId, AcceptedBranch> pendingById =
                pending.stream().collect(Collectors.toMap(AcceptedBranch::getId, Function.identity()));
        AcceptedBranch previous = pending.stream()
                .filter(other -> other.change().branch().equals(branch.name()))
                .findFirst()
                .orElse(null);
        // Superseding the previous change also ends the changes that are stacked on it.
        List<AcceptedBranch> contained = pending.stream()
                .filter(other -> other.analysis().ownCommits().stream().anyMatch(commitIds::contains))
                .filter(other ->
                        previous == null || !listChain(other, pendingById).contains(previous))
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
        List<AcceptedBranch> related = Stream.concat(contained.stream(), landed.listRelatedChanges().stream())
                .toList();
        Set<String> inheritedIds = collectOwnCommits(related.stream());
        // Once the branch has merged a squashed commit, the merge base holds a later version of that change's content.
        Set<String> baseIds =
                collectOwnCommits(related.stream().filter(other -> !landed.isMergedIntoBranch(other.getId())));
        List<String> baseCommits = findTips(branch, branch.mergeBases(), baseIds);
        GitChange change = new GitChange(
                branch.name(),
                branch.tip().id(),
                baseCommits,
                findTips(branch, List.of(), Sets.difference(inheritedIds, baseIds)),
                landed.findSquashedBases(baseCommits, commitIds),
                null,
                "",
                "",
                "",
                null);
        return new BranchStack(
                previous,
                ancestors,
                branch.commits().stream()
                        .filter(commit -> !inheritedIds.contains(commit.id()))
                        .toList(),
                change,
                related.stream()
                        .filter(other -> other.analysis().ownCommits().contains(change.commit()))
                        .findFirst()
                        .orElse(null));
    }

    private static Set<String> collectOwnCommits(Stream<AcceptedBranch> changes) {
        return changes.flatMap(change -> change.analysis().ownCommits().stream())
                .collect(Collectors.toSet());
    }

    @Nullable
    ChangeId findParentId() {
        return ancestors.isEmpty() ? null : ancestors.get(ancestors.size() - 1).getId();
    }

    /** Returns the value of {@link GitChange#stackParent}. */
    GitChange.@Nullable StackParent findStackParent() {
        ChangeId parentId = findParentId();
        Set<String> ancestorCommits = collectOwnCommits(ancestors.stream());
        return parentId == null
                ? null
                : new GitChange.StackParent(
                        parentId,
                        change.baseCommits().stream()
                                .filter(ancestorCommits::contains)
                                .toList());
    }

    @Nullable
    ChangeId findPreviousId() {
        return previous == null ? null : previous.getId();
    }

    /** Returns whether an analysis of this stack holds for {@code other}. Ancestors below the parent may have landed. */
    boolean isEquivalent(BranchStack other) {
        return change.equals(other.change)
                && Objects.equals(findParentId(), other.findParentId())
                && Objects.equals(findPreviousId(), other.findPreviousId());
    }

    /** Returns {@code mainlineIds} and the commits of {@code branch} in {@code selectedIds}, without the parents of the latter. */
    private static List<String> findTips(FetchedBranch branch, List<String> mainlineIds, Set<String> selectedIds) {
        Set<String> tips = new LinkedHashSet<>(mainlineIds);
        for (FetchedBranch.Commit commit : branch.commits()) {
            if (selectedIds.contains(commit.id())) {
                commit.parents().forEach(tips::remove);
                tips.add(commit.id());
            }
        }
        return List.copyOf(tips);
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
