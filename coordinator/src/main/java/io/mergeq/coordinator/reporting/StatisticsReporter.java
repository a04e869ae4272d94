package io.mergeq.coordinator.reporting;

import io.mergeq.api.BuildDetail;
import io.mergeq.api.QueueStatistics;
import io.mergeq.api.QueueStatistics.BudgetUse;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Computes statistics. The read copy's thread only copies references to immutable records. */
public record StatisticsReporter(QueueService service, RecentOutcomes outcomes) {
    private record StateCopy(List<ChangeSpec> changes, List<BuildRecord> builds) {}

    public QueueStatistics computeStatistics() {
        StateCopy state = service.readCopy((queue, submissions) -> new StateCopy(
                        queue.getPendingChanges().stream()
                                .map(PendingChange::getSpec)
                                .toList(),
                        queue.getLedger().getChargedBuilds().stream()
                                .map(Build::getRecord)
                                .toList()))
                .join();
        List<OutcomeDigest> digests = outcomes.getDigests();
        List<OutcomeDigest> landed =
                digests.stream().filter(digest -> digest.sample().landed()).toList();
        LatencyStatistics latencies = new LatencyStatistics(
                landed.stream().map(OutcomeDigest::summary).toList());
        return new QueueStatistics(
                digests.size(),
                latencies.computeTotal(),
                latencies.computeHistory(),
                Stream.of(BuildKind.values())
                        .map(kind -> computeBudgetUse(kind, state.builds(), digests))
                        .toList(),
                TargetStatistics.findContendedTargets(state.changes()),
                TargetStatistics.findFlakyTargets(landed));
    }

    private static BudgetUse computeBudgetUse(BuildKind kind, List<BuildRecord> builds, List<OutcomeDigest> digests) {
        List<BuildState> states = builds.stream()
                .filter(build -> build.spec().kind() == kind)
                .map(BuildRecord::state)
                .toList();
        return new BudgetUse(
                StatusMapper.convertEnum(kind, BuildDetail.Kind.class),
                Collections.frequency(states, BuildState.RUNNING),
                Collections.frequency(states, BuildState.CANCELLING),
                digests.stream()
                        .mapToLong(digest -> digest.buildTimesMs().getOrDefault(kind, 0L))
                        .sum());
    }
}
