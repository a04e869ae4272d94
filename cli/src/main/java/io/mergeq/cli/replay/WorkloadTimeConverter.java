package io.mergeq.cli.replay;

import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;

/**
 * Converts a stream of entries from the cluster's clock to workload time. It buffers the first entries, whose
 * acceptances locate the start of the replay on that clock, and passes on each later one at once.
 */
final class WorkloadTimeConverter {
    static final int MAX_BUFFERED_ENTRIES = 10_000;

    private final double speedup;
    private final ToDoubleFunction<List<Double>> startEstimator;
    private final Consumer<LogEntry> output;
    private final List<LogEntry> buffer = new ArrayList<>();
    private double startS = Double.NaN;

    /** {@code startEstimator} maps the cluster's times of the first acceptances to its time of the replay's start. */
    WorkloadTimeConverter(double speedup, ToDoubleFunction<List<Double>> startEstimator, Consumer<LogEntry> output) {
        this.speedup = speedup;
        this.startEstimator = startEstimator;
        this.output = output;
    }

    void addEntry(LogEntry entry) {
        buffer.add(entry);
        if (!Double.isNaN(startS) || buffer.size() >= MAX_BUFFERED_ENTRIES) {
            flushEntries();
        }
    }

    void flushEntries() {
        if (Double.isNaN(startS)) {
            startS = startEstimator.applyAsDouble(buffer.stream()
                    .filter(entry -> entry.event() instanceof LogEvent.ChangeAccepted)
                    .map(LogEntry::timeS)
                    .toList());
        }
        for (LogEntry entry : buffer) {
            double elapsedS = Math.round(Math.max(0, entry.timeS() - startS) * 1000) / 1000.0;
            output.accept(new LogEntry(elapsedS * speedup, entry.queue(), entry.event()));
        }
        buffer.clear();
    }
}
