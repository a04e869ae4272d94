package io.mergeq.codehost.reconciler;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.loop.Backoff;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when each pull request is reconciled, during one term of a leader. It keeps nothing that a new leader needs.
 *
 * <p>A pull request is read at once after a webhook, a verdict, or a difference in the polled list of labelled pull requests.
 * That list does not reflect checks, so a waiting pull request is also read at every poll, and a queued one less often.
 */
public final class ReconcilerLoop implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReconcilerLoop.class);
    private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(250);
    private static final int POLLS_PER_QUEUED_READ = 6;
    private static final int ACTION_THREAD_COUNT = 32;

    /** The verdicts that an earlier leader may have left unpublished. It is the size of the largest push. */
    private static final int RECOVERED_VERDICT_COUNT = 1_000;

    private final CodeHost host;
    private final PullRequestReader reader;
    private final PullRequestQueue queue;
    private final Duration pollInterval;
    private final Reconciler reconciler;
    private final WorkQueue work = new WorkQueue();
    private final ThreadFactory threadFactory = new ThreadFactoryBuilder()
            .setNameFormat("mergeq-code-host-%d")
            .setDaemon(true)
            .build();
    private final ExecutorService loopThreads = Executors.newCachedThreadPool(threadFactory);
    private final ExecutorService actionThreads = Executors.newFixedThreadPool(ACTION_THREAD_COUNT, threadFactory);
    private final RateLimiter warningLimiter = RateLimiter.create(0.2);

    /** The latest state of each pull request that is not finished. */
    private final Map<Long, PullRequest> trackedPullRequests = new ConcurrentHashMap<>();

    private final Set<Long> queuedNumbers = ConcurrentHashMap.newKeySet();
    private final Map<Long, Backoff> backoffs = new ConcurrentHashMap<>();
    private Map<Long, String> listedVersions = Map.of();
    private boolean verdictsRecovered;

    private interface Step {
        void run() throws InterruptedException;
    }

    private ReconcilerLoop(CodeHost host, PullRequestReader reader, PullRequestQueue queue, CodeHostConfig config) {
        this.host = host;
        this.reader = reader;
        this.queue = queue;
        this.pollInterval = config.pollInterval();
        this.reconciler = new Reconciler(host, queue, config);
    }

    public static ReconcilerLoop start(
            CodeHost host, PullRequestReader reader, PullRequestQueue queue, CodeHostConfig config) {
        ReconcilerLoop loop = new ReconcilerLoop(host, reader, queue, config);
        loop.repeatStep(loop::pollQueue, QUEUE_POLL_INTERVAL);
        loop.repeatStep(loop::pollHost, config.pollInterval());
        for (int index = 0; index < host.getReadLimits().threadCount(); index++) {
            loop.repeatStep(loop::readBatch, host.getReadLimits().minInterval());
        }
        return loop;
    }

    /** Schedules the pull requests that {@code hint} concerns. It does not block. */
    public void acceptHint(WebhookHint hint) {
        if (hint.mayBeLabelled() || trackedPullRequests.containsKey(hint.number())) {
            scheduleNow(hint.number());
        }
        if (!hint.commit().isEmpty()) {
            scheduleMatching(pullRequest -> pullRequest.headCommit().equals(hint.commit()));
        }
    }

    @Override
    public void close() {
        loopThreads.shutdownNow();
        actionThreads.shutdownNow();
    }

    private void repeatStep(Step step, Duration interval) {
        loopThreads.execute(() -> {
            try {
                while (!loopThreads.isShutdown()) {
                    try {
                        step.run();
                    } catch (RuntimeException e) {
                        logFailure(e);
                    }
                    Thread.sleep(interval.toMillis());
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private void pollHost() {
        Map<Long, String> versions = host.listLabelledVersions();
        for (long number : new TreeSet<>(Sets.union(versions.keySet(), listedVersions.keySet()))) {
            boolean changed = !Objects.equals(versions.get(number), listedVersions.get(number));
            if (trackedPullRequests.containsKey(number) ? changed : versions.containsKey(number)) {
                scheduleNow(number);
            }
        }
        listedVersions = versions;
    }

    private void pollQueue() {
        Set<Long> expectedNumbers = Set.copyOf(queuedNumbers);
        Set<Long> pendingNumbers = queue.listPendingEntries().stream()
                .map(entry -> entry.origin().number())
                .collect(Collectors.toSet());
        queuedNumbers.addAll(pendingNumbers);
        queuedNumbers.removeAll(Sets.difference(expectedNumbers, pendingNumbers));
        Sets.difference(expectedNumbers, pendingNumbers).forEach(this::scheduleNow);
        // These are delayed so that after a failover, new labels do not wait for them.
        Sets.difference(pendingNumbers, expectedNumbers).stream()
                .filter(number -> !trackedPullRequests.containsKey(number))
                .forEach(number -> work.scheduleNumber(number, MIN_RETRY_DELAY));
        // The check before landing does not retry these, so their changes wait for this loop.
        Sets.difference(reader.getUnreadableNumbers(), backoffs.keySet())
                .forEach(number -> work.scheduleNumber(number, MIN_RETRY_DELAY));
        if (!verdictsRecovered) {
            List<QueueEntry> entries = queue.listRecentFinalEntries(RECOVERED_VERDICT_COUNT);
            entries.forEach(reconciler::recordFinalEntry);
            Lists.reverse(entries)
                    .forEach(entry -> work.scheduleNumber(entry.origin().number(), MIN_RETRY_DELAY));
            verdictsRecovered = true;
        }
    }

    private void readBatch() throws InterruptedException {
        List<Long> numbers = work.takeNumbers(host.getReadLimits().batchSize());
        PullRequestReader.Result result;
        try {
            result = reader.readRetryingUnreadable(numbers);
        } catch (RuntimeException e) {
            numbers.forEach(number -> scheduleNextRead(number, Reconciler.Outcome.INCOMPLETE));
            throw e;
        }
        trackedPullRequests.putAll(result.pullRequests());
        for (long number : numbers) {
            if (result.failedNumbers().contains(number)) {
                scheduleNextRead(number, Reconciler.Outcome.INCOMPLETE);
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
                scheduleMatching(child -> child.base().name().equals(pullRequest.headBranch())
                        && !queuedNumbers.contains(child.number()));
            }
        } catch (RuntimeException e) {
            logFailure(e);
        } finally {
            scheduleNextRead(number, outcome);
        }
    }

    private void scheduleNextRead(long number, Reconciler.Outcome outcome) {
        if (outcome != Reconciler.Outcome.INCOMPLETE) {
            backoffs.remove(number);
        }
        switch (outcome) {
            case WAITING -> work.scheduleNumber(number, pollInterval);
            case QUEUED -> {
                queuedNumbers.add(number);
                work.scheduleNumber(number, pollInterval.multipliedBy(POLLS_PER_QUEUED_READ));
            }
            case INCOMPLETE -> {
                Backoff backoff = backoffs.computeIfAbsent(
                        number, unused -> new Backoff(MIN_RETRY_DELAY.toMillis(), pollInterval.toMillis()));
                work.scheduleNumber(number, Duration.ofMillis(backoff.takeDelayMs()));
            }
            case FINISHED -> trackedPullRequests.remove(number);
        }
        work.releaseNumber(number);
    }

    private void scheduleMatching(Predicate<PullRequest> predicate) {
        trackedPullRequests.values().stream()
                .filter(predicate)
                .forEach(pullRequest -> scheduleNow(pullRequest.number()));
    }

    private void scheduleNow(long number) {
        work.scheduleNumber(number, Duration.ZERO);
    }

    private void logFailure(RuntimeException failure) {
        if (!loopThreads.isShutdown() && warningLimiter.tryAcquire()) {
            LOGGER.warn("Reconciling pull requests failed and will be repeated: {}", failure.toString());
            LOGGER.debug("The stack trace of that failure", failure);
        }
    }
}
