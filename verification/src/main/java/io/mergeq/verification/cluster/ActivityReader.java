package io.mergeq.verification.cluster;

import static io.mergeq.api.simulation.FieldChecks.requirePresent;

import io.mergeq.api.ApiJson;
import io.mergeq.simulator.workload.JsonLinesReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the activity log of one worker data directory into {@link BuildRun}s. */
public final class ActivityReader {
    public static final String FORMAT = "mergeq-activity/1";

    record Line(
            @Nullable String format,
            String type,
            Long timeMs,
            Long sequence,
            @Nullable String worker,
            @Nullable String session,
            @Nullable String build,
            @Nullable String kind,
            @Nullable List<String> tree,
            @Nullable Long leaseDeadlineMs,
            @Nullable String result) {
        Line {
            if (!FORMAT.equals(format)) {
                throw new IllegalArgumentException("format must be " + FORMAT + ", got " + format);
            }
            requirePresent("type", type);
            requirePresent("time_ms", timeMs);
            requirePresent("sequence", sequence);
        }
    }

    private final List<BuildRun> runs = new ArrayList<>();
    private final Map<String, BuildRun> openRuns = new LinkedHashMap<>();
    private final Map<String, Long> leaseDeadlinesMs = new HashMap<>();
    private final Set<String> workerNames = new HashSet<>();
    private long nextSequence;
    private long lastLineMs;
    private long lastGapMs = Long.MIN_VALUE;

    /** Reads {@code files}, which must be ordered from oldest to newest. */
    ActivityReader(List<Path> files) {
        for (Path file : files) {
            JsonLinesReader.readLines(file, text -> addLine(ApiJson.MAPPER.readValue(text, Line.class)));
        }
        closeAllRuns(Long.MAX_VALUE);
    }

    List<BuildRun> getRuns() {
        return runs;
    }

    /** Returns the names under which the directory's workers ran. */
    Set<String> getWorkerNames() {
        return workerNames;
    }

    /** Returns whether a failed write or the deletion of a rotated file has removed records. */
    boolean hasGaps() {
        return lastGapMs != Long.MIN_VALUE;
    }

    private void addLine(Line line) {
        lastLineMs = line.timeMs();
        if (line.type().equals("worker_started")) {
            workerNames.add(requirePresent("worker", line.worker()));
            closeAllRuns(line.timeMs());
        } else if (line.sequence() != nextSequence) {
            lastGapMs = line.timeMs();
        }
        nextSequence = line.sequence() + 1;
        if (line.type().equals("build_started") || line.type().equals("lease_extended")) {
            leaseDeadlinesMs.put(
                    requirePresent("session", line.session()),
                    requirePresent("lease_deadline_ms", line.leaseDeadlineMs()));
        }
        if (line.type().equals("build_started")) {
            String build = requirePresent("build", line.build());
            closeRun(build, line.timeMs(), null);
            openRuns.put(
                    build,
                    new BuildRun(
                            build,
                            requirePresent("session", line.session()),
                            requirePresent("kind", line.kind()),
                            requirePresent("tree", line.tree()),
                            line.timeMs(),
                            Long.MAX_VALUE,
                            null,
                            false,
                            0));
        } else if (line.type().equals("build_stopped")) {
            closeRun(requirePresent("build", line.build()), line.timeMs(), requirePresent("result", line.result()));
        }
    }

    private void closeAllRuns(long timeMs) {
        List.copyOf(openRuns.keySet()).forEach(build -> closeRun(build, timeMs, null));
    }

    private void closeRun(String build, long timeMs, @Nullable String result) {
        BuildRun run = openRuns.remove(build);
        if (run != null) {
            long endMs = Math.min(timeMs, Objects.requireNonNull(leaseDeadlinesMs.get(run.session())));
            runs.add(new BuildRun(
                    build,
                    run.session(),
                    run.kind(),
                    run.tree(),
                    run.startMs(),
                    endMs,
                    result,
                    result != null || lastGapMs < run.startMs(),
                    lastLineMs));
        }
    }
}
