package io.mergeq.coordinator.reporting;

import io.mergeq.api.QueueStatistics;
import io.mergeq.api.QueueStatistics.BudgetUse;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.Build;
import io.mergeq.core.PendingChange;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.queue.ChangeSpec;
import java.time.Clock;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes statistics at most once a second. The state thread only copies references to immutable records. */
public final class StatisticsReporter {
    private static final long MAX_AGE_MS = 1_000;

    private final QueueService service;
    private final RecentOutcomes outcomes;
    private final Clock clock;
    private @Nullable QueueStatistics cachedStatistics;
    private long cachedAtMs;

    private record StateCopy(List<ChangeSpec> changes, List<BuildRecord> builds) {}

    public StatisticsReporter(QueueService service, RecentOutcomes outcomes, Clock clock) {
        this.service = service;
        this.outcomes = outcomes;
        this.clock = clock;
    }

    public QueueStatistics getStatistics() {
        // The read can wait for a quorum, so it must not hold the lock.
        return getOrComputeStatistics(service.readState(queue -> new StateCopy(
                        queue.getPendingChanges().stream()
                                .map(PendingChange::getSpec)
                                .toList(),
                        queue.getLedger().getChargedBuilds().stream()
                                .map(Build::getRecord)
                                .toList()))
                .join());
    }

    private synchronized QueueStatistics getOrComputeStatistics(StateCopy state) {
        if (cachedStatistics == null || Math.abs(clock.millis() - cachedAtMs) > MAX_AGE_MS) {
            List<OutcomeDigest> digests = outcomes.getDigests();
            List<OutcomeDigest> landed =
                    digests.stream().filter(digest -> digest.sample().landed()).toList();
            LatencyStatistics latencies = new LatencyStatistics(
                    landed.stream().map(OutcomeDigest::summary).toList());
            cachedStatistics = new QueueStatistics(
                    digests.size(),
                    latencies.computeTotal(),
                    latencies.computeHistory(),
                    Stream.of(BuildKind.values())
                            .map(kind -> computeBudgetUse(kind, state.builds(), digests))
                            .toList(),
                    TargetStatistics.findContendedTargets(state.changes()),
                    TargetStatistics.findFlakyTargets(landed));
            cachedAtMs = clock.millis();
        }
        return cachedStatistics;
    }

    private static BudgetUse computeBudgetUse(BuildKind kind, List<BuildRecord> builds, List<OutcomeDigest> digests) {
        List<BuildState> states = builds.stream()
                .filter(build -> build.spec().kind() == kind)
                .map(BuildRecord::state)
                .toList();
        return new BudgetUse(
                kind,
                Collections.frequency(states, BuildState.RUNNING),
                Collections.frequency(states, BuildState.CANCELLING),
                digests.stream()
                        .mapToLong(digest -> digest.buildTimesMs().getOrDefault(kind, 0L))
                        .sum());
    }
}
