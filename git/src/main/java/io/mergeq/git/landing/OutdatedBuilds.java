package io.mergeq.git.landing;

import com.google.common.collect.Lists;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.history.CommitReader;
import io.mergeq.git.history.LandedCommits;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the builds that lack a later edit of some inputs on the mainline. */
public record OutdatedBuilds(Mirror mirror, LandedCommits.ChangeLookup history) {
    /** A build that started from an older commit counts as outdated. */
    private static final int MAX_COMMIT_COUNT = 10_000;

    /** A build of {@code head} that started from {@code mainlineCommit}, and none of whose assumptions was wrong. */
    public record BuildBase(ChangeSpec head, String mainlineCommit) {}

    /** The inputs of some targets. */
    interface Inputs {
        boolean containsAnyPath(Set<String> paths);

        /** Returns whether a build that starts from {@code base} may find other definitions of the targets or of their inputs. */
        boolean isDefinedDifferently(String base) throws GitException;
    }

    /** A commit at {@code index} of the mainline. {@code change} is null unless the queue has landed it. */
    private record Edit(int index, @Nullable ChangeSpec change, boolean editsInput) {
        boolean isMissingFrom(ChangeSpec head, int baseIndex) {
            // The build has assumed the landing of each change that shares a target with its head.
            return index > baseIndex
                    && (change == null || change.getSharedTargets(head).isEmpty());
        }
    }

    /** Returns the heads of the {@code builds} that lack a commit of {@code tip} which may edit or redefine {@code inputs}. */
    Set<ChangeId> findHeads(String tip, List<BuildBase> builds, Inputs inputs) throws GitException {
        List<String> commits = listMainline(tip, Set.copyOf(Lists.transform(builds, BuildBase::mainlineCommit)));
        List<Edit> edits = readEdits(commits, inputs);
        Set<ChangeId> outdatedHeads = new LinkedHashSet<>();
        Set<ChangeId> laggingHeads = new LinkedHashSet<>();
        int oldestIndex = commits.size();
        for (BuildBase build : builds) {
            int baseIndex = commits.indexOf(build.mainlineCommit());
            List<Edit> missingEdits = edits.stream()
                    .filter(edit -> edit.isMissingFrom(build.head(), baseIndex))
                    .toList();
            if (baseIndex < 0 || missingEdits.stream().anyMatch(Edit::editsInput)) {
                outdatedHeads.add(build.head().id());
            } else if (!missingEdits.isEmpty()) {
                laggingHeads.add(build.head().id());
                oldestIndex = Math.min(oldestIndex, baseIndex);
            }
        }
        // A target command may read any file. It runs only for the oldest base, whose result counts for the later ones.
        if (!laggingHeads.isEmpty() && inputs.isDefinedDifferently(commits.get(oldestIndex))) {
            outdatedHeads.addAll(laggingHeads);
        }
        return outdatedHeads;
    }

    /** Describes the elements of {@code commits} after the first. */
    private List<Edit> readEdits(List<String> commits, Inputs inputs) throws GitException {
        List<String> laterCommits = commits.subList(1, commits.size());
        List<Set<String>> paths = ModifiedPaths.readPaths(mirror.getGit(), commits.get(0), laterCommits);
        List<Edit> edits = new ArrayList<>();
        new CommitReader(mirror.getGit()).readCommits(laterCommits, List.of("%H", "%B"), row -> {
            boolean editsInput = inputs.containsAnyPath(paths.get(edits.size()));
            edits.add(new Edit(edits.size() + 1, findLandedChange(row.get(0), row.get(1)), editsInput));
        });
        return edits;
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

    private @Nullable ChangeSpec findLandedChange(String commit, String message) {
        ChangeId id = SquashedMessage.findChangeId(message);
        FinalChange change = id == null ? null : history.findChange(id);
        return change != null
                        && change.outcome().verdict() instanceof Verdict.Landed landed
                        && commit.equals(landed.commit())
                ? change.outcome().spec()
                : null;
    }
}
