package io.mergeq.benchmarks.cluster;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/** When each change of an event log could land, and when it did. */
final class LandingTimes {
    private final Map<String, Double> landableAtS = new HashMap<>();
    private final Map<String, Double> landedAtS = new HashMap<>();
    private final Map<String, Long> landingReceivedAtMs = new HashMap<>();
    private final ListMultimap<String, String> landedIdsByQueue = ArrayListMultimap.create();

    LandingTimes(List<EventFollower.ReceivedEntry> entries) {
        Map<String, List<String>> dependenciesByBuild = new HashMap<>();
        Map<String, Double> finishedAtS = new HashMap<>();
        for (EventFollower.ReceivedEntry received : entries) {
            LogEntry entry = received.entry();
            if (entry.event() instanceof LogEvent.BuildFunded funded) {
                dependenciesByBuild.put(funded.build(), funded.assumesLanded());
            } else if (entry.event() instanceof LogEvent.BuildFinished finished) {
                finishedAtS.put(finished.build(), entry.timeS());
            } else if (entry.event() instanceof LogEvent.ChangeLanded landed) {
                // A change cannot land before the builds of its dependencies have passed too.
                landableAtS.put(
                        landed.change(),
                        dependenciesByBuild.getOrDefault(landed.build(), List.of()).stream()
                                .mapToDouble(id -> landableAtS.getOrDefault(id, 0.0))
                                .reduce(finishedAtS.getOrDefault(landed.build(), Double.NaN), Math::max));
                landedAtS.put(landed.change(), entry.timeS());
                landingReceivedAtMs.put(landed.change(), received.receivedAtMs());
                landedIdsByQueue.put(entry.queue(), landed.change());
            }
        }
    }

    boolean isLanded(String id) {
        return landedAtS.containsKey(id);
    }

    List<String> listLandedIds(String queue) {
        return landedIdsByQueue.get(queue);
    }

    /** Measures until the queue has recorded the push. */
    Latencies measurePassToPush(List<QueueLoad.Attempt> attempts) {
        return measureLandings(attempts, attempt -> {
            String id = attempt.change().id();
            return 1_000 * (Objects.requireNonNull(landedAtS.get(id)) - Objects.requireNonNull(landableAtS.get(id)));
        });
    }

    Latencies measureSubmitToLand(List<QueueLoad.Attempt> attempts) {
        return measureLandings(
                attempts,
                attempt -> Objects.requireNonNull(
                                landingReceivedAtMs.get(attempt.change().id()))
                        - attempt.startedAtMs());
    }

    private Latencies measureLandings(
            List<QueueLoad.Attempt> attempts, ToDoubleFunction<QueueLoad.Attempt> durationMs) {
        Latencies latencies = new Latencies();
        attempts.stream()
                .filter(attempt -> isLanded(attempt.change().id()))
                .forEach(attempt -> latencies.addSample(attempt.startedAtMs(), durationMs.applyAsDouble(attempt)));
        return latencies;
    }
}
