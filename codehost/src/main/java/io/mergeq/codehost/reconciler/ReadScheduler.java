package io.mergeq.codehost.reconciler;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.mergeq.codehost.PullRequest;
import io.mergeq.loop.Backoff;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Decides when a pull request is read again. Thread-safe.
 *
 * <p>It is read after a webhook, a verdict, or a change that {@link HostPoller} finds. Timers cover only what no version
 * shows: a check or a dependency for which it waits. Their delays grow while nothing changes.
 */
final class ReadScheduler {
    static final Duration MIN_RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_WEBHOOK_GAP = Duration.ofMinutes(10);
    private static final Duration RETARGET_DELAY = Duration.ofSeconds(2);
    private static final int AGE_DIVISOR_WITHOUT_WEBHOOKS = 4;

    private final WorkQueue work;
    private final TrackedPullRequests tracked;
    private final Set<Long> queuedNumbers;
    private final Duration pollInterval;
    private final Map<Long, Backoff> backoffs = new ConcurrentHashMap<>();
    private volatile Instant latestHintTime = Instant.MIN;

    ReadScheduler(WorkQueue work, TrackedPullRequests tracked, Set<Long> queuedNumbers, Duration pollInterval) {
        this.work = work;
        this.tracked = tracked;
        this.queuedNumbers = queuedNumbers;
        this.pollInterval = pollInterval;
    }

    void recordWebhook() {
        latestHintTime = Instant.now();
    }

    /** The check before landing does not retry {@code numbers}, so their changes wait for these reads. */
    void scheduleUnreadable(Set<Long> numbers) {
        Sets.difference(numbers, backoffs.keySet()).forEach(number -> work.scheduleNumber(number, MIN_RETRY_DELAY));
    }

    void scheduleNextRead(long number, Reconciler.Outcome outcome) {
        if (outcome != Reconciler.Outcome.INCOMPLETE) {
            backoffs.remove(number);
        }
        switch (outcome) {
            case WAITING -> tracked.findPullRequest(number).ifPresent(this::scheduleWaitingRead);
            case ANALYZING -> {}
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
        if (base.commit().isEmpty() || (!base.isProtected() && age.compareTo(RETARGET_DELAY) < 0)) {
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

    Duration getSweepInterval() {
        return pollInterval.multipliedBy(HostPoller.POLLS_PER_SWEEP);
    }

    void scheduleMatching(Predicate<PullRequest> predicate) {
        tracked.listNumbers(predicate).forEach(this::scheduleNow);
    }

    void scheduleNow(long number) {
        work.scheduleNumber(number, Duration.ZERO);
    }
}
