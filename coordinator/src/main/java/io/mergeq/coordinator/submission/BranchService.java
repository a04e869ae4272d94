package io.mergeq.coordinator.submission;

import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.landing.MainlineRecorder;
import io.mergeq.coordinator.tasks.OpenResults;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitException;
import io.mergeq.git.GitTimeoutException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.landing.RemoteIdentity;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.BranchSubmitter;
import io.mergeq.git.submission.CommitPins;
import io.mergeq.git.submission.SubmissionProgress;
import io.mergeq.git.submission.SubmissionQueue;
import io.mergeq.git.submission.SubmissionResult;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs branch submissions on shared threads, keeps the mirror current, and deletes the pins that are no longer used or restores lost ones. */
public final class BranchService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BranchService.class);
    private static final int THREAD_COUNT = 16;
    private static final int MAX_PREFETCHED_COMMIT_COUNT = 1_000;
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(10);

    private final QueueService service;
    private final Mirror mirror;
    private final BranchSubmitter submitter;
    private final CommitPins pins;
    private final PinRepair pinRepair;
    private final MainlineRecorder recorder;
    private final SubmissionAttempts attempts;
    private final SubmissionRuns runs;
    private final RevertService reverts;
    private final OpenResults results = new OpenResults();
    private final boolean maintainsPins;
    private boolean warmedUp;
    private @Nullable Progress maintainedProgress;
    private boolean maintainedAsLeader;

    /** The values whose change gives the maintenance work. The events of builds, workers and controls give it none. */
    private record Progress(
            @Nullable String commit,
            long nextSequence,
            int undecidedCount,
            long fenceEpoch,
            @Nullable MainlineRollback rollback) {
        static Progress fromView(QueueView queue) {
            return new Progress(
                    queue.getMainline().getCommit(),
                    queue.getNextSequence(),
                    queue.countPendingAndHeldChanges(),
                    queue.getControls().fenceEpoch(),
                    queue.getMainline().getRollbacks().openRollback());
        }
    }

    BranchService(
            CoordinatorConfig config,
            QueueService service,
            Mirror mirror,
            TargetAnalyzer targets,
            CommitOptions commitOptions,
            MainlineRecorder recorder,
            ClusterHealth health,
            Executor submissionExecutor) {
        SubmissionQueue queue = new ReplicatedSubmissionQueue(service, recorder);
        this.service = service;
        this.mirror = mirror;
        this.recorder = recorder;
        this.maintainsPins = !config.repository().orElseThrow().isShadow();
        this.pins = new CommitPins(mirror, queue);
        this.pinRepair = new PinRepair(service, pins, health);
        this.submitter = new BranchSubmitter(
                mirror, targets, queue, commitOptions, config.limits().maxTargetsPerChange(), Clock.systemUTC());
        this.attempts = new SubmissionAttempts(submitter, service, submissionExecutor);
        this.runs = new SubmissionRuns(submitter, attempts, submissionExecutor);
        this.reverts = new RevertService(service, mirror, commitOptions, submitter, runs, results, submissionExecutor);
    }

    public static BranchService start(
            CoordinatorConfig config,
            QueueService service,
            Mirror mirror,
            TargetAnalyzer targets,
            CommitOptions commitOptions,
            MainlineRecorder recorder,
            ClusterHealth health,
            TaskGroup tasks,
            Executor requestExecutor) {
        BranchService branches = new BranchService(
                config,
                service,
                mirror.withLowPriority(),
                targets,
                commitOptions,
                recorder,
                health,
                tasks.createExecutor(requestExecutor, THREAD_COUNT));
        tasks.repeatAction(TaskGroup.Scope.ANY_NODE, MAINTENANCE_INTERVAL.toMillis(), branches::runMaintenance);
        return branches;
    }

    /** Starts {@link BranchSubmitter#submitBranch}, or joins the run of an equal request that is in progress. */
    public CompletableFuture<SubmissionResult> submitBranch(BranchRequest request) {
        return results.trackResult(() -> runs.submitBranch(request));
    }

    /** Starts {@link BranchSubmitter#trySubmitBranch}, for a caller that decides whether to continue after a wait. */
    public CompletableFuture<Optional<SubmissionResult>> startAttempt(
            BranchRequest request, SubmissionProgress progress, Instant qualifiedAt) {
        return results.trackResult(() -> attempts.startAttempt(request, progress, Optional.of(qualifiedAt)));
    }

    public RevertService getReverts() {
        return reverts;
    }

    /** Fails the submissions that the end of their {@link TaskGroup} has left without a result. */
    @Override
    public void close() {
        results.failAll(new ServiceUnavailableException(
                ServiceUnavailableException.Reason.UNAVAILABLE, "the queue's services are restarting"));
    }

    void runMaintenance() {
        try {
            Progress progress = service.readCopy((queue, submissions) -> Progress.fromView(queue))
                    .join();
            boolean isLeader = service.getNodeStatus().isLeader();
            boolean repairsPins = maintainsPins && pinRepair.isDue(isLeader);
            if (progress.equals(maintainedProgress) && isLeader == maintainedAsLeader && !repairsPins) {
                return;
            }

            SubmissionLog.Read state = submitter.updateIndex();
            String mainlineCommit = fetchMainline(isLeader);
            // Most of a cluster's queues may never get a change.
            if (!warmedUp
                    && (progress.nextSequence() > 0 || service.getQueueName().equals(QueueName.DEFAULT))) {
                warmedUp = true;
                submitter.warmUpCaches(mainlineCommit);
            }
            if (!isLeader) {
                recorder.pushLostCommits(Instant.now().getEpochSecond());
            }
            CommitPins.Listing listing = repairsPins || (maintainsPins && isLeader) ? pins.listPins() : null;
            if (listing != null) {
                pinRepair.runRound(listing, mainlineCommit, isLeader);
                if (isLeader) {
                    pins.deleteUnusedPins(listing);
                }
            }
            if (maintainsPins) {
                synchronizeMoveRecords(state, mainlineCommit);
            }
            if (listing != null && isLeader) {
                int rulesVersion = service.readCopy((queue, submissions) -> queue.getRulesVersion())
                        .join();
                pins.updateSharedPins(listing, /* sharesNewPins= */ rulesVersion >= RulesVersion.V5);
                prefetchCommits(listing.queue());
            }
            maintainedProgress = progress;
            maintainedAsLeader = isLeader;
        } catch (IOException | RuntimeException e) {
            LOG.warn("Repository maintenance failed and will be repeated: {}", e.getMessage());
        }
    }

    /** A cancelled change may hold a secret, so its pin is deleted even if the queue's branch is. */
    private String fetchMainline(boolean isLeader) throws GitException {
        try {
            return mirror.fetchMainline();
        } catch (GitException e) {
            if (maintainsPins && isLeader && !(e instanceof GitTimeoutException)) {
                CommitPins.Listing listing = pins.listPins();
                pins.deleteUnusedPins(listing);
                pins.updateSharedPins(listing, /* sharesNewPins= */ false);
            }
            throw e;
        }
    }

    /** Fetches the commits that other coordinators have accepted, so that their landing need not. The lander reports a missing one. */
    private void prefetchCommits(SubmissionLog.Read queue) throws GitException {
        mirror.tryFetchCommits(queue.requireSubmissions().stream()
                .limit(MAX_PREFETCHED_COMMIT_COUNT)
                .map(submission ->
                        AcceptedBranch.fromSubmission(submission).change().commit())
                .toList());
    }

    /** Pushes nothing to a repository that may be another cluster's. */
    private void synchronizeMoveRecords(SubmissionLog.Read state, String fetchedCommit) throws GitException {
        String recordedCommit = state.mainlineCommit();
        if ((state.mainlineRewritten() || state.restored())
                && !state.awaitsFence()
                && recordedCommit != null
                && RemoteIdentity.sharesHistory(mirror, recordedCommit, fetchedCommit)) {
            new MoveRecords(mirror).synchronizeRecords();
        }
    }
}
