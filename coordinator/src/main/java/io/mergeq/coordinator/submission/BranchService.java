package io.mergeq.coordinator.submission;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.landing.MainlineRecorder;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Mirror;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.BranchSubmitter;
import io.mergeq.git.submission.CommitPins;
import io.mergeq.git.submission.SubmissionQueue;
import io.mergeq.git.submission.SubmissionResult;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.loop.PeriodicTask;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs branch submissions on a bounded pool of threads, keeps the mirror current, and on the leader deletes the pins that are no longer used. */
public final class BranchService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BranchService.class);
    private static final int THREAD_COUNT = 16;
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(10);

    private final QueueService service;
    private final Mirror mirror;
    private final BranchSubmitter submitter;
    private final CommitPins pins;
    private final SubmissionRuns runs;
    private final ExecutorService submissionExecutor =
            Executors.newFixedThreadPool(THREAD_COUNT, createThreadFactory("mergeq-submit-%d"));
    private final ScheduledExecutorService maintenanceExecutor =
            Executors.newSingleThreadScheduledExecutor(createThreadFactory("mergeq-repository"));
    private final boolean deletesPins;
    private boolean warmedUp;
    private long maintainedEventSequence = -1;
    private boolean maintainedAsLeader;

    BranchService(
            CoordinatorConfig config,
            QueueService service,
            Mirror mirror,
            TargetAnalyzer targets,
            CommitOptions commitOptions,
            MainlineRecorder recorder) {
        SubmissionQueue queue = new ReplicatedSubmissionQueue(service, recorder);
        this.service = service;
        this.mirror = mirror;
        this.deletesPins = !config.repository().orElseThrow().isShadow();
        this.pins = new CommitPins(mirror, queue);
        this.submitter = new BranchSubmitter(
                mirror,
                targets,
                queue,
                commitOptions,
                config.limits().maxTargetsPerChange(),
                config.repository().orElseThrow().targetTimeout(),
                Clock.systemUTC());
        this.runs = new SubmissionRuns(submitter, submissionExecutor);
    }

    public static BranchService start(
            CoordinatorConfig config,
            QueueService service,
            Mirror mirror,
            TargetAnalyzer targets,
            CommitOptions commitOptions,
            MainlineRecorder recorder) {
        BranchService branches =
                new BranchService(config, service, mirror.withLowPriority(), targets, commitOptions, recorder);
        PeriodicTask.scheduleTask(
                branches.maintenanceExecutor, 0, MAINTENANCE_INTERVAL.toMillis(), branches::runMaintenance);
        return branches;
    }

    /** Starts {@link BranchSubmitter#submitBranch}, or joins the run of an equal request that is in progress. */
    public Future<SubmissionResult> submitBranch(BranchRequest request) {
        return runs.submitBranch(request);
    }

    @Override
    public void close() {
        submissionExecutor.shutdownNow();
        maintenanceExecutor.shutdownNow();
    }

    void runMaintenance() {
        try {
            long eventSequence = service.getHistory().getLastEventSequence();
            boolean isLeader = service.getNodeStatus().isLeader();
            if (eventSequence == maintainedEventSequence && isLeader == maintainedAsLeader) {
                return;
            }

            submitter.updateIndex();
            String mainlineCommit = mirror.fetchMainline();
            if (!warmedUp) {
                warmedUp = true;
                submitter.warmUpCaches(mainlineCommit);
            }
            if (deletesPins && isLeader) {
                pins.deleteUnusedPins();
            }
            maintainedEventSequence = eventSequence;
            maintainedAsLeader = isLeader;
        } catch (IOException | RuntimeException e) {
            LOG.warn("Repository maintenance failed and will be repeated: {}", e.getMessage());
        }
    }

    private static ThreadFactory createThreadFactory(String nameFormat) {
        return new ThreadFactoryBuilder()
                .setNameFormat(nameFormat)
                .setDaemon(true)
                .build();
    }
}
