package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.InstalledPrograms;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TeamCiIT {
    @Test
    void pullRequestsGetTheirVerdictsFromBuildbotWhileEachServerIsKilled() {
        InstalledPrograms.requireProgram("gitea");
        InstalledPrograms.requireProgram("buildbot");

        assertThat(runScenario(
                        "--pull-requests=5",
                        "--rate=3600",
                        "--budget=3",
                        "--check-s=1",
                        "--fault-interval-s=4",
                        "--ci-outage-s=3"))
                .contains("all 5 pull requests reached their expected states", "all 3 landings");
    }

    /** Returns the report of a run in which every check holds. */
    static String runScenario(String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, /* autoFlush= */ true);
        int exitStatus = new CommandLine(new TeamCiCommand())
                .setOut(writer)
                .setErr(writer)
                .execute(arguments);
        assertThat(exitStatus).as("%s", output).isZero();
        return output.toString();
    }
}
