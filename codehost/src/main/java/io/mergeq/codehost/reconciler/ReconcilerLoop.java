package io.mergeq.codehost.reconciler;

import com.google.common.collect.Comparators;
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
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when each pull request is reconciled, during one term of a leader. It keeps nothing that a new leader needs.
 *
 * <p>A pull request is read after a webhook, a verdict, or a change that {@link HostPoller} finds. Timers cover only what no version
 * shows: a check or a dependency for which it waits. Their delays grow while nothing changes.
 */
public final class ReconcilerLoop implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReconcilerLoop.class);
    private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration STATUS_REFRESH_INTERVAL = Duration.ofSeconds(2);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_WEBHOOK_GAP = Duration.ofMinutes(10);
    private static final Duration RETARGET_DELAY = Duration.ofSeconds(2);
    private static final int AGE_DIVISOR_WITHOUT_WEBHOOKS = 4;
    private static final int MAX_BACKGROUND_BATCH_COUNT = 6;
    private static final int ACTION_THREAD_COUNT = 32;

    /** The verdicts that an earlier leader may have left unpublished. It is the size of the largest push. */
    private static final int RECOVERED_VERDICT_COUNT = 1_000;

    /** Verdicts are published about in order. This far exceeds the batches that are in progress at once. */
    private static final int UNFINISHED_BATCH_COUNT = 8 * MAX_BACKGROUND_BATCH_COUNT;

    /** A new leader does not know what the statuses show, and reads one queued pull request in each such interval. */
    private static final Duration INHERITED_READ_INTERVAL = Duration.ofSeconds(10);

    private final CodeHost host;
    private final PullRequestReader reader;
    private final PullRequestQueue queue;
    private final Duration pollInterval;
    private final Reconciler reconciler;
    private final WorkQueue work;
    private final HostPoller poller;
    private final ThreadFactory threadFactory = new ThreadFactoryBuilder()
            .setNameFormat("mergeq-code-host-%d")
            .setDaemon(true)
            .build();
    private final ExecutorService loopThreads = Executors.newCachedThreadPool(threadFactory);
    private final ExecutorService actionThreads = Executors.newFixedThreadPool(ACTION_THREAD_COUNT, threadFactory);
    private final RateLimiter warningLimiter = RateLimiter.create(0.2);

    private final TrackedPullRequests tracked = new TrackedPullRequests();
    private final Set<Long> queuedNumbers = ConcurrentHashMap.newKeySet();
    private final Map<Long, Backoff> backoffs = new ConcurrentHashMap<>();
    private final Set<WebhookHint.EmptyApproval> emptyApprovals = ConcurrentHashMap.newKeySet();
    private volatile Instant latestHintTime = Instant.MIN;
    private volatile List<QueueEntry> pendingEntries = List.of();
    private final CountDownLatch firstQueuePoll = new CountDownLatch(1);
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
        this.work =
                new WorkQueue(MAX_BACKGROUND_BATCH_COUNT * host.getReadLimits().batchSize());
        this.poller = new HostPoller(host, work, tracked, queuedNumbers, pollInterval);
    }

    public static ReconcilerLoop start(
            CodeHost host, PullRequestReader reader, PullRequestQueue queue, CodeHostConfig config) {
        ReconcilerLoop loop = new ReconcilerLoop(host, reader, queue, config);
        loop.repeatStep(loop::pollQueue, () -> QUEUE_POLL_INTERVAL);
        loop.repeatStep(loop.reconciler::refreshStatuses, () -> STATUS_REFRESH_INTERVAL);
        loop.repeatStep(loop::pollHost, loop.poller::getPollDelay);
        loop.repeatStep(loop.poller::sweepPullRequests, loop::getSweepInterval);
        for (int index = 0; index < host.getReadLimits().threadCount(); index++) {
            loop.repeatStep(loop::readBatch, host.getReadLimits()::minInterval);
        }
        return loop;
    }

    /** Schedules the pull requests that {@code hint} concerns. It does not block. */
    public void acceptHint(WebhookHint hint) {
        latestHintTime = Instant.now();
        WebhookHint.EmptyApproval approval = hint.emptyApproval();
        if (approval != null) {
            emptyApprovals.add(approval);
            scheduleNow(hint.number());
        }
        if (hint.mayBeLabelled() || tracked.findPullRequest(hint.number()).isPresent()) {
            scheduleNow(hint.number());
        }
        if (!hint.commit().isEmpty()) {
            scheduleMatching(pullRequest -> pullRequest.headCommit().equals(hint.commit()));
            pendingEntries.stream()
                    .filter(entry -> entry.commit().equals(hint.commit()))
                    .forEach(entry -> scheduleNow(entry.origin().number()));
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
        Set<Long> expectedNumbers = Set.copyOf(queuedNumbers);
        List<QueueEntry> previousEntries = pendingEntries;
        pendingEntries = queue.listPendingEntries();
        Set<Long> pendingNumbers =
                pendingEntries.stream().map(entry -> entry.origin().number()).collect(Collectors.toSet());
        queuedNumbers.addAll(pendingNumbers);
        queuedNumbers.removeAll(Sets.difference(expectedNumbers, pendingNumbers));
        // The order of the queue comes first, because recoverVerdicts relies on it.
        Stream.concat(previousEntries.stream().map(entry -> entry.origin().number()), expectedNumbers.stream())
                .distinct()
                .filter(number -> !pendingNumbers.contains(number))
                .forEachOrdered(work::scheduleBulkNumber);
        Duration delay = MIN_RETRY_DELAY;
        for (long number : Sets.difference(pendingNumbers, expectedNumbers)) {
            if (tracked.findPullRequest(number).isEmpty()) {
                work.scheduleNumber(number, delay);
                delay = firstQueuePoll.getCount() > 0 ? delay.plus(INHERITED_READ_INTERVAL) : delay;
            }
        }
        // The check before landing does not retry these, so their changes wait for this loop.
        Sets.difference(reader.getUnreadableNumbers(), backoffs.keySet())
                .forEach(number -> work.scheduleNumber(number, MIN_RETRY_DELAY));
        firstQueuePoll.countDown();
    }

    private void pollHost() throws InterruptedException {
        firstQueuePoll.await();
        if (verdictsRecovered) {
            poller.pollVersions();
            return;
        }
        List<QueueEntry> entries = queue.listRecentFinalEntries(RECOVERED_VERDICT_COUNT);
        entries.forEach(reconciler::recordFinalEntry);
        poller.pollVersions();
        recoverVerdicts(
                Lists.transform(Lists.reverse(entries), entry -> entry.origin().number()));
        verdictsRecovered = true;
    }

    /**
     * Schedules those of {@code numbers}, newest first, whose verdicts may be partly published. An unpublished one is still
     * labelled, so the others are near such a one or among the newest.
     */
    private void recoverVerdicts(List<Long> numbers) {
        int maxDistance = UNFINISHED_BATCH_COUNT * host.getReadLimits().batchSize();
        BitSet indexes = new BitSet();
        for (int index = 0; index < numbers.size(); index++) {
            if (index == 0 || poller.getListedNumbers().contains(numbers.get(index))) {
                indexes.set(Math.max(0, index - maxDistance), Math.min(numbers.size(), index + maxDistance));
            }
        }
        indexes.stream().forEach(index -> work.scheduleNumber(numbers.get(index), MIN_RETRY_DELAY));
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
            numbers.forEach(number -> scheduleNextRead(number, Reconciler.Outcome.INCOMPLETE));
            throw e;
        }
        result.pullRequests().values().forEach(tracked::recordRead);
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
            case WAITING -> tracked.findPullRequest(number).ifPresent(this::scheduleWaitingRead);
            case QUEUED -> queuedNumbers.add(number);
            case INCOMPLETE -> {
                Backoff backoff = backoffs.computeIfAbsent(
                        number, unused -> new Backoff(MIN_RETRY_DELAY.toMillis(), pollInterval.toMillis()));
                work.scheduleNumber(number, Duration.ofMillis(backoff.takeDelayMs()));
            }
            case FINISHED -> tracked.removeNumber(number);
        }
        work.releaseNumber(number);
    }

    private void scheduleWaitingRead(PullRequest pullRequest) {
        long number = pullRequest.number();
        Duration age = tracked.getVersionAge(number);
        PullRequest.BaseBranch base = pullRequest.base();
        // Shortly after a base branch is deleted, Gitea changes the base and sends no webhook.
        if (!base.isProtected() && (base.commit().isEmpty() || age.compareTo(RETARGET_DELAY) < 0)) {
            work.scheduleNumber(number, Comparators.max(RETARGET_DELAY, age));
        }
        if (pullRequest.requirements().needsNewVersion()) {
            return;
        }
        boolean receivesWebhooks = latestHintTime.isAfter(Instant.now().minus(MAX_WEBHOOK_GAP));
        work.scheduleNumber(
                number,
                receivesWebhooks
                        ? Comparators.max(getSweepInterval(), age)
                        : Comparators.max(pollInterval, age.dividedBy(AGE_DIVISOR_WITHOUT_WEBHOOKS)));
    }

    private Duration getSweepInterval() {
        return pollInterval.multipliedBy(HostPoller.POLLS_PER_SWEEP);
    }

    private void scheduleMatching(Predicate<PullRequest> predicate) {
        tracked.listNumbers(predicate).forEach(this::scheduleNow);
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
