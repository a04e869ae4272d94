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
        return config.cancellation().stream()
                .filter(CiCancellation.Buildbot.class::isInstance)
                .map(buildbot -> new SetupRequirement(
                        "the Buildbot at " + ((CiCancellation.Buildbot) buildbot).url() + " lists its builds to mergeq",
                        () -> {
                            probeCi(host, config);
                            return true;
                        },
                        null));
    }

    /** Returns whether the CI has an API apart from the code host's, which can be read without an effect. */
    public static boolean canProbe(CiConfig config) {
        return config.cancellation()
                .filter(CiCancellation.Buildbot.class::isInstance)
                .isPresent();
    }

    /** Throws a {@link io.mergeq.codehost.CodeHostException} unless the CI, for which {@link #canProbe} must hold, answers. */
    public static void probeCi(CiHost host, CiConfig config) {
        CiClient client = CiClient.create(host, config);
        client.canceller()
                .findEndedRuns(List.of(
                        new CiRun(SAMPLE_BRANCH, "1".repeat(40), List.of("sample"), client.reporter(), Instant.now())));
    }
}
