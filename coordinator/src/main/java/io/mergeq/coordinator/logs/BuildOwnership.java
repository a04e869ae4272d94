package io.mergeq.coordinator.logs;

import io.grpc.Status;
import io.mergeq.config.WorkerCredential;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.rpc.WorkerAuthenticator;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.state.Build;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Decides whether a worker's credential may supply a build's log. The ledger forgets a build's session when it releases
 * the slot, which often precedes the upload, so the sessions of finished builds come from the event log. Each method blocks
 * for a few seconds at most, and throws a {@link io.grpc.StatusRuntimeException} without a quorum. Thread-safe.
 */
final class BuildOwnership {
    private final QueueService service;
    private final RecentBuildIndex recentBuilds;

    /** How the caller relates to a build. */
    enum Relation {
        OWNS_RUNNING_BUILD,
        OWNS_FINISHED_BUILD,
        /** The build belongs to another session, has not been started, or finished long ago. */
        NONE
    }

    BuildOwnership(QueueService service, RecentBuildIndex recentBuilds) {
        this.service = service;
        this.recentBuilds = recentBuilds;
    }

    Relation findCallerRelation(BuildId id) {
        WorkerCredential caller = WorkerAuthenticator.getCaller();
        try {
            Optional<RecentBuildIndex.Owner> running = service.readState(view -> Optional.ofNullable(
                                    view.getLedger().getCluster().findRun(id))
                            .map(run -> RecentBuildIndex.Owner.of(run.getSpec())))
                    .join();
            Optional<RecentBuildIndex.Owner> owner = running.isPresent() ? running : recentBuilds.findOwner(id);
            if (owner.isEmpty() || !caller.ownsSession(owner.get().session().value())) {
                return Relation.NONE;
            }
            return running.isPresent() ? Relation.OWNS_RUNNING_BUILD : Relation.OWNS_FINISHED_BUILD;
        } catch (CompletionException | CursorExpiredException e) {
            throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
        }
    }

    /** Returns the build whose result is that of the job's {@code run}, or will be once its worker has reported it. */
    Optional<BuildId> findDecidedBuild(BuildId run, boolean runFailed) {
        try {
            Optional<BuildId> parent = recentBuilds.findOwner(run).flatMap(RecentBuildIndex.Owner::parent);
            if (parent.isEmpty()) {
                return parent;
            }
            Optional<BuildRecord> running = findRunningBuild(parent.get());
            boolean isDeciding = running.isPresent()
                    ? isDecidingRun(running.get().jobs(), run, runFailed)
                    : recentBuilds.findDecidingRun(parent.get()).equals(Optional.of(run));
            return isDeciding ? parent : Optional.empty();
        } catch (CompletionException | CursorExpiredException e) {
            throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
        }
    }

    private static boolean isDecidingRun(List<JobStatus> jobs, BuildId run, boolean runFailed) {
        return runFailed
                ? jobs.stream().anyMatch(job -> run.equals(job.run()))
                : jobs.stream().allMatch(job -> run.equals(job.run()) || job.result() == BuildResult.PASSED);
    }

    private Optional<BuildRecord> findRunningBuild(BuildId id) {
        return service.readState(view -> view.getCluster().getQueues().stream()
                        .flatMap(queue -> Stream.ofNullable(queue.getLedger().findChargedBuild(id)))
                        .findFirst()
                        .map(Build::getRecord))
                .join();
    }
}
