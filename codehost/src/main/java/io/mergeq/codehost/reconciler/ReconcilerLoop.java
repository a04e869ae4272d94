package io.mergeq.codehost.reconciler;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.CodeHostConfig;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the threads that poll, read and reconcile pull requests, during one term of a leader. It keeps nothing that a new leader needs.
 */
public final class ReconcilerLoop implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReconcilerLoop.class);
    private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration STATUS_REFRESH_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_BACKGROUND_BATCH_COUNT = 6;
    private static final int ACTION_THREAD_COUNT = 32;

    /** Verdicts are published about in order. This far exceeds the batches that are in progress at once. */
    private static final int UNFINISHED_BATCH_COUNT = 8 * MAX_BACKGROUND_BATCH_COUNT;

    private final CodeHost host;
    private final PullRequestReader reader;
    private final Reconciler reconciler;
    private final WorkQueue work;
    private final HostPoller poller;
    private final QueuePoller queuePoller;
    private final ReadScheduler scheduler;
    private final ThreadFactory threadFactory = new ThreadFactoryBuilder()
            .setNameFormat("mergeq-code-host-%d")
            .setDaemon(true)
            .build();
    private final ExecutorService loopThreads = Executors.newCachedThreadPool(threadFactory);
    private final ExecutorService actionThreads = Executors.newFixedThreadPool(ACTION_THREAD_COUNT, threadFactory);
    private final RateLimiter warningLimiter = RateLimiter.create(0.2);

    private final TrackedPullRequests tracked = new TrackedPullRequests();
    private final Set<Long> queuedNumbers = ConcurrentHashMap.newKeySet();
    private final Set<WebhookHint.EmptyApproval> emptyApprovals = ConcurrentHashMap.newKeySet();
    private boolean verdictsRecovered;

    private interface Step {
        void run() throws InterruptedException;
    }

    private ReconcilerLoop(CodeHost host, PullRequestReader reader, PullRequestQueue queue, CodeHostConfig config) {
        this.host = host;
        this.reader = reader;
        this.reconciler = new Reconciler(host, queue, config);
        this.work =
                new WorkQueue(MAX_BACKGROUND_BATCH_COUNT * host.getReadLimits().batchSize());
        this.poller = new HostPoller(host, work, tracked, queuedNumbers, config.pollInterval());
        this.scheduler = new ReadScheduler(work, tracked, queuedNumbers, config.pollInterval());
        this.queuePoller = new QueuePoller(queue, work, tracked, queuedNumbers);
    }

    public static ReconcilerLoop start(
            CodeHost host, PullRequestReader reader, PullRequestQueue queue, CodeHostConfig config) {
        ReconcilerLoop loop = new ReconcilerLoop(host, reader, queue, config);
        loop.repeatStep(loop::pollQueue, () -> QUEUE_POLL_INTERVAL);
        loop.repeatStep(loop.reconciler::refreshStatuses, () -> STATUS_REFRESH_INTERVAL);
        loop.repeatStep(loop::pollHost, loop.poller::getPollDelay);
        loop.repeatStep(loop.poller::sweepPullRequests, loop.scheduler::getSweepInterval);
        for (int index = 0; index < host.getReadLimits().threadCount(); index++) {
            loop.repeatStep(loop::readBatch, () -> host.getReadLimits().minInterval());
        }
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

    /** Returns the error of the latest poll of the host, if the poll before it failed too. */
    public Optional<String> findPollFailure() {
        return poller.findFailure();
    }

    @Override
    public void close() {
        loopThreads.shutdownNow();
        actionThreads.shutdownNow();
    }

    private void repeatStep(Step step, Supplier<Duration> interval) {
        loopThreads.execute(() -> {
            try {
                while (!loopThreads.isShutdown()) {
                    try {
                        step.run();
                    } catch (RuntimeException e) {
                        logFailure(e);
                    }
                    Thread.sleep(interval.get().toMillis());
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private void pollQueue() {
        queuePoller.pollQueue();
        scheduler.scheduleUnreadable(reader.getUnreadableNumbers());
    }

    private void pollHost() throws InterruptedException {
        queuePoller.awaitFirstPoll();
        if (verdictsRecovered) {
            poller.pollVersions();
            return;
        }
        List<QueueEntry> entries = queuePoller.listRecentVerdicts();
        entries.forEach(reconciler::recordFinalEntry);
        poller.pollVersions();
        queuePoller.recoverVerdicts(
                entries,
                poller.getListedNumbers(),
                UNFINISHED_BATCH_COUNT * host.getReadLimits().batchSize());
        verdictsRecovered = true;
    }

    private void readBatch() throws InterruptedException {
        List<Long> numbers = work.takeNumbers(host.getReadLimits().batchSize());
        PullRequestReader.Result result;
        try {
            for (WebhookHint.EmptyApproval approval : List.copyOf(emptyApprovals)) {
                if (numbers.contains(approval.number())) {
                    host.dismissApproval(approval);
                    emptyApprovals.remove(approval);
                }
            }
            result = reader.readRetryingUnreadable(numbers);
        } catch (RuntimeException e) {
            numbers.forEach(number -> scheduler.scheduleNextRead(number, Reconciler.Outcome.INCOMPLETE));
            throw e;
        }
        result.pullRequests().values().forEach(tracked::recordRead);
        for (long number : numbers) {
            if (result.failedNumbers().contains(number)) {
                scheduler.scheduleNextRead(number, Reconciler.Outcome.INCOMPLETE);
            } else {
                actionThreads.execute(
                        () -> reconcilePullRequest(number, result.pullRequests().get(number)));
            }
        }
    }

    private void reconcilePullRequest(long number, @Nullable PullRequest pullRequest) {
        Reconciler.Outcome outcome = Reconciler.Outcome.INCOMPLETE;
        try {
            outcome = reconciler.reconcilePullRequest(number, pullRequest);
            if (pullRequest != null
                    && (outcome == Reconciler.Outcome.QUEUED || outcome == Reconciler.Outcome.FINISHED)) {
                scheduler.scheduleMatching(child -> child.base().name().equals(pullRequest.headBranch())
                        && !queuedNumbers.contains(child.number()));
            }
        } catch (RuntimeException e) {
            logFailure(e);
        } finally {
            scheduler.scheduleNextRead(number, outcome);
        }
    }

    private void logFailure(RuntimeException failure) {
        if (!loopThreads.isShutdown() && warningLimiter.tryAcquire()) {
            LOGGER.warn("Reconciling pull requests failed and will be repeated: {}", failure.toString());
            LOGGER.debug("The stack trace of that failure", failure);
        }
    }
}
