package io.mergeq.codehost.reconciler;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Schedules the pull requests whose changes have entered or left the queue. {@link #pollQueue} must run on one thread. */
final class QueuePoller {
    /** The verdicts that an earlier leader may have left unpublished. It is the size of the largest push. */
    private static final int RECOVERED_VERDICT_COUNT = 1_000;

    /** A new leader does not know what the statuses show, and reads one queued pull request in each such interval. */
    private static final Duration INHERITED_READ_INTERVAL = Duration.ofSeconds(10);

    private final RepositoryQueues queues;
    private final PullRequestRouter router;
    private final WorkQueue work;
    private final TrackedPullRequests tracked;
    private final Set<Long> queuedNumbers;
    private volatile List<QueueEntry> pendingEntries = List.of();
    private volatile boolean hasPolled;

    QueuePoller(
            RepositoryQueues queues,
            PullRequestRouter router,
            WorkQueue work,
            TrackedPullRequests tracked,
            Set<Long> queuedNumbers) {
        this.queues = queues;
        this.router = router;
        this.work = work;
        this.tracked = tracked;
        this.queuedNumbers = queuedNumbers;
    }

    void pollQueue() {
        Set<Long> expectedNumbers = Set.copyOf(queuedNumbers);
        List<QueueEntry> previousEntries = pendingEntries;
        ListMultimap<String, QueueEntry> entriesByQueue = queues.listPendingEntries();
        entriesByQueue.forEach(router::recordEntry);
        pendingEntries = List.copyOf(entriesByQueue.values());
        Set<Long> pendingNumbers =
                pendingEntries.stream().map(entry -> entry.origin().number()).collect(Collectors.toSet());
        queuedNumbers.addAll(pendingNumbers);
        queuedNumbers.removeAll(Sets.difference(expectedNumbers, pendingNumbers));
        // The order of the queue comes first, because recoverVerdicts relies on it.
        Stream.concat(previousEntries.stream().map(entry -> entry.origin().number()), expectedNumbers.stream())
                .distinct()
                .filter(number -> !pendingNumbers.contains(number))
                .forEachOrdered(work::scheduleBulkNumber);
        Duration delay = ReadScheduler.MIN_RETRY_DELAY;
        for (long number : Sets.difference(pendingNumbers, expectedNumbers)) {
            if (tracked.findPullRequest(number).isEmpty()) {
                work.scheduleNumber(number, delay);
                delay = !hasPolled ? delay.plus(INHERITED_READ_INTERVAL) : delay;
            }
        }
        hasPolled = true;
    }

    boolean hasPolled() {
        return hasPolled;
    }

    List<QueueEntry> getPendingEntries() {
        return pendingEntries;
    }

    Collection<List<QueueEntry>> listRecentVerdicts() {
        ListMultimap<String, QueueEntry> entriesByQueue = queues.listRecentVerdicts(RECOVERED_VERDICT_COUNT);
        entriesByQueue.entries().stream()
                .filter(entry -> entry.getValue().isLanded())
                .forEach(entry -> router.recordEntry(entry.getKey(), entry.getValue()));
        return Multimaps.asMap(entriesByQueue).values();
    }

    /**
     * Schedules those of the final {@code entries} whose verdicts may be partly published. An unpublished one is still
     * labelled, so the others are within {@code maxDistance} of such a one or of the newest.
     */
    void recoverVerdicts(List<QueueEntry> entries, Set<Long> labelledNumbers, int maxDistance) {
        List<Long> numbers =
                Lists.transform(Lists.reverse(entries), entry -> entry.origin().number());
        BitSet indexes = new BitSet();
        for (int index = 0; index < numbers.size(); index++) {
            if (index == 0 || labelledNumbers.contains(numbers.get(index))) {
                indexes.set(Math.max(0, index - maxDistance), Math.min(numbers.size(), index + maxDistance));
            }
        }
        indexes.stream().forEach(index -> work.scheduleNumber(numbers.get(index), ReadScheduler.MIN_RETRY_DELAY));
    }
}
