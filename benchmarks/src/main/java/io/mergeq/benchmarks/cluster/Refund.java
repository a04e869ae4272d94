package io.mergeq.benchmarks.cluster;

import io.mergeq.api.events.LogEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One failed build, and the builds that were cancelled and funded between it and the failure of a retry. */
record Refund(String failedBuild, List<String> cancelledBuilds, List<String> fundedBuilds) {
    /** A policy may cancel after the first failure or after the one that confirms it, so every failure is considered. */
    static Refund findLargestRefund(List<LogEvent> events, String defectiveId) {
        List<Refund> refunds = new ArrayList<>();
        Refund latest = null;
        for (LogEvent event : events) {
            if (event instanceof LogEvent.BuildFinished finished
                    && defectiveId.equals(finished.head())
                    && finished.result().equals("failed")
                    && (latest == null || latest.fundedBuilds.contains(finished.build()))) {
                latest = new Refund(finished.build(), new ArrayList<>(), new ArrayList<>());
                refunds.add(latest);
            } else if (latest != null && event instanceof LogEvent.BuildCancelRequested cancel) {
                latest.cancelledBuilds.add(cancel.build());
            } else if (latest != null && event instanceof LogEvent.BuildFunded funded) {
                latest.fundedBuilds.add(funded.build());
            }
        }
        return Collections.max(refunds, Comparator.comparingInt(refund -> refund.cancelledBuilds.size()));
    }

    /** Returns the time, on the workers, until the cancelled builds had stopped and as many new builds had started. */
    long computeDurationMs(BuildTimes times) {
        long failedAtMs = Objects.requireNonNull(times.stoppedAtMs().get(failedBuild));
        return Stream.concat(
                                cancelledBuilds.stream().map(times.stoppedAtMs()::get),
                                fundedBuilds.stream()
                                        .limit(cancelledBuilds.size())
                                        .map(times.startedAtMs()::get))
                        .filter(Objects::nonNull)
                        .reduce(failedAtMs, Math::max)
                - failedAtMs;
    }
}
