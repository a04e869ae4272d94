package io.mergeq.codehost.reconciler;

import com.google.common.collect.Comparators;
import com.google.common.collect.Multimaps;
import com.google.common.util.concurrent.RateLimiter;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.CodeHostConfig;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls, reads and reconciles the pull requests of one repository, during one term of a leader. It keeps nothing that a new leader
 * needs, and holds no thread between its steps.
 */
public final class ReconcilerLoop implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReconcilerLoop.class);
    private static final long QUEUE_POLL_INTERVAL_MS = 200;
    private static final long STATUS_REFRESH_INTERVAL_MS = 2_000;
    private static final int MAX_BACKGROUND_BATCH_COUNT = 6;
    private static final int MAX_RUNNING_ACTION_COUNT = 32;

    /** Verdicts are published about in order. This far exceeds the batches that are in progress at once. */
    private static final int UNFINISHED_BATCH_COUNT = 8 * MAX_BACKGROUND_BATCH_COUNT;

    /** With the delays of {@link ReadScheduler}, this many attempts take about 4 s. */
    private static final int REPORTED_FAILURE_COUNT = 5;

    private final CodeHost host;
    private final PullRequestReader reader;
    private final boolean backsOff;
    private final PullRequestRouter router;
    private final Admissions admissions;
    private final WorkQueue work;
    private final HostPoller poller;
    private final QueuePoller queuePoller;
    private final ReadScheduler scheduler;
    private final StepScheduler steps;
    private final Executor actions;
    private final StepScheduler.Task queuePoll;
    private final StepScheduler.Task statusRefresh;
    private final StepScheduler.Task hostPoll;
    private final StepScheduler.Task sweep;
    private final RateLimiter warningLimiter = RateLimiter.create(0.2);
    private final TrackedPullRequests tracked = new TrackedPullRequests();
    private final Set<Long> queuedNumbers = ConcurrentHashMap.newKeySet();
    private final Set<WebhookHint.EmptyApproval> emptyApprovals = ConcurrentHashMap.newKeySet();
    private final RepeatedFailures<Long> failures = new RepeatedFailures<>(REPORTED_FAILURE_COUNT);
    private boolean verdictsRecovered;
    private volatile boolean isClosed;

    private interface Step {
        void run() throws InterruptedException;
    }

    /**
     * The repository of a loop.
     *
     * @param reader shares its record of unreadable pull requests with those of all {@code queues}
     * @param backsOff whether the repository is polled less often while it is idle
     */
    public record Repository(
            CodeHostConfig config,
            CodeHost host,
            PullRequestReader reader,
            RepositoryQueues queues,
            boolean backsOff) {}

    private ReconcilerLoop(Repository repository, StepScheduler steps) {
        Duration pollInterval = repository.config().pollInterval();
        this.host = repository.host();
        this.reader = repository.reader();
        this.backsOff = repository.backsOff();
        this.work =
                new WorkQueue(MAX_BACKGROUND_BATCH_COUNT * host.getReadLimits().batchSize());
        this.poller = new HostPoller(host, work, tracked, queuedNumbers, pollInterval);
        this.scheduler = new ReadScheduler(work, tracked, queuedNumbers, pollInterval);
        this.admissions = new Admissions(scheduler::scheduleNow);
        this.router = new PullRequestRouter(
                repository.queues(), repository.config(), host.getReadLimits().submissionsPerSecond(), admissions);
        this.queuePoller = new QueuePoller(repository.queues(), router, work, tracked, queuedNumbers);
        this.steps = steps;
        this.actions = steps.createExecutor(MAX_RUNNING_ACTION_COUNT);
        this.queuePoll = steps.createTask(this::pollQueues);
        this.statusRefresh = steps.createTask(this::refreshStatuses);
        this.hostPoll = steps.createTask(this::pollHost);
        this.sweep = steps.createTask(this::sweepPullRequests);
    }

    /** Starts a loop, which closes {@code steps} with itself. */
    public static ReconcilerLoop start(Repository repository, StepScheduler steps) {
        ReconcilerLoop loop = new ReconcilerLoop(repository, steps);
        List<StepScheduler.Task> readTasks = Stream.generate(() -> steps.createTask(loop.new ReadStep()))
                .limit(loop.host.getReadLimits().threadCount())
                .toList();
        loop.work.setListener(() -> readTasks.forEach(task -> task.requestStep(loop.work.getDelayMs())));
        List.of(loop.queuePoll, loop.hostPoll, loop.sweep).forEach(task -> task.requestStep(0));
        return loop;
    }

    /** Schedules the pull requests that {@code hint} concerns. It does not block. */
    public void acceptHint(WebhookHint hint) {
        scheduler.recordWebhook();
        WebhookHint.EmptyApproval approval = hint.emptyApproval();
        if (approval != null) {
            emptyApprovals.add(approval);
            scheduler.scheduleNow(hint.number());
        }
        if (hint.mayBeLabelled() || tracked.findPullRequest(hint.number()).isPresent()) {
            scheduler.scheduleNow(hint.number());
        }
        if (!hint.commit().isEmpty()) {
            scheduler.scheduleMatching(pullRequest -> pullRequest.headCommit().equals(hint.commit()));
            queuePoller.getPendingEntries().stream()
                    .filter(entry -> entry.commit().equals(hint.commit()))
                    .forEach(entry -> scheduler.scheduleNow(entry.origin().number()));
        }
    }

    /** Reads the queues soon, because one has had an event. Nothing else polls queues that have no pull request. */
    public void observeQueueEvent() {
        queuePoll.requestStep(QUEUE_POLL_INTERVAL_MS);
    }

    /** Reads the pull requests that are not queued again, because a queue has been added or removed. */
    public void observeQueueSet() {
        tracked.listNumbers(pullRequest -> !queuedNumbers.contains(pullRequest.number()))
                .forEach(work::scheduleBulkNumber);
    }

    /** Returns the error of the latest poll of the host, if the poll before it failed too. */
    public Optional<String> findPollFailure() {
        return poller.findFailure();
    }

    /** Describes the pull requests whose reads or updates keep failing. */
    public Optional<String> describeStuckPullRequests() {
        Map<Long, String> messages = failures.getMessages();
        return messages.entrySet().stream()
                .findFirst()
                .map(first -> "the requests for pull request " + first.getKey()
                        + (messages.size() > 1 ? " and " + (messages.size() - 1) + " more" : "") + " keep failing: "
                        + first.getValue());
    }

    @Override
    public void close() {
        isClosed = true;
        steps.close();
        admissions.close();
    }

    /** Returns whether {@code step} has succeeded. */
    private boolean tryStep(Step step) {
        try {
            step.run();
            return true;
        } catch (RuntimeException e) {
            logFailure(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return false;
    }

    private long pollQueues() {
        boolean hasSucceeded = tryStep(() -> {
            queuePoller.pollQueue();
            scheduler.scheduleUnreadable(reader.getUnreadableNumbers());
        });
        return hasSucceeded && queuedNumbers.isEmpty() ? StepScheduler.NO_DELAY_SET : QUEUE_POLL_INTERVAL_MS;
    }

    private long refreshStatuses() {
        tryStep(router::refreshStatuses);
        return router.hasShownStatuses() ? STATUS_REFRESH_INTERVAL_MS : StepScheduler.NO_DELAY_SET;
    }

    private long pollHost() {
        if (!queuePoller.hasPolled()) {
            return QUEUE_POLL_INTERVAL_MS / 10;
        }
        tryStep(verdictsRecovered ? poller::pollVersions : this::recoverVerdicts);
        return Comparators.max(backsOff ? poller.getIdlePollDelay() : poller.getPollDelay(), host.getMinPollInterval())
                .toMillis();
    }

    private void recoverVerdicts() {
        Collection<List<QueueEntry>> verdicts = queuePoller.listRecentVerdicts();
        poller.pollVersions();
        verdicts.forEach(entries -> queuePoller.recoverVerdicts(
                entries,
                poller.getListedNumbers(),
                UNFINISHED_BATCH_COUNT * host.getReadLimits().batchSize()));
        verdictsRecovered = true;
    }

    private long sweepPullRequests() {
        if (!backsOff
                || !queuedNumbers.isEmpty()
                || !tracked.listNumbers(pullRequest -> true).isEmpty()) {
            tryStep(() -> poller.sweepPullRequests(this::readSettingsVersion));
        }
        Duration pollDelay =
                Comparators.max(backsOff ? poller.getIdlePollDelay() : Duration.ZERO, host.getMinPollInterval());
        return Comparators.max(scheduler.getSweepInterval(), pollDelay.multipliedBy(HostPoller.POLLS_PER_SWEEP))
                .toMillis();
    }

    /** Joins the versions of the default branch and of the other branches that have a pull request. */
    private Optional<String> readSettingsVersion() {
        return host.readSettingsVersion()
                .map(version -> version + router.countRuleEdits(tracked.listNumbers(pullRequest -> true)));
    }

    /** Reads one batch in each step, and keeps the host's minimum interval although it is requested earlier. */
    private final class ReadStep implements LongSupplier {
        private long nextReadNs = System.nanoTime();

        @Override
        public long getAsLong() {
            if (System.nanoTime() - nextReadNs >= 0 && work.getDelayMs() == 0) {
                tryStep(ReconcilerLoop.this::readBatch);
                nextReadNs =
                        System.nanoTime() + host.getReadLimits().minInterval().toNanos();
            }
            return Math.max(TimeUnit.NANOSECONDS.toMillis(nextReadNs - System.nanoTime() + 999_999), work.getDelayMs());
        }
    }

    private void readBatch() throws InterruptedException {
        host.acquireReadPermit();
        List<Long> numbers = work.takeNumbers(host.getReadLimits().batchSize());
        Multimaps.asMap(Multimaps.index(numbers, router::findLikelyQueue)).forEach((queue, group) -> {
            if (!tryStep(() -> readGroup(queue, group))) {
                group.forEach(number -> scheduler.scheduleNextRead(number, Reconciler.Outcome.INCOMPLETE));
            }
        });
    }

    /** Reads {@code numbers} with the rules of {@code queue}. Unless it throws, it releases each. */
    private void readGroup(Optional<String> queue, List<Long> numbers) {
        Reconciler reconciler = queue.flatMap(router::findReconciler).orElse(null);
        if (reconciler == null) {
            numbers.forEach(number -> scheduler.scheduleNextRead(number, Reconciler.Outcome.INCOMPLETE));
            return;
        }
        PullRequestReader.Result result;
        try {
            for (WebhookHint.EmptyApproval approval : List.copyOf(emptyApprovals)) {
                if (numbers.contains(approval.number())) {
                    host.dismissApproval(approval);
                    emptyApprovals.remove(approval);
                }
            }
            result = reconciler.getDestination().reader().readRetryingUnreadable(numbers);
        } catch (RuntimeException e) {
            numbers.forEach(number -> failures.recordFailure(number, e));
            numbers.forEach(router::forgetLikelyQueue);
            throw e;
        }
        result.pullRequests().values().forEach(tracked::recordRead);
        for (long number : numbers) {
            if (result.failedNumbers().contains(number)) {
                router.forgetLikelyQueue(number);
                reader.findError(number).ifPresent(error -> failures.recordFailure(number, error));
                scheduler.scheduleNextRead(number, Reconciler.Outcome.INCOMPLETE);
            } else {
                actions.execute(
                        () -> reconcilePullRequest(number, result.pullRequests().get(number), reconciler));
            }
        }
    }

    private void reconcilePullRequest(long number, @Nullable PullRequest pullRequest, Reconciler reconciler) {
        Reconciler.Outcome outcome = Reconciler.Outcome.INCOMPLETE;
        try {
            outcome = router.reconcilePullRequest(number, pullRequest, reconciler);
            failures.recordSuccess(number);
            if (pullRequest != null
                    && (outcome == Reconciler.Outcome.QUEUED || outcome == Reconciler.Outcome.FINISHED)) {
                scheduler.scheduleMatching(child -> child.base().name().equals(pullRequest.headBranch())
                        && !queuedNumbers.contains(child.number()));
            }
            if (pullRequest != null && outcome == Reconciler.Outcome.FINISHED) {
                // Its verdict may have replaced the status of another pull request with the same head.
                scheduler.scheduleMatching(
                        other -> other.number() != number && other.headCommit().equals(pullRequest.headCommit()));
            }
        } catch (RuntimeException e) {
            // A write that a rate limit defers is routine, and the loss of the quorum shows elsewhere.
            if (e instanceof CodeHostException failure && failure.getHttpStatus() != 429) {
                failures.recordFailure(number, e);
            } else {
                failures.recordSuccess(number);
            }
            logFailure(e);
        } finally {
            scheduler.scheduleNextRead(number, outcome);
        }
        if (outcome == Reconciler.Outcome.QUEUED) {
            observeQueueEvent();
            statusRefresh.requestStep(STATUS_REFRESH_INTERVAL_MS);
            hostPoll.requestStep(Comparators.max(poller.getPollDelay(), host.getMinPollInterval())
                    .toMillis());
        }
    }

    private void logFailure(RuntimeException failure) {
        if (!isClosed && warningLimiter.tryAcquire()) {
            LOGGER.warn("Reconciling pull requests failed and will be repeated: {}", failure.toString());
            LOGGER.debug("The stack trace of that failure", failure);
        }
    }
}
