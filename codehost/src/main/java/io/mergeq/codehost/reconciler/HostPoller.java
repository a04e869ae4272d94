package io.mergeq.codehost.reconciler;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Schedules the pull requests whose changes no webhook reported. Each of its two steps must run on one thread. */
final class HostPoller {
    static final int POLLS_PER_SWEEP = 6;

    private static final int BATCHES_PER_SWEEP = 2;

    /** Webhooks are lost around a failover, so this many of a term's first polls are more frequent. */
    private static final int INITIAL_POLL_COUNT = 30;

    private static final int INITIAL_POLL_SPEEDUP = 10;

    /** The latest versions in a term's first list, which may be new labels, are read before the others. */
    private static final int INITIAL_IMMEDIATE_COUNT = 8;

    /** Of the queued pull requests in that list, only the latest versions are read. The earlier leader saw the others. */
    private static final int INITIAL_QUEUED_COUNT = 24;

    /** A version may be a time in whole seconds, so a further change within this time can leave it equal. */
    private static final Duration VERSION_RESOLUTION = Duration.ofSeconds(1);

    /** A repository in which nothing has happened for some time is polled after this fraction of that time. */
    private static final int IDLE_TIME_PER_POLL = 4;

    /** With the listings of its refs, an idle repository gets one request a minute. */
    private static final Duration MAX_IDLE_POLL_INTERVAL = Duration.ofMinutes(2);

    /** An operator without webhooks can shorten the idle interval with {@code poll_interval}. */
    private static final int MAX_POLLS_PER_IDLE_POLL = 12;

    private final CodeHost host;
    private final WorkQueue work;
    private final TrackedPullRequests tracked;
    private final Set<Long> queuedNumbers;
    private final Duration pollInterval;
    private Map<Long, String> listedVersions = Map.of();
    private Set<Long> changedNumbers = Set.of();
    private long pollCount;
    private volatile long activeAtNs = System.nanoTime()
            - MAX_IDLE_POLL_INTERVAL.multipliedBy(IDLE_TIME_PER_POLL).toNanos();
    private final RepeatedFailures<String> failures = new RepeatedFailures<>(2);
    private Optional<String> settingsVersion = Optional.empty();

    HostPoller(
            CodeHost host,
            WorkQueue work,
            TrackedPullRequests tracked,
            Set<Long> queuedNumbers,
            Duration pollInterval) {
        this.host = host;
        this.work = work;
        this.tracked = tracked;
        this.queuedNumbers = queuedNumbers;
        this.pollInterval = pollInterval;
    }

    /** Ends the backoff of {@link #getIdlePollDelay}. */
    void recordActivity() {
        activeAtNs = System.nanoTime();
    }

    /** Like {@link #getPollDelay}, for a repository that is polled less often while nothing happens in it. */
    Duration getIdlePollDelay() {
        if (!queuedNumbers.isEmpty()) {
            recordActivity();
            return getPollDelay();
        }
        Duration idleDelay = Duration.ofNanos(System.nanoTime() - activeAtNs).dividedBy(IDLE_TIME_PER_POLL);
        return Comparators.max(
                pollInterval,
                Collections.min(List.of(
                        idleDelay, MAX_IDLE_POLL_INTERVAL, pollInterval.multipliedBy(MAX_POLLS_PER_IDLE_POLL))));
    }

    /** Returns the time until the next call of {@link #pollVersions}. */
    Duration getPollDelay() {
        Duration initialDelay = Comparators.max(
                pollInterval.dividedBy(INITIAL_POLL_SPEEDUP),
                host.getReadLimits().minInterval());
        return pollCount > 0 && pollCount < INITIAL_POLL_COUNT
                ? Comparators.min(pollInterval, initialDelay)
                : pollInterval;
    }

