package io.mergeq.codehost.reconciler;

import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.PullRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads batches of pull requests so that one which the host cannot return does not fail the others. Thread-safe. */
public final class PullRequestReader {
    /** One call isolates at most this many, and then throws. The next call skips them, and isolates further ones. */
    static final int MAX_UNREADABLE_COUNT = 16;

    private static final Logger LOGGER = LoggerFactory.getLogger(PullRequestReader.class);

    private final CodeHost host;
    private final Map<Long, CodeHostException> errorsByNumber;
    private final Set<Long> unreadableNumbers;

    /** A requested pull request that is in neither component does not exist. */
    record Result(Map<Long, PullRequest> pullRequests, Set<Long> failedNumbers) {}

    public PullRequestReader(CodeHost host) {
        this(host, new ConcurrentHashMap<>());
    }

    private PullRequestReader(CodeHost host, Map<Long, CodeHostException> errorsByNumber) {
        this.host = host;
        this.errorsByNumber = errorsByNumber;
        this.unreadableNumbers = errorsByNumber.keySet();
    }

    /** Returns a reader for another branch of the same repository, which shares the record of unreadable pull requests. */
    public PullRequestReader forHost(CodeHost branchHost) {
        return new PullRequestReader(branchHost, errorsByNumber);
    }

    /** Returns the pull requests whose latest read failed although the host was available. */
    Set<Long> getUnreadableNumbers() {
        return Set.copyOf(unreadableNumbers);
    }

    /** Returns the error of the latest read of {@code number}, if that pull request is unreadable. */
    Optional<CodeHostException> findError(long number) {
        return Optional.ofNullable(errorsByNumber.get(number));
    }

    /**
     * Reads {@code numbers}. Those that are known to be unreadable fail without a request, which might take until its timeout.
     *
     * @throws CodeHostException if the host is unavailable
     */
    Result readSkippingUnreadable(List<Long> numbers) {
        Result result = new Result(new HashMap<>(), new HashSet<>(numbers));
        List<Long> batch = numbers.stream()
                .filter(number -> !unreadableNumbers.contains(number))
                .toList();
        if (!batch.isEmpty()) {
            readBatch(batch, result, new HashSet<>());
        }
        return result;
    }

    /** Like {@link #readSkippingUnreadable}, but tries each pull request that was unreadable in a request of its own. */
    Result readRetryingUnreadable(List<Long> numbers) {
        List<Long> retriedNumbers =
                numbers.stream().filter(unreadableNumbers::contains).toList();
        Result result = readSkippingUnreadable(numbers);
        retriedNumbers.forEach(number -> readBatch(List.of(number), result, new HashSet<>()));
        return result;
    }

    /** Adds {@code numbers} to {@code result}, and bisects them after a failure. */
    private void readBatch(List<Long> numbers, Result result, Set<Long> isolatedNumbers) {
        try {
            result.pullRequests().putAll(host.readPullRequests(numbers));
            numbers.forEach(result.failedNumbers()::remove);
            numbers.forEach(unreadableNumbers::remove);
        } catch (CodeHostException e) {
            if (unreadableNumbers.containsAll(numbers)) {
                numbers.forEach(number -> errorsByNumber.replace(number, e));
                return;
            }
            if (isolatedNumbers.size() >= MAX_UNREADABLE_COUNT) {
                throw e;
            }
            host.requireAvailability();
            if (numbers.size() == 1) {
                LOGGER.warn("Pull request {} waits until it can be read: {}", numbers.get(0), e.getMessage());
                errorsByNumber.put(numbers.get(0), e);
                isolatedNumbers.addAll(numbers);
            } else {
                Lists.partition(numbers, (numbers.size() + 1) / 2)
                        .forEach(half -> readBatch(half, result, isolatedNumbers));
            }
        }
    }
}
