package io.mergeq.coordinator.health;

import io.mergeq.api.HealthProblem;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.JobTargets;
import io.mergeq.git.targets.TargetAnalyzer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While this coordinator leads, finds out whether the mainline's target graph is invalid. */
public final class TargetGraphCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(TargetGraphCheck.class);
    private static final long INTERVAL_MS = 2_000;

    /** A target command can fail for a temporary reason. */
    private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);

    private final QueueService service;
    private final Mirror mirror;
    private final TargetAnalyzer analyzer;
    private final boolean usesCommand;

    private String checkedCommit = "";
    private long checkedFailureCount;
    private Instant retryTime = Instant.MAX;
    private volatile Optional<String> problem = Optional.empty();

    private TargetGraphCheck(QueueService service, Mirror mirror, TargetAnalyzer analyzer, boolean usesCommand) {
        this.mirror = mirror;
        this.service = service;
        this.analyzer = analyzer;
        this.usesCommand = usesCommand;
    }

    public static void start(
            RepositoryConfig config,
            QueueService service,
            Mirror mirror,
            TargetAnalyzer analyzer,
            JobTargets jobTargets,
            ClusterHealth health,
            TaskGroup tasks) {
        TargetGraphCheck check = new TargetGraphCheck(
                service, mirror, analyzer, config.targetCommand().isPresent());
        health.addCheck(
                HealthProblem.Kind.TARGET_GRAPH_INVALID,
                () -> check.problem
                        .or(jobTargets::findProblem)
                        .filter(message -> service.getNodeStatus().isLeader()));
        tasks.repeatAction(TaskGroup.Scope.LEADER, INTERVAL_MS, check::checkMainline);
    }

    private void checkMainline() {
        try {
            String commit = service.getNodeStatus().isLeader()
                    ? service.readCopy(
                                    (queue, submissions) -> queue.getMainline().getCommit())
                            .join()
                    : null;
            long failureCount = analyzer.getFailureCount();
            // A read of a commit that has not been fetched yet would count as damage, and cause a check of the whole
            // mirror.
            if (commit != null && isCheckDue(commit, failureCount) && mirror.containsCommits(List.of(commit))) {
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
