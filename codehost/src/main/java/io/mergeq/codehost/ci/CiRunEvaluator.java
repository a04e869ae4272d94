package io.mergeq.codehost.ci;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import io.mergeq.codehost.ci.CiObservation.Continuation;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.codehost.ci.CiObservation.Workflow;
import io.mergeq.codehost.ci.CiRunState.Phase;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the state of a run from one read and the recorded states of its checks, without I/O.
 *
 * <p>The result of a check is the worst of all its attempts, so neither a rerun nor the order of delivery turns a failure into
 * a pass. Its newest attempt decides whether it has ended, because a CI that loses a machine never ends the earlier one.
 */
public final class CiRunEvaluator {
    private static final Pattern PAGE_URL = Pattern.compile("https?://[^\\s\\p{Cntrl}]{1,2000}");

    private CiRunEvaluator() {}

    /** Computes the state of a run that has no record. */
    public static CiRunState computeState(CiRun run, CiObservation observation) {
        return computeState(run, observation, Map.of());
    }

    /** {@code recordedChecks} has the states after earlier reads, which a host may have overwritten or lost. */
    public static CiRunState computeState(
            CiRun run, CiObservation observation, Map<String, CheckState> recordedChecks) {
        checkArgument(
                observation.commit().equals(run.commit()),
                "observation is of commit %s, but run has commit %s",
                observation.commit(),
                run.commit());
        boolean usesActions = run.reporter() instanceof CiReporter.Actions;
        List<Workflow> workflows = observation.workflows().stream()
                .filter(workflow -> usesActions && workflow.isPushOf(run.branch()))
                .toList();
        List<Report> reports = Stream.concat(
                        observation.reports().stream(),
                        workflows.stream().flatMap(workflow -> workflow.listConclusiveJobs().stream()))
                .filter(report ->
                        report.reporter().equals(run.reporter()) && run.checks().contains(report.check()))
                .toList();
        Map<String, CheckState> openJobs = listOpenJobs(workflows);
        Map<String, CheckState> checks = new LinkedHashMap<>();
        Continuation continuation = Continuation.NONE;
        boolean hasRestartedCheck = false;
        for (String check : run.checks()) {
            List<Report> ownReports = selectReports(reports, check);
            List<Report> newestAttempt = selectNewestAttempt(ownReports);
            CheckState activity = usesActions ? computeJobActivity(ownReports) : computeActivity(newestAttempt);
            CheckState recorded = recordedChecks.getOrDefault(check, CheckState.UNREPORTED);
            CheckState state = recorded.applyObservation(computeCheckState(ownReports, activity));
            checks.put(check, state);
            hasRestartedCheck |= (state == CheckState.FAILED || state == CheckState.CANCELLED)
                    && (activity.isOpen()
                            || newestAttempt.stream().anyMatch(report -> report.state() == CheckState.PASSED));
            if (activity.isOpen() || state.isOpen()) {
                openJobs.put(check, activity.isOpen() ? activity : state);
            }
            continuation = Comparators.max(continuation, findContinuation(newestAttempt));
        }
        // Any workflow may still create the job of an unreported check.
        boolean lacksCheck = checks.containsValue(CheckState.UNREPORTED);
        List<Workflow> relevantWorkflows = workflows.stream()
                .filter(workflow -> lacksCheck
                        || workflow.jobs().stream().anyMatch(job -> run.checks().contains(job.check())))
                .toList();
        boolean lacksWorkflows = usesActions && workflows.isEmpty();
        if (lacksWorkflows && !lacksCheck) {
            openJobs.put("(a workflow that the host no longer lists)", CheckState.RUNNING);
        }
        boolean hasAllJobs = !lacksWorkflows && workflows.stream().allMatch(Workflow::hasAllJobs);
        boolean hasEnded = openJobs.isEmpty() && (!lacksCheck || observation.hasPushEnded(workflows));
        boolean isDecided = hasEnded
                || checks.containsValue(CheckState.FAILED)
                || (hasAllJobs && checks.values().stream().allMatch(CheckState.PASSED::equals));
        Phase result = isDecided ? computeResult(checks, relevantWorkflows) : null;
        int attemptCount = countAttempts(reports, workflows);
        Phase progress = attemptCount > 0 ? Phase.RUNNING : Phase.NOT_STARTED;
        return new CiRunState(
                hasEnded ? Objects.requireNonNull(result) : progress,
                result,
                checks,
                openJobs,
                findUrl(reports, relevantWorkflows, result),
                attemptCount,
                hasRestartedCheck,
                continuation);
    }

