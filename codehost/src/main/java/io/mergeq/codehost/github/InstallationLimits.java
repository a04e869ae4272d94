package io.mergeq.codehost.github;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The rate limits that GitHub counts for all repositories of one installation together. It keeps within the smallest ones: 5,000 REST
 * requests and 5,000 GraphQL points an hour, and 80 content-creating requests a minute and 500 an hour. Thread-safe.
 */
public final class InstallationLimits {
    /** At most 1,200 batches an hour, each for one or two points, and one more if it reads permissions. */
    private static final Duration MIN_READ_INTERVAL = Duration.ofSeconds(3);

    /** A further page or a failed query delays the next batch by this much, so the points of an hour do not depend on them. */
    private static final Duration EXTRA_QUERY_DELAY = Duration.ofMillis(1_500);

    private static final int MAX_EXTRA_QUERY_COUNT = 40;

    /** The polls of several repositories take at most 600 points an hour. */
    private static final Duration POLL_INTERVAL_PER_REPOSITORY = Duration.ofSeconds(6);

    /** A new leader does not know its predecessor's writes. With a short window, both together stay below 80 a minute. */
    private static final Duration WRITE_WINDOW = Duration.ofSeconds(5);

    private static final int MAX_WRITES_PER_WINDOW = 6;
    private static final int MAX_COMMENTS_PER_HOUR = 400;

    /** The 1,200 points an hour that the reads of pull requests leave. A window, unlike an interval, does not delay a webhook's read. */
    static final int MAX_CI_QUERIES_PER_MINUTE = 20;

    /** About half of the 5,000 REST requests of an hour. */
    private static final int MAX_CI_REST_READS_PER_MINUTE = 40;

    final WriteLimit writes = new WriteLimit(MAX_WRITES_PER_WINDOW, WRITE_WINDOW, Ticker.systemTicker());
    final SlidingWindowLimit comments =
            new SlidingWindowLimit(MAX_COMMENTS_PER_HOUR, Duration.ofHours(1), Ticker.systemTicker());
    final SlidingWindowLimit ciQueries;
    final SlidingWindowLimit ciRestReads;
    final Ticker ciTicker;

    private final Map<String, Integer> indexesByRepository = new HashMap<>();
    private long extraQueryDeadlineNs = System.nanoTime();
    private long nextReadNs = System.nanoTime();

    /** {@code ciTicker} is the clock for the read limits and the delays of the team's CI. */
    public InstallationLimits(Ticker ciTicker) {
        this.ciTicker = ciTicker;
        this.ciQueries = new SlidingWindowLimit(MAX_CI_QUERIES_PER_MINUTE, Duration.ofMinutes(1), ciTicker);
        this.ciRestReads = new SlidingWindowLimit(MAX_CI_REST_READS_PER_MINUTE, Duration.ofMinutes(1), ciTicker);
    }

    /** Counts {@code repository} among the installation's, and returns what distinguishes its pull requests' numbers in {@link #writes}. */
    synchronized long addRepository(String repository) {
        indexesByRepository.putIfAbsent(repository, indexesByRepository.size());
        return (long) Objects.requireNonNull(indexesByRepository.get(repository)) << Integer.SIZE;
    }

    synchronized Duration getMinPollInterval() {
        return POLL_INTERVAL_PER_REPOSITORY.multipliedBy(indexesByRepository.size() - 1L);
    }

    synchronized Duration getReadInterval() {
        return MIN_READ_INTERVAL.plusNanos(Math.max(0, extraQueryDeadlineNs - System.nanoTime()));
    }

    /** Reserves the next read of a batch, in the order of the calls, and returns the time until it may start. */
    synchronized Duration reserveRead() {
        long nowNs = System.nanoTime();
        long delayNs = Math.max(0, nextReadNs - nowNs);
        nextReadNs = nowNs + delayNs + getReadInterval().toNanos();
        return Duration.ofNanos(delayNs);
    }

    synchronized void recordExtraQuery() {
        long nowNs = System.nanoTime();
        long delayNs = EXTRA_QUERY_DELAY.toNanos();
        extraQueryDeadlineNs =
                nowNs + Math.min(Math.max(0, extraQueryDeadlineNs - nowNs) + delayNs, MAX_EXTRA_QUERY_COUNT * delayNs);
    }
}
