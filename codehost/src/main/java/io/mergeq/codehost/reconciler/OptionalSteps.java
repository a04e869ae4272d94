package io.mergeq.codehost.reconciler;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.mergeq.codehost.CodeHostException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs steps of publishing a verdict whose permanent failure must not block the later ones. Thread-safe. */
final class OptionalSteps {
    private static final Logger LOGGER = LoggerFactory.getLogger(OptionalSteps.class);

    /** An internal error of the host counts as permanent after this many attempts. */
    static final int MAX_ATTEMPT_COUNT = 6;

    /** With the delays of {@link ReadScheduler}, these attempts take about a minute. */
    static final int MAX_LIMITED_ATTEMPT_COUNT = 12;

    private final LoadingCache<String, AtomicInteger> failureCounts = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofHours(1))
            .build(CacheLoader.from(() -> new AtomicInteger()));

    /** Returns the result of {@code step}, or empty if it fails permanently. It throws if a repetition may succeed. */
    <T> Optional<T> callStep(String description, Supplier<T> step) {
        return callStep(
                description,
                step,
                failure -> failure.getHttpStatus() != 500 || countFailure(description) < MAX_ATTEMPT_COUNT);
    }

    /** Like {@link #callStep}, but any failure counts as permanent after {@link #MAX_LIMITED_ATTEMPT_COUNT} attempts. */
    <T> Optional<T> callLimitedStep(String description, Supplier<T> step) {
        return callStep(description, step, failure -> !recordFailure(description));
    }

    /** Counts a failure of the step {@code description}, and returns whether it has reached {@link #MAX_LIMITED_ATTEMPT_COUNT}. */
    boolean recordFailure(String description) {
        return countFailure(description) >= MAX_LIMITED_ATTEMPT_COUNT;
    }

    void runStep(String description, Runnable step) {
        callStep(description, () -> {
            step.run();
            return true;
        });
    }

    private <T> Optional<T> callStep(String description, Supplier<T> step, Predicate<CodeHostException> isRetried) {
        try {
            return Optional.of(step.get());
        } catch (CodeHostException e) {
            if (!e.isRefusal() && isRetried.test(e)) {
                throw e;
            }
            LOGGER.warn("Skipping {}: {}", description, e.getMessage());
            return Optional.empty();
        }
    }

    private int countFailure(String description) {
        return failureCounts.getUnchecked(description).incrementAndGet();
    }
}
