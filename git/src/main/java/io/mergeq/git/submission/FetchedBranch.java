package io.mergeq.git.submission;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A branch and the mainline, as one fetch found them.
 *
 * @param commits the commits that {@code tip} reaches and {@code mainlineCommit} does not, parents first
 */
record FetchedBranch(String name, Commit tip, String mainlineCommit, List<Commit> commits) {
    record Commit(String id, List<String> parents, String author, String subject) {}

    /** Returns its name and its commits. Only a change that has one of these affects its stack. */
    List<String> listKeys() {
        return Stream.concat(Stream.of(name), commits.stream().map(Commit::id)).toList();
    }

    Set<String> collectCommitIds() {
        return commits.stream().map(Commit::id).collect(Collectors.toSet());
    }
}
