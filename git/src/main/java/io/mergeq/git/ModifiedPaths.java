package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads the paths that commits modify. Those of a change can differ from the ones at its submission, for example if it
 * repeats a commit that the mainline has reverted since.
 */
public final class ModifiedPaths {
    private static final int MAX_REPORTED_PATHS = 10;

    /** The difference from the commit {@code base} to {@code commit}. */
    public record Diff(String base, String commit) {}

    private ModifiedPaths() {}

    /** Lists the first of {@code paths}, for a message. */
    public static String formatPaths(Collection<String> paths) {
        int omittedCount = paths.size() - MAX_REPORTED_PATHS;
        return String.join(", ", Iterables.limit(paths, MAX_REPORTED_PATHS))
                + (omittedCount > 0 ? " and " + omittedCount + " more files" : "");
    }

    /** Returns the input for {@code git diff-tree --stdin}. */
    public static String formatDiffs(List<Diff> diffs) {
        return diffs.stream()
                .map(diff -> diff.commit() + " " + diff.base() + "\n")
                .collect(Collectors.joining());
    }

    /** Returns the value for {@link GitChange#pathDigest}. Digests are stored, so the form must not change. */
    public static String computeDigest(Collection<String> paths) {
        return Hashing.sha256()
                .hashString(String.join("\0", new TreeSet<>(paths)), UTF_8)
                .toString();
    }

    /** Returns the changes of {@code request} whose {@code commits} modify other paths than they did at submission. */
    public static Set<ChangeId> findDivergedChanges(Git git, BuildRequest request, List<String> commits)
            throws GitException {
        List<Set<String>> paths = readPaths(git, Objects.requireNonNull(request.mainlineCommit()), commits);
        Set<ChangeId> diverged = new HashSet<>();
        for (int index = 0; index < commits.size(); index++) {
            BuildRequest.TreeChange change = request.changes().get(index);
            String digest = GitChange.fromPayload(change.payload()).pathDigest();
            if (!digest.isEmpty() && !paths.get(index).isEmpty() && !digest.equals(computeDigest(paths.get(index)))) {
                diverged.add(change.id());
            }
        }
        return diverged;
    }

    /** Returns the paths of each of {@code commits}, compared with the previous one, or for the first with {@code base}. */
    public static List<Set<String>> readPaths(Git git, String base, List<String> commits) throws GitException {
        return readPaths(
                git,
                IntStream.range(0, commits.size())
                        .mapToObj(index -> new Diff(index == 0 ? base : commits.get(index - 1), commits.get(index)))
                        .toList());
    }

    /** Returns the paths in which two commits or trees differ, sorted. */
    public static List<String> listPaths(Git git, String oldTree, String newTree) throws GitException {
        return git.runCommand("diff-tree", "-r", "-z", "--name-only", "--ignore-submodules=none", oldTree, newTree)
                .splitFields();
    }

    /** Returns the paths of each of {@code diffs}. */
    public static List<Set<String>> readPaths(Git git, List<Diff> diffs) throws GitException {
        if (diffs.isEmpty()) {
            return List.of();
        }
        List<Set<String>> paths = new ArrayList<>();
        GitResult diff = git.runWithInput(
                formatDiffs(diffs),
                "diff-tree",
                "--stdin",
                "--always",
                "-r",
                "-z",
                "--name-only",
                "--ignore-submodules=none");
        for (String field : diff.splitFields()) {
            if (paths.size() < diffs.size()
                    && field.equals(diffs.get(paths.size()).commit())) {
                paths.add(new HashSet<>());
            } else {
                paths.get(paths.size() - 1).add(field);
            }
        }
        return paths;
    }
}
