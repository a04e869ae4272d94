package io.mergeq.codehost.ci;

import io.mergeq.codehost.SetupRequirement;
import io.mergeq.config.CiCancellation;
import io.mergeq.config.CiConfig;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** What the team's CI needs on every code host. */
public final class CiSetup {
    /** The branches of runs have this prefix, followed by a slash. */
    public static final String BRANCH_DIRECTORY = "mergeq/build";

    /** The branch of no run, to which the same rules apply. */
    public static final String SAMPLE_BRANCH = BRANCH_DIRECTORY + "/b0";

    private CiSetup() {}

    /** Returns the requirements on the CI system itself. */
    public static Stream<SetupRequirement> listRequirements(CiHost host, CiConfig config) {
        CiClient client = CiClient.create(host, config);
        // No CI knows this run, so its cancellation only reads.
        CiRun run = new CiRun(SAMPLE_BRANCH, "1".repeat(40), List.of("sample"), client.reporter(), Instant.now());
        return config.cancellation().stream()
                .filter(CiCancellation.Buildbot.class::isInstance)
                .map(buildbot -> new SetupRequirement(
                        "the Buildbot at " + ((CiCancellation.Buildbot) buildbot).url() + " lists its builds to mergeq",
                        () -> !client.canceller().cancelRuns(List.of(run)).isEmpty(),
                        null));
    }
}
