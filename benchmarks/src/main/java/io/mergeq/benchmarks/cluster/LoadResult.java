package io.mergeq.benchmarks.cluster;

import io.mergeq.api.QueueSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The measurements of a {@link LoadRun} after its warm-up.
 *
 * @param refusal from the due time of a submission until a full queue had refused it
 * @param dispatch from the time of a build's funding entry until its worker started it
 * @param landing from the end of a build on its worker until a client had read a landing that this result decided
 */
record LoadResult(
        Latencies acknowledgement,
        long failedRequestCount,
        Latencies refusal,
        Latencies dispatch,
        Latencies landing,
        double eventsPerSecond,
        QueueSummary finalQueue,
        List<String> coordinatorUsage,
        List<String> commandTimes,
        long workerResidentMib) {

    void writeSamples(Path file) throws IOException {
        List<String> rows = new ArrayList<>(List.of("measure,started_at_ms,duration_ms"));
        rows.addAll(acknowledgement.formatRows("acknowledgement"));
        rows.addAll(dispatch.formatRows("dispatch"));
        rows.addAll(landing.formatRows("landing"));
        Files.write(file, rows);
    }

    void print() {
        System.out.println(
                "submit acknowledgement: " + acknowledgement + ", " + failedRequestCount + " failed requests");
        if (failedRequestCount > 0) {
            System.out.println("accepted submissions only: " + acknowledgement.selectFiniteSamples());
            System.out.println("refusal by a full queue: " + refusal);
        }
        System.out.println("funded to started: " + dispatch);
        System.out.println("deciding result to landed: " + landing);
        System.out.printf(
                Locale.ROOT,
                "%.0f events a second; at the end %d changes pending and %d builds running%n",
                eventsPerSecond,
                finalQueue.pendingCount(),
                finalQueue.runningBuildCount());
        commandTimes.forEach(System.out::println);
        coordinatorUsage.forEach(System.out::println);
        System.out.println("largest worker: peak resident " + workerResidentMib + " MiB");
    }
}
