package io.mergeq.codehost.github;

import io.mergeq.codehost.CodeHostException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;

/** The number of objects that one GraphQL query can read within GitHub's timeout. Thread-safe. */
final class BatchSizeLimit {
    /** GitHub ends a query after 10 seconds with one of these statuses. */
    private static final Set<Integer> TIMEOUT_STATUSES = Set.of(502, 504);

    /** After a timeout, the size is halved. It then grows by one object in each such period. */
    private static final Duration GROWTH_INTERVAL = Duration.ofMinutes(1);

    private record Reduction(int size, Instant since) {}

    private final int maxSize;
    private volatile Reduction reduction;

    BatchSizeLimit(int maxSize) {
        this.maxSize = maxSize;
        this.reduction = new Reduction(maxSize, Instant.now());
    }

    int getSize() {
        Reduction latest = reduction;
        long size =
                latest.size() + Duration.between(latest.since(), Instant.now()).dividedBy(GROWTH_INTERVAL);
        return (int) Math.max(1, Math.min(size, maxSize));
    }

    void recordFailure(CodeHostException failure, int batchSize) {
        if (TIMEOUT_STATUSES.contains(failure.getHttpStatus()) && batchSize > 1) {
            reduction = new Reduction(batchSize / 2, Instant.now());
        }
    }
}
