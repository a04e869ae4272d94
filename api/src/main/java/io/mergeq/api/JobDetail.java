package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * One required job of a build.
 *
 * @param run the id of the job's log; absent, like {@code worker}, until the job has a slot
 * @param jobUrl the page of the CI job that runs it. For a launcher's job, it is absent until that has finished
 */
public record JobDetail(
        String name,
        State state,
        @Nullable String run,
        @Nullable String worker,
        @Nullable String jobUrl) {
    /** A job whose build ends first counts as cancelled. */
    public enum State {
        WAITING,
        RUNNING,
        PASSED,
        FAILED,
        CANCELLED,
        LOST
    }
}
