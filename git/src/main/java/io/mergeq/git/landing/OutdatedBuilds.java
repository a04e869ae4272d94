package io.mergeq.git.landing;

import com.google.common.collect.Lists;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.history.LandedCommits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the builds that lack a later edit of some inputs on the mainline. */
public record OutdatedBuilds(Mirror mirror, LandedCommits.ChangeLookup history) {
    /** A build that started from an older commit counts as outdated. */
    private static final int MAX_COMMIT_COUNT = 10_000;

    /** A build of {@code head} that started from {@code mainlineCommit}, and none of whose assumptions was wrong. */
    public record BuildBase(ChangeSpec head, String mainlineCommit) {}

    /** A commit at {@code index} of the mainline. {@code change} is null unless the queue has landed it. */
    private record Edit(int index, @Nullable ChangeSpec change) {
        boolean isMissingFrom(ChangeSpec head, int baseIndex) {
            // The build has assumed the landing of each change that shares a target with its head.
            return index > baseIndex
                    && (change == null || change.getSharedTargets(head).isEmpty());
        }
    }

    /** Returns the heads of the {@code builds} that lack a commit of {@code tip} whose paths satisfy {@code editsInput}. */
    Set<ChangeId> findHeads(String tip, List<BuildBase> builds, Predicate<Set<String>> editsInput) throws GitException {
        List<String> commits = listMainline(tip, Set.copyOf(Lists.transform(builds, BuildBase::mainlineCommit)));
        List<Set<String>> paths =
                ModifiedPaths.readPaths(mirror.getGit(), commits.get(0), commits.subList(1, commits.size()));
        Map<String, Integer> indexesByCommit = new HashMap<>();
        List<Edit> edits = new ArrayList<>();
        for (int index = 0; index < commits.size(); index++) {
            indexesByCommit.put(commits.get(index), index);
            if (index > 0 && editsInput.test(paths.get(index - 1))) {
                edits.add(new Edit(index, findLandedChange(commits.get(index))));
            }
        }
        Set<ChangeId> heads = new LinkedHashSet<>();
        for (BuildBase build : builds) {
            Integer baseIndex = indexesByCommit.get(build.mainlineCommit());
            if (baseIndex == null || edits.stream().anyMatch(edit -> edit.isMissingFrom(build.head(), baseIndex))) {
                heads.add(build.head().id());
            }
        }
        return heads;
    }

    /** Returns the first-parent history of {@code tip}, oldest first, from the oldest of {@code bases} that it has. */
    private List<String> listMainline(String tip, Set<String> bases) throws GitException {
        List<String> commits = mirror.getGit()
                .runCommand("rev-list", "--first-parent", "--max-count=" + MAX_COMMIT_COUNT, tip)
                .output()
                .lines()
                .toList();
        int oldestIndex = commits.size() - 1;
        while (oldestIndex > 0 && !bases.contains(commits.get(oldestIndex))) {
            oldestIndex--;
        }
        return Lists.reverse(commits.subList(0, oldestIndex + 1));
    }

    private @Nullable ChangeSpec findLandedChange(String commit) throws GitException {
        ChangeId id = SquashedMessage.findChangeId(mirror.getGit()
                .runCommand("log", "-1", "--pretty=format:%B", commit)
                .output());
        FinalChange change = id == null ? null : history.findChange(id);
        return change != null
                        && change.outcome().verdict() instanceof Verdict.Landed landed
                        && commit.equals(landed.commit())
                ? change.outcome().spec()
                : null;
    }
}
