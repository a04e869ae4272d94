package io.mergeq.faults.pulls;

import com.google.common.collect.Iterables;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;

/** The delays that the integration adds, as engineers see them. {@code passTimeMs} says when a landed change's build passed. */
record DelayReport(QueueClient client, ToLongBiFunction<ChangeDetail, BuildDetail> passTimeMs) {
    DelayReport(QueueClient client) {
        this(client, (change, build) -> Objects.requireNonNull(build.finishedAtMs()));
    }

    /** Nearest-rank quantiles of one kind of delay. */
    record Delay(String name, int sampleCount, long p50Ms, long p99Ms, long maxMs) {
        static Delay fromSamples(String name, Stream<Long> samplesMs) {
            List<Long> sorted = samplesMs.sorted().toList();
            return new Delay(
                    name, sorted.size(), getQuantile(sorted, 0.5), getQuantile(sorted, 0.99), getQuantile(sorted, 1));
        }

        private static long getQuantile(List<Long> sorted, double quantile) {
            return sorted.isEmpty() ? 0 : sorted.get((int) Math.ceil(quantile * sorted.size()) - 1);
        }
    }

    List<Delay> computeDelays(List<TestPullRequest> pullRequests) {
        Map<String, Long> decisionTimesMs = new HashMap<>();
        return List.of(
                Delay.fromSamples(
                        "label to queued",
                        pullRequests.stream().flatMap(pullRequest -> pullRequest.findQueueDelayMs().stream())),
                Delay.fromSamples(
                        "passed build to shown as merged",
                        pullRequests.stream()
                                .flatMap(pullRequest -> pullRequest.findLanding().stream())
                                .map(landing -> landing.shownAtMs()
                                        - computeDecisionTimeMs(landing.change().id(), decisionTimesMs))));
    }

    /** For a landed change, returns when its build had passed and the builds of its dependencies had decided them. */
    long computeDecisionTimeMs(String id, Map<String, Long> knownTimesMs) {
        Long knownTimeMs = knownTimesMs.get(id);
        if (knownTimeMs != null) {
            return knownTimeMs;
        }
        ChangeDetail change = client.getChange(id);
        long timeMs = Objects.requireNonNull(change.resolvedAtMs());
        for (BuildDetail build : change.builds()) {
            if (change.state() == ChangeState.LANDED
                    && build.id()
                            .equals(Objects.requireNonNull(change.verdict()).build())) {
                timeMs = passTimeMs.applyAsLong(change, build);
                for (String dependency : Iterables.concat(build.assumesLanded(), build.assumesNotLanded())) {
                    // A dependency that this change overtook did not delay it.
                    Long resolvedAtMs = client.getChange(dependency).resolvedAtMs();
                    if (resolvedAtMs != null && resolvedAtMs <= Objects.requireNonNull(change.resolvedAtMs())) {
                        timeMs = Math.max(timeMs, computeDecisionTimeMs(dependency, knownTimesMs));
                    }
                }
            }
        }
        knownTimesMs.put(id, timeMs);
        return timeMs;
    }
}
