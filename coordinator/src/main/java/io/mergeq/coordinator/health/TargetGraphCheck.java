package io.mergeq.coordinator.health;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.api.HealthProblem;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.git.GitException;
import io.mergeq.git.landing.JobTargets;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.loop.PeriodicTask;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While this coordinator leads, finds out whether the mainline's target graph is invalid. A target command is slow, so it has its own thread. */
public final class TargetGraphCheck implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TargetGraphCheck.class);
    private static final long INTERVAL_MS = 2_000;

    /** A target command can fail for a temporary reason. */
    private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);

    private final QueueService service;
    private final TargetAnalyzer analyzer;
    private final boolean usesCommand;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("mergeq-graph-check")
                    .setDaemon(true)
                    .build());
    private String checkedCommit = "";
    private long checkedFailureCount;
    private Instant retryTime = Instant.MAX;
    private volatile Optional<String> problem = Optional.empty();

    private TargetGraphCheck(QueueService service, TargetAnalyzer analyzer, boolean usesCommand) {
        this.service = service;
        this.analyzer = analyzer;
        this.usesCommand = usesCommand;
    }

    public static TargetGraphCheck start(
            RepositoryConfig config,
            QueueService service,
            TargetAnalyzer analyzer,
            JobTargets jobTargets,
            ClusterHealth health) {
        TargetGraphCheck check =
                new TargetGraphCheck(service, analyzer, config.targetCommand().isPresent());
        health.addCheck(
                HealthProblem.Kind.TARGET_GRAPH_INVALID,
                () -> check.problem
                        .or(jobTargets::findProblem)
                        .filter(message -> service.getNodeStatus().isLeader()));
        PeriodicTask.scheduleTask(check.executor, INTERVAL_MS, INTERVAL_MS, check::checkMainline);
        return check;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void checkMainline() {
        try {
            String commit = service.getNodeStatus().isLeader()
                    ? service.readCopy(
                                    (queue, submissions) -> queue.getMainline().getCommit())
                            .join()
                    : null;
            long failureCount = analyzer.getFailureCount();
            if (commit != null && isCheckDue(commit, failureCount)) {
                problem = analyzer.findGraphError(commit)
                        .map(error ->
                                "every change affects all targets, because the mainline's target graph is invalid: "
                                        + error);
                checkedCommit = commit;
                checkedFailureCount = failureCount;
                retryTime = problem.isPresent() ? Instant.now().plus(RETRY_INTERVAL) : Instant.MAX;
            }
        } catch (GitException | RuntimeException e) {
            LOGGER.debug("Cannot check the mainline's target graph; retrying in {} ms", INTERVAL_MS, e);
        }
    }

    /** Submissions and direct pushes load the mainline's graph, so a target command runs here only after one of those has failed. */
    private boolean isCheckDue(String commit, long failureCount) {
        return failureCount != checkedFailureCount
                || Instant.now().isAfter(retryTime)
                || (!commit.equals(checkedCommit) && (!usesCommand || problem.isPresent()));
    }
}
