package io.mergeq.git.submission;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A branch and the mainline, as one fetch found them.
 *
 * @param commits the commits that {@code tip} reaches and {@code mainlineCommit} does not, parents first
 */
record FetchedBranch(String name, Commit tip, String mainlineCommit, List<String> mergeBases, List<Commit> commits) {
    record Commit(String id, List<String> parents, String author, String authorTime, String subject) {}

    Set<String> collectCommitIds() {
        return commits.stream().map(Commit::id).collect(Collectors.toSet());
    }
}
