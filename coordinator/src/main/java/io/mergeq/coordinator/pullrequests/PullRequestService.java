package io.mergeq.coordinator.pullrequests;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.mergeq.api.HealthProblem;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.reconciler.LabelRemovalCheck;
import io.mergeq.codehost.reconciler.PreLandingReview;
import io.mergeq.codehost.reconciler.PullRequestQueue;
import io.mergeq.codehost.reconciler.PullRequestReader;
import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.codehost.reconciler.QueueEntry;
import io.mergeq.codehost.reconciler.ReconcilerLoop;
import io.mergeq.codehost.reconciler.RepositoryQueues;
import io.mergeq.codehost.reconciler.RevertPullRequests;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.WriteGate;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.landing.LandingCheck;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.reporting.RecentOutcomes;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One queue as its repository's {@link ReconcilerLoop} uses it, and the check of its pull requests before they land. Nothing else writes to
 * the code host unasked, and neither does while the {@link WriteGate} is closed.
 */
public final class PullRequestService implements LandingCheck {

    private static final int POLLS_PER_IDLE_FETCH = 3;
    private static final Duration MAX_IDLE_FETCH_INTERVAL = Duration.ofSeconds(30);

    private final CodeHostConfig config;
    private final WriteGate gate;
    private final RepositoryQueues.Destination destination;
    private final PreLandingReview review;
    private final LabelRemovalCheck labelRemovals;

    /**
     * What a queue has from its repository.
     *
     * @param host applies the rules of the queue's branch
     * @param queueBranches see {@link PullRequestQueue#isQueueBranch}
     * @param reportedLoop returns the loop whose problems this queue shows
     */
    public record Repository(
            CodeHost host,
            PullRequestReader reader,
            PullRequestRepository commits,
            Predicate<String> queueBranches,
            Supplier<Optional<ReconcilerLoop>> reportedLoop) {}

    /** Creates the service, and adds its checks to {@code health}. */
    public PullRequestService(
            CoordinatorConfig coordinator,
            Repository repository,
            QueueService service,
            BranchService branches,
            BuildLogReader logs,
            ClusterHealth health,
            WriteGate gate,
            Executor readExecutor) {
        this.config =
                coordinator.repository().flatMap(RepositoryConfig::codeHost).orElseThrow();
        this.gate = gate;
        ChangeExplainer explainer =
                new ChangeExplainer(service, health, new RecentOutcomes(service::getHistory), Clock.systemUTC());
        PullRequestQueue queue = new ReplicatedPullRequestQueue(
                service,
                branches,
                PendingChangeLimit.create(service, coordinator.limits()),
                explainer,
                logs,
                repository.commits(),
                repository.queueBranches());
        this.destination = new RepositoryQueues.Destination(
                repository.host(), queue, repository.reader().forHost(repository.host()));
        this.labelRemovals = new LabelRemovalCheck(destination, readExecutor);
        this.review = new PreLandingReview(repository.host(), destination.reader(), queue);
        health.addCheck(
                HealthProblem.Kind.CODE_HOST_UNAVAILABLE,
                () -> repository
                        .reportedLoop()
                        .get()
                        .flatMap(ReconcilerLoop::findPollFailure)
                        .map(error -> "polls of the code host fail: " + error)
                        .or(() ->
                                gate.findProblem().map(problem -> "nothing is written to the code host: " + problem)));
        health.addCheck(
                HealthProblem.Kind.PULL_REQUEST_STUCK,
                () -> repository.reportedLoop().get().flatMap(ReconcilerLoop::describeStuckPullRequests));
    }

    public RepositoryQueues.Destination getDestination() {
        return destination;
    }

    /** See {@link LabelRemovalCheck#findLabelledChanges}. */
    public List<ChangeId> findLabelledChanges(List<QueueEntry> cancelled) {
        return labelRemovals.findLabelledChanges(cancelled);
    }

    public RevertPullRequests getReverts() {
        return new RevertPullRequests(destination.host(), config.label());
    }

    @Override
    public Set<ChangeId> findBlockedChanges(List<Submission> changes) throws IOException {
        if (!gate.isOpen()) {
            Optional<String> problem = gate.findProblem();
            if (problem.isPresent()) {
                throw new IOException(problem.get());
            }
            return Set.copyOf(Lists.transform(changes, change -> change.spec().id()));
        }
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
}
