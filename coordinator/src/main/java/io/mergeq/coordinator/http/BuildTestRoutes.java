package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BuildTests;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.TestUploadResult;
import io.mergeq.api.TextChecks;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.logs.BuildTestStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.testreports.InvalidReportException;
import io.mergeq.testreports.ReportLimits;
import io.mergeq.testreports.ReportSummaries;
import io.mergeq.testreports.TargetOutcome;
import io.mergeq.testreports.TargetReport;
import io.mergeq.testreports.TestReportReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads the test reports of a build, and receives those of a run on the team's CI. An upload is evidence, and passes no target. */
final class BuildTestRoutes {
    /** Each request can hold a few MiB of parsed results. */
    private static final int MAX_CONCURRENT_REQUESTS = 16;

    /** The limit on a request's body bounds the bytes. */
    private static final ReportLimits UPLOAD_LIMITS = new ReportLimits(Long.MAX_VALUE, 1, 64, 50_000, 4 << 20, 4 << 20);

    private final QueueService service;
    private final QueueAccess access;
    private final BuildTestStore store;
    private final RequestLimit reads = new RequestLimit(MAX_CONCURRENT_REQUESTS, "reads of test reports");
    private final RequestLimit uploads = new RequestLimit(MAX_CONCURRENT_REQUESTS, "uploads of test reports");

    BuildTestRoutes(QueueService service, QueueAccess access, BuildTestStore store) {
        this.service = service;
        this.access = access;
        this.store = store;
    }

    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/builds/{id}/tests", this::readTests);
        router.addUpload("/v1/builds/{id}/tests", this::uploadTests);
        router.addUpload("/v1/builds/{id}/test-reports", this::uploadXml, "target", "messages");
    }

    private BuildTests readTests(ApiCall call) {
        BuildId build = call.getBuildId();
        reads.acquirePermit();
        try {
            return store.findTests(build)
                    .filter(tests -> access.isBuildReadable(call, build))
                    .orElseThrow(() -> new ApiException(
                            ErrorCode.NOT_FOUND,
                            "build " + build
                                    + " has no test reports: it has not ended or wrote none, or they have expired"));
        } catch (IOException e) {
            throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
        } finally {
            reads.releasePermit();
        }
    }

    private TestUploadResult uploadTests(ApiCall call) {
        BuildId run = requireCiRun(call);
        BuildTests tests = call.readBody(BuildTests.class);
        return addReports(run, () -> ReportSummaries.fromBuildTests(tests), tests.omittedCount());
    }

    private TestUploadResult uploadXml(ApiCall call) {
        BuildId run = requireCiRun(call);
        String target = call.findParameter("target");
        if (target != null) {
            TextChecks.checkLine("target", target, ApiLimits.MAX_TARGET_LENGTH);
        }
        byte[] body = call.readRawBody();
        // A message can have the CI's secrets, which no coordinator knows.
        boolean keepsMessages = "true".equals(call.findParameter("messages"));
        return addReports(
                run,
                () -> List.of(parseReport(Objects.toString(target, ""), body)
                        .mapMessages(message -> keepsMessages ? message : "")),
                0);
    }

    private static TargetReport parseReport(String target, byte[] body) {
        try {
            return new TargetReport(
                    target,
                    TargetOutcome.UNREPORTED,
                    TestReportReader.readStream("upload", new ByteArrayInputStream(body), UPLOAD_LIMITS)
                            .results());
        } catch (InvalidReportException e) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
        }
    }

    private TestUploadResult addReports(BuildId run, Supplier<List<TargetReport>> parser, int omittedCount) {
        uploads.acquirePermit();
        try {
            List<TargetReport> reports = parser.get();
            List<FailedTest> failures = ReportSummaries.listFailedTests(ReportSummaries.removePassedTargets(reports));
            if (!failures.isEmpty()
                    && service.executeCommand(new Command.ReportFailures(run, WorkerSession.TEAM_CI.id(), failures))
                            .join()
                            .isPresent()) {
                reportLateFailures(run, failures);
            }
            List<FailedTest> toleratedFailures = ReportSummaries.listToleratedFailures(reports);
            if (!toleratedFailures.isEmpty()) {
                findQueue(cluster -> Optional.ofNullable(cluster.getLedger().findRun(run)))
                        .ifPresent(queue -> queue.executeCommand(new Command.RecordCiUpload(run, toleratedFailures))
                                .join());
            }
            BuildTests tests = ReportSummaries.toBuildTests(reports);
            store.addTests(run, tests.mergeResults(new BuildTests(List.of(), List.of(), omittedCount, null)));
            return new TestUploadResult(
                    run.toString(),
                    reports.stream().mapToInt(report -> report.tests().size()).sum(),
                    failures.size());
        } catch (IOException e) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "cannot store the test reports of run " + run + ": " + e);
        } finally {
            uploads.releasePermit();
        }
    }

    /** Amends the build of {@code run}, which already has its result. If its change has a verdict too, the reports are only stored. */
    private void reportLateFailures(BuildId run, List<FailedTest> failures) {
        findQueue(cluster -> findSuccessor(cluster, run))
                .ifPresent(queue -> queue.readCopy((view, submissions) -> findFailedChange(view, run))
                        .join()
                        .ifPresent(change -> queue.executeCommand(new Command.ReportLateFailures(change, run, failures))
                                .join()));
    }

    /** Returns the queue of the run that {@code selector} finds, unless the rules version lacks the commands for uploads. */
    private Optional<QueueService> findQueue(Function<ClusterView, Optional<Run>> selector) {
        return service.readState(view -> selector.apply(view.getCluster())
                        .filter(run -> view.getRulesVersion() >= RulesVersion.V6)
                        .map(run -> run.getLedger().getQueue()))
                .join()
                .map(service::forQueue);
    }

    private static Optional<ChangeId> findFailedChange(QueueView queue, BuildId run) {
        return queue.getPendingAndHeldChanges().stream()
                .filter(change -> change.getConclusiveBuilds().stream()
                        .anyMatch(build -> build.getRecord().findFailedJob(run) != null))
                .map(PendingChange::getId)
                .findFirst();
    }

    private BuildId requireCiRun(ApiCall call) {
        BuildId run = call.getBuildId();
        return service.readState(view -> findRepositoryOfCiRun(view.getCluster(), run))
                .join()
                .filter(call.getRights()::canUploadReports)
                .map(repository -> run)
                .orElseThrow(() -> new ApiException(
                        ErrorCode.NOT_FOUND,
                        run + " is no unfinished run on the team's CI of a repository of user " + call.getUserName()
                                + "; upload the reports before the pipeline's checks end"));
    }

    private static Optional<String> findRepositoryOfCiRun(ClusterView cluster, BuildId id) {
        return Optional.ofNullable(cluster.getLedger().findRun(id))
                .or(() -> findSuccessor(cluster, id))
                .filter(run -> !run.getSpec().hasSession())
                .map(run -> cluster.findQueue(run.getLedger().getQueue()))
                .map(queue -> queue.getSettings().repository());
    }

    /** Finds the run that holds the slot of run {@code id}, whose result was decided while some of its checks were open. */
    private static Optional<Run> findSuccessor(ClusterView cluster, BuildId id) {
        return cluster.getQueues().stream()
                .flatMap(queue -> queue.getLedger().listCiRuns().stream())
                .filter(run -> {
                    CiBranch branch = run.getRecord().ciBranch();
                    return branch != null && branch.id().equals(id);
                })
                .findFirst();
    }
}
