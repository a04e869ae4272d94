package io.mergeq.git.landing;

import com.google.common.collect.Maps;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Merges changes onto one mainline commit, each after its undecided stack ancestors. Not thread-safe. */
final class StackMerger {
    private final Mirror mirror;
    private final String mainlineCommit;
    private final Map<ChangeId, AcceptedBranch> undecidedById;

    /** A tree is empty after a conflict. */
    private final Map<ChangeId, Optional<String>> treesById = new HashMap<>();

    StackMerger(Mirror mirror, String mainlineCommit, List<AcceptedBranch> undecided) {
        this.mirror = mirror;
        this.mainlineCommit = mainlineCommit;
        this.undecidedById = Maps.uniqueIndex(undecided, AcceptedBranch::getId);
    }

    /** Returns whether {@code change} or one of its ancestors does not merge. */
    boolean hasConflict(AcceptedBranch change) throws GitException {
        Deque<AcceptedBranch> unmerged = new ArrayDeque<>();
        AcceptedBranch member = change;
        while (member != null && !treesById.containsKey(member.getId())) {
            unmerged.push(member);
            member = undecidedById.get(member.spec().parent());
        }
        Optional<String> tree = member == null
                ? Optional.of(mirror.readTreeId(mainlineCommit))
                : treesById.getOrDefault(member.getId(), Optional.empty());
        for (AcceptedBranch next : unmerged) {
            if (tree.isPresent() && mirror.tryFetchCommits(List.of(next.change().commit()))) {
                TreeMerger.Merge merge = new TreeMerger(mirror).mergeChange(tree.get(), mainlineCommit, next.change());
                tree = merge.clean() ? Optional.of(merge.tree()) : Optional.empty();
            }
            treesById.put(next.getId(), tree);
        }
        return tree.isEmpty();
    }
}
