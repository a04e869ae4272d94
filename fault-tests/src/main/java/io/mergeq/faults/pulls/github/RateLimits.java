package io.mergeq.faults.pulls.github;

import com.google.common.base.Ascii;
import io.mergeq.verification.cluster.CheckResult;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** GitHub's documented limits for one installation of the smallest size, and its recommended ones for a repository. Thread-safe. */
final class RateLimits {
    /** At most {@code maxCost} in any period of {@code windowS} seconds. */
    enum Limit {
        REST_REQUESTS_PER_HOUR(5_000, 3_600),
        GRAPHQL_POINTS_PER_HOUR(5_000, 3_600),
        REST_POINTS_PER_MINUTE(900, 60),
        GRAPHQL_QUERIES_PER_MINUTE(2_000, 60),
        /** GitHub does not say which requests create content. Here, every write counts. */
        WRITES_PER_MINUTE(80, 60),
        /** Every write but those of check runs counts. */
        CONTENT_WRITES_PER_HOUR(500, 3_600),
        PUSHES_PER_MINUTE(6, 60),
        GIT_READS_PER_SECOND(15, 1);

        private final int maxCost;
        private final long windowMs;

        Limit(int maxCost, long windowS) {
            this.maxCost = maxCost;
            this.windowMs = windowS * 1_000;
        }
    }

    /** Holds one time for each unit of cost in the current window, by limit and scope. */
    private final Map<Map.Entry<Limit, String>, Deque<Long>> chargeTimesMs = new HashMap<>();

    private final Map<Limit, Integer> peakCosts = new EnumMap<>(Limit.class);
    private final Map<Limit, Integer> refusalCounts = new EnumMap<>(Limit.class);
    private final long startedAtMs = System.currentTimeMillis();

    /**
     * Charges {@code cost} and returns 0, or returns the seconds until {@code limit} has room again.
     *
     * @param scope the repository's name for a limit of git requests, and otherwise empty
     */
    synchronized long chargeCost(Limit limit, String scope, int cost) {
        long nowMs = System.currentTimeMillis();
        Deque<Long> timesMs = chargeTimesMs.computeIfAbsent(Map.entry(limit, scope), unused -> new ArrayDeque<>());
        while (!timesMs.isEmpty() && timesMs.getFirst() <= nowMs - limit.windowMs) {
            timesMs.removeFirst();
        }
        if (timesMs.size() + cost > limit.maxCost) {
            refusalCounts.merge(limit, 1, Integer::sum);
            return (timesMs.getFirst() + limit.windowMs - nowMs) / 1_000 + 1;
        }
        timesMs.addAll(Collections.nCopies(cost, nowMs));
        peakCosts.merge(limit, timesMs.size(), Math::max);
        return 0;
    }

    synchronized List<CheckResult> checkLimits() {
        long elapsedS = (System.currentTimeMillis() - startedAtMs) / 1_000;
        return Stream.of(Limit.values())
                .map(limit -> CheckResult.of(
                        "limit",
                        "code host",
                        !refusalCounts.containsKey(limit),
                        "%s: at most %d of %d in a run of %d s; %d refused"
                                .formatted(
                                        Ascii.toLowerCase(limit.name()).replace('_', ' '),
                                        peakCosts.getOrDefault(limit, 0),
                                        limit.maxCost,
                                        elapsedS,
                                        refusalCounts.getOrDefault(limit, 0))))
                .toList();
    }
}
