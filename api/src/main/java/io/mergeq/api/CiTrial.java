package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A build of the mainline alone that tests the set-up of the team's CI. It has one run, and its result decides nothing.
 *
 * @param checks the checks that {@code run} requires
 * @param jobs the names of all required jobs that run on the team's CI, starting with this trial's
 */
public record CiTrial(String build, String run, List<String> checks, List<String> jobs) {
    /**
     * A request for a trial. Each request starts one.
     *
     * @param job the job to run; by default the first that runs on the team's CI
     * @param checks the answer is {@code unavailable} until the queue requires these, as just after a restart with new settings
     */
    public record Request(@Nullable String job, @Nullable List<String> checks) {}
}
