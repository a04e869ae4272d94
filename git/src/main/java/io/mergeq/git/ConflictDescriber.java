package io.mergeq.git;

import com.google.common.collect.Lists;
import io.mergeq.core.queue.ChangeId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Names the files of a merge conflict, and the change or commit on its other side. */
record ConflictDescriber(Mirror mirror, TreeMerger merger) {
    private static final int MAX_REPORTED_PATHS = 10;
    private static final int MAX_TRIAL_MERGES = 10;
    private static final int SHORT_COMMIT_LENGTH = 12;

    /** Describes the conflict in {@code paths} from merging {@code commit} with {@code bases} onto {@code tip}. */
    String describeConflict(String tip, List<String> bases, String commit, List<String> paths) throws GitException {
        if (paths.isEmpty()) {
            return "merge conflict";
        }
        List<String> listedPaths = paths.stream().limit(MAX_REPORTED_PATHS).toList();
        int omittedCount = paths.size() - listedPaths.size();
        return "merge conflict in " + String.join(", ", listedPaths)
                + (omittedCount > 0 ? " and " + omittedCount + " more files" : "")
                + findOtherSide(tip, bases, commit, listedPaths)
                        .map(name -> " with " + name)
                        .orElse("");
    }

    /** Finds the latest commit that modifies {@code paths} and before which {@code commit} still merges. */
    private Optional<String> findOtherSide(String tip, List<String> bases, String commit, List<String> paths)
            throws GitException {
        List<String> arguments = List.of(
                "log",
                "-z",
                "--first-parent",
                "--min-parents=1",
                "--max-count=" + MAX_TRIAL_MERGES,
                "--format=%H%x00%B",
                "--stdin");
        // Unlike an argument, standard input does not depend on the locale's encoding.
        String input = paths.stream()
                .filter(path -> !path.contains("\n"))
                .map(path -> path + "\n")
                .collect(Collectors.joining("", commit + ".." + tip + "\n--\n", ""));
        List<String> fields =
                mirror.getGit().runUnchecked(input, arguments).requireSuccess().splitFields();
        for (List<String> row : Lists.partition(fields, 2)) {
            if (merger.mergeCommit(mirror.readTreeId(row.get(0) + "^"), bases, commit)
                    .clean()) {
                ChangeId change = SquashedMessage.findChangeId(row.get(1));
                return Optional.of(
                        change != null
                                ? "change " + change
                                : "commit " + row.get(0).substring(0, SHORT_COMMIT_LENGTH));
            }
        }
        return Optional.empty();
    }
}
