package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import io.mergeq.codehost.Caches;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiCanceller;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.codehost.ci.CiObservation;
import io.mergeq.codehost.ci.CiObservation.Report;
import io.mergeq.codehost.ci.CiObservation.Workflow;
import io.mergeq.codehost.ci.CiReporter;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.codehost.github.GitHubPager.ObjectType;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the statuses, check runs and workflows of runs through GraphQL, where a whole batch costs one point. Thread-safe. */
final class GitHubCi implements CiHost {
    /** A run has at most two connections, and 100 connections cost one point. */
    private static final int MAX_BATCH_SIZE = 50;

    /** GitHub drops the workflow runs beyond 500 in 10 s. The rest is for pull requests, landings and other pushes. */
    private static final int MAX_WORKFLOWS_PER_PUSH = 400;

    /** Stands for the number of workflows of a run until one has been read. */
    private static final int INITIAL_WORKFLOW_COUNT = 40;

    private static final String STATUS_SELECTION =
            "status { contexts { id context state description targetUrl createdAt creator { __typename login } } }";
    private static final GitHubPager.Connection SUITES = new GitHubPager.Connection("/checkSuites", """
            checkSuites(%1$s) {
              %2$s
              nodes { databaseId status conclusion createdAt branch { name } workflowRun { databaseId event url } }
            }""");
    private static final GitHubPager.Connection CHECK_RUNS =
            new GitHubPager.Connection("/statusCheckRollup/contexts", """
            statusCheckRollup {
              contexts(%1$s) {
                %2$s
                nodes {
                  ... on CheckRun { databaseId name status conclusion detailsUrl checkSuite { databaseId app { databaseId } } }
                }
              }
            }""");

    /** The latest status of each required check of a commit. While they are unchanged, so are the earlier ones. */
    private record LatestStatuses(String commit, List<JsonNode> statuses) {}

