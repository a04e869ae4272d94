package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A move of the mainline that no intent made: a direct push, a rewrite, or the first reading of the remote.
 *
 * @param oldCommit the recorded tip, or null at the first reading
 * @param rewritten whether {@code oldCommit} is no ancestor of {@code commit}
 * @param targets the targets that the difference between the two commits affects
 * @param extendsGraph whether the build graph gained an edge, which the targets of pending changes do not cover
 * @param landedChanges the changes that the new commits name in their trailers, oldest first
 * @param unmergeableChanges the changes that merged with {@code oldCommit}, but conflict with a rewritten {@code commit}
 */
public record MainlineUpdate(
        @Nullable String oldCommit,
        String commit,
        boolean rewritten,
        List<String> targets,
        boolean extendsGraph,
        List<LandingIntent.Member> landedChanges,
        List<ChangeId> unmergeableChanges) {
    public MainlineUpdate {
        targets = List.copyOf(targets);
        landedChanges = List.copyOf(landedChanges);
        unmergeableChanges = List.copyOf(unmergeableChanges);
    }
}
