package io.mergeq.git;

/** Decides when a mirror may download the whole history of its remote. */
@FunctionalInterface
public interface CloneLimiter {
    CloneLimiter NONE = GitTask::run;

    /** Waits as long as needed, and returns the result of {@code clone}. */
    GitResult runClone(GitTask<GitResult> clone) throws GitException;
}
