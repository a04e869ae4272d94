package io.mergeq.codehost;

import java.util.Optional;

/** The part of a {@link CodeHost} that shadow mode uses. It only reads. */
public interface MergeLookup {
    /** Returns the pull request whose merge moved a branch to {@code commit}. */
    Optional<MergedPullRequest> findMergedPullRequest(String commit);
}