    void pollVersions() {
        List<Long> trackedNumbers = tracked.listNumbers(pullRequest -> true);
        Set<Long> unreadNumbers = findUnreadNumbers();
        Map<Long, String> versions = readHost("labels", host::listLabelledVersions);
        Sets.difference(unreadNumbers, versions.keySet()).forEach(work::scheduleBulkNumber);
        // A pull request that a webhook reported may have lost its label before any list held it.
        trackedNumbers.stream()
                .filter(number -> !versions.containsKey(number)
                        && tracked.findPullRequest(number).isPresent())
                .forEach(number -> work.scheduleNumber(number, Duration.ZERO));
        // A change that this misses in a queued pull request costs only builds, because of the check before landing.
        Sets.difference(changedNumbers, queuedNumbers).stream()
                .filter(number -> tracked.findPullRequest(number).isPresent())
                .forEach(number -> work.scheduleNumber(number, VERSION_RESOLUTION));
        changedNumbers = new HashSet<>();
        if (pollCount++ == 0) {
            scheduleFirstList(versions);
        } else {
            new TreeMap<>(versions).forEach(this::compareVersion);
        }
        if (!versions.equals(listedVersions)) {
            recordActivity();
        }
        listedVersions = versions;
    }

    /** Schedules all pull requests if the settings may have changed, and otherwise a few, for changes that no version shows. */
    void sweepPullRequests(Supplier<Optional<String>> settings) {
        Optional<String> version = readHost("settings", settings);
        List<Long> numbers = new ArrayList<>(findUnreadNumbers());
        numbers.addAll(tracked.listNumbers(pullRequest -> true));
        int count = version.isPresent() && (settingsVersion.isEmpty() || version.equals(settingsVersion))
                ? BATCHES_PER_SWEEP * host.getReadLimits().batchSize()
                : numbers.size();
        Iterables.limit(numbers, count).forEach(number -> work.scheduleNumber(number, VERSION_RESOLUTION));
        settingsVersion = version;
    }

    Optional<String> findFailure() {
        return failures.getMessages().values().stream().findFirst();
    }

    private <T> T readHost(String operation, Supplier<T> request) {
        try {
            T result = request.get();
            failures.recordSuccess(operation);
            return result;
        } catch (RuntimeException e) {
            failures.recordFailure(operation, e);
            throw e;
        }
    }

    /** Returns the labelled pull requests of the latest poll. */
    Set<Long> getListedNumbers() {
        return listedVersions.keySet();
    }

    /** Returns the pull requests that an earlier leader queued, and that this one has not read. */
    private Set<Long> findUnreadNumbers() {
        return queuedNumbers.stream()
                .filter(number -> tracked.findPullRequest(number).isEmpty())
                .collect(Collectors.toSet());
    }

    private void scheduleFirstList(Map<Long, String> versions) {
        List<Long> latestNumbers = versions.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
        latestNumbers.stream()
                .filter(queuedNumbers::contains)
                .limit(INITIAL_QUEUED_COUNT)
                .forEach(work::scheduleBulkNumber);
        List<Long> numbers = latestNumbers.stream()
                .filter(number -> !queuedNumbers.contains(number))
                .toList();
        numbers.forEach(work::scheduleBulkNumber);
        for (long number : Iterables.limit(numbers, INITIAL_IMMEDIATE_COUNT)) {
            work.scheduleNumber(number, Duration.ZERO);
            changedNumbers.add(number);
        }
    }

    private void compareVersion(long number, String version) {
        Optional<String> readVersion = tracked.findPullRequest(number).map(PullRequest::version);
        if (!version.equals(listedVersions.get(number))) {
            changedNumbers.add(number);
            // A push changes the version of each pull request that it lands. New labels must not wait for that group.
            if (!readVersion.equals(Optional.of(version)) && !work.isBulkNumber(number)) {
                work.scheduleNumber(number, Duration.ZERO);
            }
        } else if (readVersion.isEmpty() && !queuedNumbers.contains(number)) {
            work.scheduleNumber(number, pollInterval);
        }
    }
}
