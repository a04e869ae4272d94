package io.mergeq.codehost.ci;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.codehost.ci.CiObservation.Workflow;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says for each check of a trial {@code run} what an administrator must correct, from all that was reported on its commit. */
public record CiDiagnosis(CiRun run, CiObservation observation) {
    private static final int MAX_LISTED_COUNT = 20;

    public CiRunState computeState() {
        // GitHub names no branch once the queue has deleted it.
        List<Workflow> workflows = Lists.transform(
                observation.workflows(),
                workflow -> new Workflow(
                        workflow.id(),
                        workflow.event(),
                        workflow.branch().isEmpty() ? run.branch() : workflow.branch(),
                        workflow.state(),
                        workflow.url(),
                        workflow.createdAt(),
                        workflow.jobs(),
                        workflow.createsJobsLate()));
        return CiRunEvaluator.computeState(
                run, new CiObservation(observation.commit(), observation.reports(), workflows, observation.readAt()));
    }

    /** Returns one result for each check of the run. */
    public List<SetupRequirement.Result> listResults() {
        CiRunState state = computeState();
        return run.checks().stream()
                .map(check -> {
                    CheckState checkState =
                            Objects.requireNonNull(state.checks().get(check));
                    String requirement = describeRequirement(check, run.branch());
                    if (checkState == CheckState.PASSED) {
                        return new SetupRequirement.Result(requirement, SetupRequirement.State.OK, null);
                    }
                    return new SetupRequirement.Result(
                            requirement,
                            SetupRequirement.State.MISSING,
                            checkState == CheckState.UNREPORTED
                                    ? "it never reported; " + explainAbsence(check)
                                    : "its state is " + Ascii.toLowerCase(checkState.name())
                                            + (state.url() == null ? "" : "; see " + state.url()));
                })
                .toList();
    }

    /** Returns one line with the state of each check. */
    public static String formatStates(Map<String, CheckState> states) {
        return states.entrySet().stream()
                .map(entry -> entry.getKey() + ": "
                        + Ascii.toLowerCase(entry.getValue().name()))
                .collect(Collectors.joining(", "));
    }

    public static String describeRequirement(String check, String branch) {
        return "the check " + check + " passes on the mainline, in branch " + branch;
    }

    private String explainAbsence(String check) {
        List<Report> reports = Stream.concat(
                        observation.reports().stream(),
                        observation.workflows().stream().flatMap(workflow -> workflow.jobs().stream()))
                .filter(report -> !report.check().equals(CodeHost.STATUS_NAME))
                .toList();
        if (reports.isEmpty()) {
            return "the commit has no result from " + formatOption(run.reporter())
                    + ", so check that option, and that the pipeline builds " + CiSetup.BRANCH_DIRECTORY
                    + "/* without a path filter";
        }
        return "the commit has only "
                + String.join(
                        ", ",
                        reports.stream()
                                .sorted(Comparator.comparing(
                                        report -> !report.check().equals(check)))
                                .map(report -> "'" + report.check() + "'"
                                        + (report.reporter().equals(run.reporter())
                                                ? ""
                                                : " from " + formatOption(report.reporter())))
                                .distinct()
                                .limit(MAX_LISTED_COUNT)
                                .toList());
    }

    /** Returns the option of {@code mergeq connect} that selects {@code reporter}. */
    private static String formatOption(CiReporter reporter) {
        if (reporter instanceof CiReporter.Account account) {
            // The statuses of Gitea Actions have no creator.
            return account.login().isEmpty() ? "--ci-actions" : "--ci-account " + account.login();
        }
        return reporter instanceof CiReporter.App app ? "--ci-app-id " + app.id() : "--ci-actions";
    }
}
