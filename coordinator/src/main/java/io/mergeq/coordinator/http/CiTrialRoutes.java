package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.CiTrial;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.QueueView;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Starts a run of the mainline on the team's CI. It is an ordinary check, so it holds a slot of the budget. */
record CiTrialRoutes(QueueAccess access) {
    private static final AttributionCheck.Purpose PURPOSE = AttributionCheck.Purpose.CI_TEST;

    void registerRoutes(ApiRouter router) {
        router.addPost("/v1/ci-trials", this::startTrial, "queue");
    }

    private CiTrial startTrial(ApiCall call) {
        QueueService service = access.openBranchQueue(call, Level.ADMINISTER).service();
        CiTrial.Request request = call.readBody(CiTrial.Request.class);
        List<RequiredJob> jobs =
                service.readState(queue -> queue.getLedger().getJobs().getRequiredJobs()).join().stream()
                        .filter(RequiredJob::runsOnTeamCi)
                        .sorted(Comparator.comparing(job -> !job.name().equals(request.job())))
                        .toList();
        List<String> checks =
                jobs.stream().flatMap(job -> job.checks().stream()).toList();
        if (request.checks() != null && !checks.containsAll(request.checks())) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the queue requires the checks " + checks + ", and not yet " + request.checks());
        } else if (jobs.isEmpty()
                || (request.job() != null && !jobs.get(0).name().equals(request.job()))) {
            throw ApiException.forField(
                    "job",
                    "must be a required job with checks, but the queue has "
                            + (jobs.isEmpty() ? "none" : "only others"));
        }
        RequiredJob job = jobs.get(0);
        service.executeCommand(new AttributionCommand.FundCheck(
                        PURPOSE, List.of(ChangeSpec.ALL_TARGETS), ChangeId.MAINLINE, SessionId.NONE, job.name()))
                .join()
                .ifPresent(rejection -> {
                    throw rejection.reason() == Rejection.Reason.NO_FREE_SLOT
                            ? new ApiException(ErrorCode.UNAVAILABLE, "the budget has no free slot for a trial run")
                            : Commands.convertRejection(rejection);
                });
        List<String> jobNames = jobs.stream().map(RequiredJob::name).toList();
        return service.readState(queue -> findLatestTrial(queue, job)
                        .map(build -> new CiTrial(
                                build.getId().toString(),
                                build.getRuns().get(0).getId().toString(),
                                job.checks(),
                                jobNames)))
                .join()
                .orElseThrow(() -> new ApiException(ErrorCode.UNAVAILABLE, "the trial run was cancelled at once"));
    }

    private static Optional<Build> findLatestTrial(QueueView queue, RequiredJob job) {
        return queue.getAttribution().getRunningChecks().stream()
                .filter(check -> check.purpose() == PURPOSE && Objects.equals(check.job(), job.name()))
                .flatMap(check -> Stream.ofNullable(queue.getLedger().findChargedBuild(check.build())))
                .filter(build -> !build.getRuns().isEmpty())
                .max(Comparator.comparingLong(build -> build.getId().value()));
    }
}
