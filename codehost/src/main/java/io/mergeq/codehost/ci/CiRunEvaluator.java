package io.mergeq.codehost.ci;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.codehost.ci.CiObservation.Workflow;
import io.mergeq.codehost.ci.CiRunState.Phase;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the state of a run from one read, without I/O or memory of earlier reads.
 *
 * <p>The result of a check is the worst of all its attempts, so neither a rerun nor the order of delivery turns a failure into
 * a pass. Its newest attempt decides whether it has ended, because a CI that loses a machine never ends the earlier one.
 */
public final class CiRunEvaluator {
    private static final Pattern PAGE_URL = Pattern.compile("https?://[^\\s\\p{Cntrl}]{1,2000}");

    private CiRunEvaluator() {}

    public static CiRunState computeState(CiRun run, CiObservation observation) {
        checkArgument(
                observation.commit().equals(run.commit()),
                "observation is of commit %s, but run has commit %s",
                observation.commit(),
                run.commit());
        List<Workflow> workflows = observation.workflows().stream()
                .filter(workflow -> run.reporter() instanceof CiReporter.Actions && workflow.isPushOf(run.branch()))
                .toList();
        List<Report> reports = Stream.concat(
                        observation.reports().stream(),
                        workflows.stream().flatMap(workflow -> workflow.jobs().stream()))
                .filter(report ->
                        report.reporter().equals(run.reporter()) && run.checks().contains(report.check()))
                .toList();
        ImmutableMap<String, CheckState> checks = Maps.toMap(
                run.checks(),
                check -> computeCheckState(reports.stream()
                        .filter(report -> report.check().equals(check))
                        .toList()));
        List<String> failedChecks = reports.stream()
                .filter(report -> report.state() == CheckState.FAILED)
                .map(Report::check)
                .distinct()
                .toList();
        // Any workflow may still create the job of an unreported check.
        boolean lacksCheck = checks.containsValue(CheckState.UNREPORTED);
        List<Workflow> relevantWorkflows = workflows.stream()
                .filter(workflow -> lacksCheck || workflow.jobs().stream().anyMatch(reports::contains))
                .toList();
        boolean ended = lacksCheck
                ? observation.hasPushEnded(relevantWorkflows)
                : checks.values().stream().allMatch(CheckState::hasEnded)
                        && relevantWorkflows.stream().allMatch(Workflow::hasEnded);
        int attemptCount = countAttempts(reports, relevantWorkflows);
        Phase phase =
                ended ? computeResult(checks, relevantWorkflows) : attemptCount > 0 ? Phase.RUNNING : Phase.NOT_STARTED;
        return new CiRunState(phase, checks, failedChecks, findUrl(reports, relevantWorkflows, phase), attemptCount);
    }

    private static CheckState computeCheckState(List<Report> reports) {
        // Buildbot announces a request under another URL than its build, and concurrently with that build's start.
        String newestAttemptId = Streams.findLast(IntStream.range(0, reports.size())
                        .filter(index -> index == reports.size() - 1
                                || reports.get(index).state() != CheckState.QUEUED)
                        .mapToObj(index -> reports.get(index).attemptId())
                        .distinct())
                .orElse("");
        // A CI retries only what did not pass, so a pending status after the attempt's pass was delivered late.
        CheckState newestState = reports.stream()
                .filter(report -> report.attemptId().equals(newestAttemptId))
                .map(Report::state)
                .reduce((earlier, later) -> earlier == CheckState.PASSED && !later.hasEnded() ? earlier : later)
                .orElse(CheckState.UNREPORTED);
        return newestState.hasEnded()
                ? reports.stream()
                        .map(Report::state)
                        .max(Comparator.naturalOrder())
                        .orElseThrow()
                : newestState;
    }

    private static Phase computeResult(Map<String, CheckState> checks, List<Workflow> workflows) {
        Collection<CheckState> states = checks.values();
        if (states.stream().allMatch(CheckState.PASSED::equals)) {
            return Phase.PASSED;
        }
        // A job that is not required can fail and thereby skip or cancel a required one.
        return states.contains(CheckState.FAILED)
                        || workflows.stream().anyMatch(workflow -> workflow.state() == CheckState.FAILED)
                ? Phase.FAILED
                : Phase.CANCELLED;
    }

    /** A workflow can be in progress while all its jobs wait for a runner, and a job can be skipped without one. */
    private static int countAttempts(List<Report> reports, List<Workflow> workflows) {
        return (int) Stream.concat(reports.stream(), workflows.stream().flatMap(workflow -> workflow.jobs().stream()))
                .filter(report ->
                        report.state().compareTo(CheckState.RUNNING) >= 0 && report.state() != CheckState.SKIPPED)
                .map(report -> List.of(report.check(), report.attemptId()))
                .distinct()
                .count();
    }

    private static @Nullable String findUrl(List<Report> reports, List<Workflow> workflows, Phase phase) {
        return Streams.concat(
                        reports.stream()
                                .filter(report -> report.state() == CheckState.FAILED)
                                .map(Report::url),
                        workflows.stream()
                                .filter(workflow -> phase != Phase.FAILED || workflow.state() == CheckState.FAILED)
                                .map(Workflow::url),
                        reports.stream()
                                .sorted(Comparator.comparing(Report::state).reversed())
                                .map(Report::url))
                .filter(PAGE_URL.asMatchPredicate())
                .findFirst()
                .orElse(null);
    }
}
