package io.mergeq.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.Verification;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RequiresSandbox
class GitFaultsIT {
    @Test
    void plantedBranchesGetTheirVerdictsWhileNodesAreKilledAndPaused(@TempDir Path directory) {
        Verification verification = FaultTestProcess.runFaultTest(
                        "git", "--branches", 25, "--seed", 1, "--data-dir", directory, "--json")
                .assertSuccess()
                .parseJson(Verification.class);

        assertThat(verification.checks())
                .filteredOn(check -> check.status() == CheckResult.Status.HOLDS)
                .extracting(CheckResult::promise)
                .contains("slots", "budget", "cleanup", "verdicts", "logs", "linear", "commits", "builds", "recovery");
    }
}
