package io.mergeq.codehost.reconciler;

import io.mergeq.codehost.PullRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The latest state that was read of each pull request that is not finished. Thread-safe. */
final class TrackedPullRequests {
    private record Snapshot(PullRequest pullRequest, long readAtNs, long changedAtNs) {}

    private final Map<Long, Snapshot> snapshotsByNumber = new ConcurrentHashMap<>();

    void recordRead(PullRequest pullRequest) {
        long nowNs = System.nanoTime();
        snapshotsByNumber.compute(
                pullRequest.number(),
                (number, previous) -> new Snapshot(
                        pullRequest,
                        nowNs,
                        previous != null && previous.pullRequest().version().equals(pullRequest.version())
                                ? previous.changedAtNs()
                                : nowNs));
    }

    void removeNumber(long number) {
        snapshotsByNumber.remove(number);
    }

    Optional<PullRequest> findPullRequest(long number) {
        return Optional.ofNullable(snapshotsByNumber.get(number)).map(Snapshot::pullRequest);
    }

    /** Returns the time since the current version of pull request {@code number} was first read. */
    Duration getVersionAge(long number) {
        Snapshot snapshot = snapshotsByNumber.get(number);
        return Duration.ofNanos(snapshot == null ? 0 : System.nanoTime() - snapshot.changedAtNs());
    }

    /** Returns the numbers of those that satisfy {@code predicate}, least recently read first. */
    List<Long> listNumbers(Predicate<PullRequest> predicate) {
        return snapshotsByNumber.values().stream()
                .filter(snapshot -> predicate.test(snapshot.pullRequest()))
                .sorted(Comparator.comparingLong(Snapshot::readAtNs))
                .map(snapshot -> snapshot.pullRequest().number())
                .toList();
    }
}
