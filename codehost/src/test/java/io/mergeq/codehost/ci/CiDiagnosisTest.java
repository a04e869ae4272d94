package io.mergeq.codehost.ci;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.codehost.ci.CiObservation.Workflow;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class CiDiagnosisTest {
    private static final String COMMIT = "a".repeat(40);
    private static final String URL = "http://127.0.0.1/7";

    @Test
    void namesWhatWasReportedInsteadOfACheck() {
        List<SetupRequirement.Result> results = listResults(
                new CiReporter.Account("ci"),
                List.of(
                        Report.ofCommitStatus("linux", "ci", "success", "", URL),
                        Report.ofCommitStatus("windows", "other", "success", "", URL)),
                List.of());

        assertThat(results)
                .extracting(SetupRequirement.Result::error)
                .containsExactly(
                        null, "it never reported; the commit has only 'windows' from --ci-account other, 'linux'");
        assertThat(results).extracting(SetupRequirement.Result::isSatisfied).containsExactly(true, false);
    }

    @Test
    void namesTheBranchesIfNothingWasReported() {
        assertThat(listResults(new CiReporter.Actions(), List.of(), List.of()))
                .hasSize(2)
                .allSatisfy(result -> assertThat(result.error()).contains("never reported", "mergeq/build/*"));
    }

    @Test
    void linksToTheFailedWorkflowOfADeletedBranch() {
        CiReporter actions = new CiReporter.Actions();
        List<Report> jobs = List.of(
                new Report("linux", actions, CheckState.PASSED, "", "1"),
                new Report("windows", actions, CheckState.FAILED, "", "2"));
        Workflow workflow = new Workflow(1, "push", "", CheckState.FAILED, URL, Instant.EPOCH, jobs, true);

        assertThat(listResults(actions, List.of(), List.of(workflow)))
                .extracting(SetupRequirement.Result::error)
                .containsExactly(null, "its state is failed; see " + URL);
    }

    private static List<SetupRequirement.Result> listResults(
            CiReporter reporter, List<Report> reports, List<Workflow> workflows) {
        return new CiDiagnosis(
                        new CiRun("mergeq/build/b2", COMMIT, List.of("linux", "windows"), reporter, Instant.EPOCH),
                        new CiObservation(COMMIT, reports, workflows, Instant.EPOCH))
                .listResults();
    }
}
