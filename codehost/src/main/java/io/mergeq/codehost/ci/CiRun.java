package io.mergeq.codehost.ci;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Instant;
import java.util.List;

/**
 * A run on the team's CI.
 *
 * @param branch the name without {@code refs/heads/}
 * @param commit the tip of {@code branch}, which no other run has
 * @param checks the names of the required checks. On Actions, these are names of jobs
 * @param reporter the only source whose results count
 * @param createdAt a time before the push of {@code branch}, which bounds searches in the history of a CI
 */
public record CiRun(String branch, String commit, List<String> checks, CiReporter reporter, Instant createdAt) {
    public CiRun {
        checkArgument(commit.matches("[0-9a-f]{40}"), "commit must be 40 hexadecimal digits, but is %s", commit);
        checkArgument(!checks.isEmpty(), "checks of branch %s must not be empty", branch);
        checks = List.copyOf(checks);
    }
}