    /** Returns the reports whose builds may continue although they have failed, and those of the checks that are open. */
    static List<Report> listStoppableReports(CiRun run, CiObservation observation) {
        Map<String, CheckState> openJobs = computeState(run, observation).openJobs();
        List<Report> reports = observation.reports().stream()
                .filter(report -> run.reporter().equals(report.reporter()))
                .toList();
        return run.checks().stream()
                .flatMap(check -> {
                    List<Report> ownReports = selectReports(reports, check);
                    if (openJobs.containsKey(check)) {
                        return ownReports.stream();
                    }
                    List<Report> attempt = selectNewestAttempt(ownReports);
                    return findContinuation(attempt) == Continuation.NONE ? Stream.empty() : attempt.stream();
                })
                .toList();
    }

    private static List<Report> selectReports(List<Report> reports, String check) {
        return reports.stream().filter(report -> report.check().equals(check)).toList();
    }

    /** An open workflow without an open job waits, as for a concurrency group or for the creation of its next job. */
    private static Map<String, CheckState> listOpenJobs(List<Workflow> workflows) {
        Map<String, CheckState> openJobs = new LinkedHashMap<>();
        for (Workflow workflow : workflows) {
            List<Report> jobs =
                    workflow.jobs().stream().filter(job -> job.state().isOpen()).toList();
            jobs.forEach(job -> openJobs.merge(job.check(), job.state(), Comparators::min));
            if (jobs.isEmpty() && !workflow.hasEnded()) {
                openJobs.put("(next job of workflow " + workflow.id() + ")", CheckState.QUEUED);
            }
        }
        return openJobs;
    }

    /** Jobs with one name execute independently, so each of them must end. */
    private static CheckState computeJobActivity(List<Report> jobs) {
        return jobs.stream().map(Report::state).min(Comparator.naturalOrder()).orElse(CheckState.UNREPORTED);
    }

    /** Buildbot announces a request under another URL than its build, and concurrently with that build's start. */
    private static List<Report> selectNewestAttempt(List<Report> allReports) {
        List<Report> reports = removeLateAnnouncements(allReports);
        String newestAttemptId = Streams.findLast(IntStream.range(0, reports.size())
                        .filter(index -> index == reports.size() - 1
                                || reports.get(index).state() != CheckState.QUEUED)
                        .mapToObj(index -> reports.get(index).attemptId())
                        .distinct())
                .orElse("");
        return reports.stream()
                .filter(report -> report.attemptId().equals(newestAttemptId))
                .toList();
    }

    /**
     * A CI retries only what did not pass, and one that announces a retry has announced the first attempt too. Any other announcement
     * that follows the end of an attempt was delivered late.
     */
    private static List<Report> removeLateAnnouncements(List<Report> reports) {
        List<Report> timelyReports = new ArrayList<>();
        CheckState latestState = CheckState.UNREPORTED;
        boolean wasAnnounced = false;
        for (Report report : reports) {
            boolean isAnnouncement = report.state() == CheckState.QUEUED;
            if (!isAnnouncement || !latestState.hasEnded() || (wasAnnounced && latestState != CheckState.PASSED)) {
                timelyReports.add(report);
                latestState = report.state();
            }
            wasAnnounced |= isAnnouncement;
        }
        return timelyReports;
    }

    /** A pending status after the attempt's pass was delivered late. */
    private static CheckState computeActivity(List<Report> attempt) {
        return attempt.stream()
                .map(Report::state)
                .reduce((earlier, later) -> earlier == CheckState.PASSED && !later.hasEnded() ? earlier : later)
                .orElse(CheckState.UNREPORTED);
    }

    private static CheckState computeCheckState(List<Report> reports, CheckState activity) {
        CheckState worstState = reports.stream()
                .map(Report::state)
                .max(Comparator.naturalOrder())
                .orElse(CheckState.UNREPORTED);
        return activity.hasEnded() || worstState == CheckState.FAILED ? worstState : activity;
    }

    /** A CI that posts a failure early posts another result at the end. */
    private static Continuation findContinuation(List<Report> attempt) {
        List<Report> results =
                attempt.stream().filter(report -> report.state().hasEnded()).toList();
        return results.size() == 1 ? results.get(0).continuation() : Continuation.NONE;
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

    private static @Nullable String findUrl(List<Report> reports, List<Workflow> workflows, @Nullable Phase result) {
        return Streams.concat(
                        reports.stream()
                                .filter(report -> report.state() == CheckState.FAILED)
                                .map(Report::url),
                        workflows.stream()
                                .filter(workflow -> result != Phase.FAILED || workflow.state() == CheckState.FAILED)
                                .map(Workflow::url),
                        reports.stream()
                                .sorted(Comparator.comparing(Report::state).reversed())
                                .map(Report::url))
                .filter(PAGE_URL.asMatchPredicate())
                .findFirst()
                .orElse(null);
    }
}
