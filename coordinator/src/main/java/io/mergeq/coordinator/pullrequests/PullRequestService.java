package io.mergeq.coordinator.pullrequests;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.api.HealthProblem;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.codehost.reconciler.PreLandingReview;
import io.mergeq.codehost.reconciler.PullRequestQueue;
import io.mergeq.codehost.reconciler.PullRequestReader;
import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.codehost.reconciler.ReconcilerLoop;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.landing.LandingCheck;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.reporting.RecentOutcomes;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Submission;
import io.mergeq.loop.PeriodicTask;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ReconcilerLoop} while this coordinator leads, and checks pull requests before they land. */
public final class PullRequestService implements LandingCheck, AutoCloseable {
    private static final long ROLE_POLL_INTERVAL_MS = 100;
    private static final int POLLS_PER_IDLE_FETCH = 3;
    private static final Duration MAX_IDLE_FETCH_INTERVAL = Duration.ofSeconds(30);

    private final CodeHostConfig config;
    private final CodeHost host;
    private final QueueService service;
    private final PullRequestQueue queue;
    private final PullRequestReader reader;
    private final PreLandingReview review;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("mergeq-pull-requests")
                    .setDaemon(true)
                    .build());
    private @Nullable ReconcilerLoop loop;

    private PullRequestService(
            CoordinatorConfig coordinator,
            CodeHost host,
            QueueService service,
            BranchService branches,
            BuildLogReader logs,
            PullRequestRepository repository,
            ClusterHealth health) {
        this.config =
                coordinator.repository().flatMap(RepositoryConfig::codeHost).orElseThrow();
        this.host = host;
        this.service = service;
        ChangeExplainer explainer =
                new ChangeExplainer(service, health, new RecentOutcomes(service::getHistory), Clock.systemUTC());

        this.queue = new ReplicatedPullRequestQueue(
                service,
                branches,
                PendingChangeLimit.create(service, coordinator.limits()),
                explainer,
                logs,
                repository);
        this.reader = new PullRequestReader(host);
        this.review = new PreLandingReview(host, reader, queue);
    }

    public static PullRequestService start(
            CoordinatorConfig config,
            CodeHost host,
            QueueService service,
            BranchService branches,
            BuildLogReader logs,
            PullRequestRepository repository,
            ClusterHealth health) {
        PullRequestService pullRequests =
                new PullRequestService(config, host, service, branches, logs, repository, health);
        health.addCheck(HealthProblem.Kind.CODE_HOST_UNAVAILABLE, pullRequests::findPollFailure);
        PeriodicTask.scheduleTask(pullRequests.executor, 0, ROLE_POLL_INTERVAL_MS, pullRequests::updateLoop);
        return pullRequests;
    }

    /** Passes {@code hint} to the reconciler, and returns false if this coordinator runs none. */
    public synchronized boolean acceptHint(WebhookHint hint) {
        if (loop != null) {
            loop.acceptHint(hint);
        }
        return loop != null;
    }

    @Override
    public Set<ChangeId> findBlockedChanges(List<Submission> changes) throws IOException {
        try {
            return review.findBlockedChanges(
                    Lists.transform(changes, change -> change.spec().id()));
        } catch (CodeHostException e) {
            throw new IOException("the pull requests cannot be checked before landing: " + e.getMessage(), e);
        }
    }

    /** The mainline is protected, so direct pushes are rare. */
    @Override
    public Duration getIdleFetchInterval() {
        return Comparators.min(config.pollInterval().multipliedBy(POLLS_PER_IDLE_FETCH), MAX_IDLE_FETCH_INTERVAL);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        updateLoop();
    }

    private synchronized Optional<String> findPollFailure() {
        return Optional.ofNullable(loop)
                .flatMap(ReconcilerLoop::findPollFailure)
                .map(error -> "polls of the code host fail: " + error);
    }

    private synchronized void updateLoop() {
        boolean leads = !executor.isShutdown() && service.getNodeStatus().isLeader();
        if (leads && loop == null) {
            loop = ReconcilerLoop.start(host, reader, queue, config);
        } else if (!leads && loop != null) {
            loop.close();
            loop = null;
        }
    }
}
