package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.faults.pulls.github.GitHubServer;
import org.junit.jupiter.api.Test;

/** GitHub's limit of pushes makes each further run take 22 s, so defects and faults are left to {@code fault-tests/run team-ci --github}. */
class GitHubTeamCiIT {
    @Test
    void pullRequestLandsFromActionsWithinTheLimits() {
        assumeTrue(
                System.getenv(GitHubServer.PACKAGES_VARIABLE) != null || "true".equals(System.getenv("CI")),
                GitHubServer.PACKAGES_VARIABLE + " is not set");

        assertThat(TeamCiIT.runScenario(
                        "--github",
                        "--pull-requests=1",
                        "--budget=2",
                        "--check-s=0",
                        "--fault-interval-s=0",
                        "--cluster-option=--coordinators=1"))
                .contains("all 1 landings", "pushes per minute");
    }
}