    /** Ends the part of a read for which a limit of this class has no room. */
    private static final class DeferredReadException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final GitHubApi api;
    private final GitHubPager pager;
    private final GitHubActors actors;
    private final LostJobDetector lostJobs;
    private final CiCanceller canceller;
    private final SlidingWindowLimit queryLimit;
    private final SlidingWindowLimit restLimit;
    private final BatchSizeLimit batchLimit = new BatchSizeLimit(MAX_BATCH_SIZE);
    private final AtomicInteger maxWorkflowCount = new AtomicInteger();
    private final Cache<LatestStatuses, List<Report>> statusHistories =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(30)).build();

    /** {@code writePermits} takes the permit of one write, or returns false. */
    GitHubCi(GitHubApi api, BooleanSupplier writePermits, InstallationLimits limits) {
        this.api = api;
        this.queryLimit = limits.ciQueries;
        this.restLimit = limits.ciRestReads;
        // A batch that had to wait for the permit of a page would never be finished at the limit.
        this.pager = new GitHubPager(api, queryLimit::recordEvent);
        this.actors = new GitHubActors(api, Duration.ZERO);
        this.lostJobs = new LostJobDetector(api.repository, () -> acquirePermit(limits.ciRestReads));
        this.canceller =
                new ActionsCanceller(api.repositoryWrites, this::readObservations, writePermits, limits.ciTicker);
    }

    @Override
    public Duration getMinReadInterval() {
        return Duration.ofMinutes(1).dividedBy(InstallationLimits.MAX_CI_QUERIES_PER_MINUTE);
    }

    @Override
    public int getMaxBranchesPerPush() {
        return Integer.MAX_VALUE;
    }

    @Override
    public int getMaxRunsPerPush(CiReporter reporter) {
        int workflowCount = maxWorkflowCount.get();
        return reporter instanceof CiReporter.Actions
                ? Math.max(1, MAX_WORKFLOWS_PER_PUSH / (workflowCount == 0 ? INITIAL_WORKFLOW_COUNT : workflowCount))
                : Integer.MAX_VALUE;
    }

    @Override
    public CiCanceller getActionsCanceller() {
        return canceller;
    }

    @Override
    public Map<CiRun, CiObservation> readObservations(List<CiRun> runs) {
        Map<CiRun, CiObservation> observations = new HashMap<>();
        for (List<CiRun> batch : Lists.partition(runs, batchLimit.getSize())) {
            try {
                readBatch(batch, observations);
            } catch (DeferredReadException e) {
                break;
            } catch (CodeHostException e) {
                batchLimit.recordFailure(e, batch.size());
                throw e;
            }
        }
        return observations;
    }

    private void readBatch(List<CiRun> runs, Map<CiRun, CiObservation> observations) {
        acquirePermit(queryLimit);
        JsonNode repository = api.queryRepository(
                runs.stream()
                        .map(run -> ObjectType.COMMIT.formatQuery(run.commit(), formatSelection(run)))
                        .collect(Collectors.joining()),
                Map.of());
        Instant readAt = api.getLatestQueryTime();
        List<JsonNode> commits = Json.streamElements(repository).toList();
        for (GitHubPager.Connection connection : List.of(SUITES, CHECK_RUNS)) {
            pager.readRemainingPages(ObjectType.COMMIT, commits, connection);
        }
        for (CiRun run : runs) {
            JsonNode commit = ObjectType.COMMIT.getResult(repository, run.commit());
            List<Workflow> workflows = parseWorkflows(commit);
            maxWorkflowCount.accumulateAndGet(workflows.size(), Math::max);
            try {
                List<Workflow> corrected = workflows.stream()
                        .map(workflow -> lostJobs.cancelLostJobs(run, workflow))
                        .toList();
                observations.put(run, new CiObservation(run.commit(), readReports(run, commit), corrected, readAt));
            } catch (DeferredReadException e) {
                // The other runs may need no further request.
            }
        }
    }

    /** The suites precede the check runs, so that a completed suite has all its jobs. */
    private static String formatSelection(CiRun run) {
        if (run.reporter() instanceof CiReporter.Account) {
            return STATUS_SELECTION;
        }
        return (run.reporter() instanceof CiReporter.Actions ? SUITES.formatSelection(0, "") : "")
                + CHECK_RUNS.formatSelection(0, "");
    }

    private List<Report> readReports(CiRun run, JsonNode commit) {
        if (run.reporter() instanceof CiReporter.App) {
            return streamCheckRuns(commit)
                    .filter(check -> run.checks().contains(check.path("name").asText()))
                    .map(check -> parseCheckRun(check, new CiReporter.App(readAppId(check.path("checkSuite")))))
                    .toList();
        }
        List<JsonNode> latest = Json.streamElements(commit.at("/status/contexts"))
                .filter(status -> run.checks().contains(status.path("context").asText()))
                .toList();
        return latest.isEmpty()
                ? List.of()
                : Caches.loadValue(
                        statusHistories,
                        new LatestStatuses(run.commit(), latest),
                        () -> readStatuses(run.commit(), latest));
    }

    /** GraphQL has only the {@code latest} statuses, whoever posted them. They are appended if the REST API lags. */
    private List<Report> readStatuses(String commit, List<JsonNode> latest) {
        acquirePermit(restLimit);
        List<JsonNode> statuses = api.listPages("/commits/" + commit + "/statuses");
        for (int page = 0; page < statuses.size() / GitHubApi.PAGE_SIZE; page++) {
            restLimit.recordEvent();
        }
        List<Report> history = statuses.stream()
                .sorted(Comparator.comparingLong(status -> status.path("id").asLong()))
                .map(status -> parseStatus(status, status.at("/creator/login").asText(), "target_url"))
                .toList();
        Map<String, Report> newestByCheck =
                history.stream().collect(Collectors.toMap(Report::check, report -> report, (earlier, later) -> later));
        return Stream.concat(
                        history.stream(),
                        latest.stream()
                                .map(status -> parseStatus(
                                        status, GitHubActors.formatLogin(status.path("creator")), "targetUrl"))
                                .filter(report -> !report.equals(newestByCheck.get(report.check()))))
                .toList();
    }

    private static Report parseStatus(JsonNode status, String login, String urlField) {
        return Report.ofCommitStatus(
                status.path("context").asText(),
                login,
                Json.requireValue(status, "/state").asText(),
                status.path("description").asText(""),
                status.path(urlField).asText(""));
    }

    /** Returns 0 if GitHub hides the App. */
    private long readAppId(JsonNode suite) {
        JsonNode id = suite.at("/app/databaseId");
        return id.isNumber()
                ? id.asLong()
                : actors.readSuiteAppId(getId(suite), () -> acquirePermit(restLimit))
                        .asLong();
    }

    private static List<Workflow> parseWorkflows(JsonNode commit) {
        Map<Long, List<Report>> jobsBySuite = streamCheckRuns(commit)
                .collect(Collectors.groupingBy(
                        check -> getId(check.path("checkSuite")),
                        Collectors.mapping(
                                check -> parseCheckRun(check, new CiReporter.Actions()), Collectors.toList())));
        return Json.streamElements(commit.at(SUITES.pointer() + "/nodes"))
                .filter(suite -> suite.hasNonNull("workflowRun"))
                .map(suite -> new Workflow(
                        getId(suite.path("workflowRun")),
                        suite.at("/workflowRun/event").asText(),
                        suite.at("/branch/name").asText(),
                        parseState(suite),
                        suite.at("/workflowRun/url").asText(),
                        Instant.parse(Json.requireValue(suite, "/createdAt").asText()),
                        jobsBySuite.getOrDefault(getId(suite), List.of()),
                        /* createsJobsLate= */ true))
                .toList();
    }

    private static Stream<JsonNode> streamCheckRuns(JsonNode commit) {
        return Json.streamElements(commit.at(CHECK_RUNS.pointer() + "/nodes"))
                .filter(node -> node.has("checkSuite"))
                .sorted(Comparator.comparingLong(GitHubCi::getId));
    }

    private static Report parseCheckRun(JsonNode check, CiReporter reporter) {
        return new Report(
                check.path("name").asText(),
                reporter,
                parseState(check),
                check.path("detailsUrl").asText(""),
                Long.toString(getId(check)));
    }

    private static CheckState parseState(JsonNode execution) {
        return CheckState.parseExecution(
                execution.path("status").asText(), execution.path("conclusion").asText());
    }

    private static long getId(JsonNode object) {
        return Json.requireValue(object, "/databaseId").asLong();
    }

    private static void acquirePermit(SlidingWindowLimit limit) {
        if (!limit.tryAcquire()) {
            throw new DeferredReadException();
        }
    }
}
