package io.mergeq.benchmarks.cluster;

import io.mergeq.api.events.LogEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One failed build, and what happened between it and the failure of a retry.
 *
 * @param cancelledBuilds the cancelled builds that assumed that the failed change lands
 * @param fundedBuilds the new builds that do not assume it
 */
record Refund(String failedBuild, List<String> cancelledBuilds, List<String> fundedBuilds) {
    /** A policy may cancel after the first failure or after the one that confirms it, so every failure is considered. */
    static List<Refund> findRefunds(List<LogEvent> events, String defectiveId) {
        List<Refund> refunds = new ArrayList<>();
        Set<String> assumingBuilds = new HashSet<>();
        Refund latest = null;
        for (LogEvent event : events) {
            if (event instanceof LogEvent.BuildFunded funded
                    && funded.assumesLanded().contains(defectiveId)) {
                assumingBuilds.add(funded.build());
            } else if (event instanceof LogEvent.BuildFinished finished
                    && defectiveId.equals(finished.head())
                    && finished.result().equals("failed")
                    && (latest == null || latest.fundedBuilds.contains(finished.build()))) {
                latest = new Refund(finished.build(), new ArrayList<>(), new ArrayList<>());
                refunds.add(latest);
            } else if (latest != null
                    && event instanceof LogEvent.BuildCancelRequested cancel
                    && assumingBuilds.contains(cancel.build())) {
                latest.cancelledBuilds.add(cancel.build());
            } else if (latest != null && event instanceof LogEvent.BuildFunded funded) {
                latest.fundedBuilds.add(funded.build());
            }
        }
        return refunds;
    }

    int countUnspentSlots(BuildTimes times) {
        return cancelledBuilds.size() - listRespendingTimesMs(times).size();
    }

    /** Returns the time, on the workers, until the cancelled builds had stopped and as many new builds had started. */
    long computeDurationMs(BuildTimes times) {
        long failedAtMs = Objects.requireNonNull(times.stoppedAtMs().get(failedBuild));
        // A build that was cancelled before it started has no stop time.
        Stream<Long> stopTimesMs =
                cancelledBuilds.stream().map(times.stoppedAtMs()::get).filter(Objects::nonNull);
        return Stream.concat(stopTimesMs, listRespendingTimesMs(times).stream()).reduce(failedAtMs, Math::max)
                - failedAtMs;
    }

    /** Returns the start times of the first new builds that started, at most one for each cancelled build. */
    private List<Long> listRespendingTimesMs(BuildTimes times) {
        return fundedBuilds.stream()
                .map(times.startedAtMs()::get)
                .filter(Objects::nonNull)
                .limit(cancelledBuilds.size())
                .toList();
    }
}
