package io.mergeq.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.git.testing.RequiresSandbox;
import org.junit.jupiter.api.Test;

@RequiresSandbox
class GroupsIT {
    /** Plain batching of a full queue always forms groups, whereas the default policy decides by the load that it measures. */
    @Test
    void pullRequestsReachTheirStatesInGroupsAndEveryPushIsTested() {
        InstalledPrograms.requireProgram("gitea");

        String output = FaultTestProcess.runFaultTest(
                        "groups",
                        "--pull-requests=10",
                        "--budget=2",
                        "--build-s=1",
                        "--max-builds=1000",
                        "--queue-first",
                        "--cluster-option=--coordinators=1",
                        "--cluster-option=--policy=batch")
                .assertSuccess()
                .standardOutput();

        assertThat(output).contains("all 10 pull requests reached their expected states", "speculative group");
    }
}
