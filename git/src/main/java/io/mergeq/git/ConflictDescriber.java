package io.mergeq.git;

import com.google.common.collect.Lists;
import io.mergeq.core.model.ChangeId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Names the files of a merge conflict, and the change or commit on its other side. */
record ConflictDescriber(Mirror mirror, TreeMerger merger) {
    private static final int MAX_SEARCHED_PATHS = 10;
    private static final int MAX_TRIAL_MERGES = 10;
    private static final int SHORT_COMMIT_LENGTH = 12;

    /** Describes the failed {@code merge} of {@code change} onto {@code tip}, which descends from {@code mainlineCommit}. */
    String describeConflict(String tip, String mainlineCommit, GitChange change, TreeMerger.Merge merge)
            throws GitException {
        List<String> paths =
                merge.conflictingPaths().stream().limit(MAX_SEARCHED_PATHS).toList();
        Optional<String> otherSide =
                paths.isEmpty() ? Optional.empty() : findOtherSide(tip, mainlineCommit, change, paths);
        return merge.describeFailure() + otherSide.map(name -> " with " + name).orElse("");
    }

    /** Finds the latest commit that modifies {@code paths} and before which {@code change} still merges. */
    private Optional<String> findOtherSide(String tip, String mainlineCommit, GitChange change, List<String> paths)
            throws GitException {
        // A whole message may not fit in a worker's heap.
        List<String> arguments = List.of(
                "log",
                "-z",
                "--first-parent",
                "--min-parents=1",
                "--max-count=" + MAX_TRIAL_MERGES,
                "--format=%H%x00%(trailers:key=Mergeq-Change-Id)",
                "--stdin");
        // Unlike an argument, standard input does not depend on the locale's encoding. Git strips LF and CRLF.
        String input = paths.stream()
                .filter(path -> !path.contains("\n") && !path.endsWith("\r"))
                .map(path -> path + "\n")
                .collect(Collectors.joining("", change.commit() + ".." + tip + "\n--\n", ""));
        List<String> fields =
                mirror.getGit().runUnchecked(input, arguments).requireSuccess().splitFields();
        for (List<String> row : Lists.partition(fields, 2)) {
            if (merger.mergeChange(mirror.readTreeId(row.get(0) + "^"), mainlineCommit, change)
                    .clean()) {
                ChangeId id = SquashedMessage.findChangeId(row.get(1));
                return Optional.of(
                        id != null ? "change " + id : "commit " + row.get(0).substring(0, SHORT_COMMIT_LENGTH));
            }
        }
        return Optional.empty();
    }
}
