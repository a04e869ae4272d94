package io.mergeq.faults.pulls;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.codehost.Json;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.simulator.workload.WorkloadControl;
import io.mergeq.simulator.workload.WorkloadFile;
import io.mergeq.simulator.workload.WorkloadHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The changes of a {@link BacklogRun}, in three consecutive parts, and their latency in the simulator. */
record BacklogWorkload(
        Path file,
        int budget,
        List<WorkloadChange> group,
        List<WorkloadChange> backlog,
        List<WorkloadChange> arrivals) {
    /** The ratio of the longest build of {@code peak} to its shortest. */
    private static final double DURATION_RATIO = 25.0 / 12;

    private static final int SIMULATION_COUNT = 9;

    /** Generates {@code peak} without stacks and cancellations. The builds of the group pass after a second. */
    static BacklogWorkload generate(Path file, BacklogOptions options, Deployment.Settings settings, int ratePerHour) {
        int arrivalIndex = options.groupCount + options.queuedCount;
        int count = arrivalIndex + options.arrivalCount;
        long minDurationS = Math.max(1, settings.buildDuration().orElseThrow().toSeconds());
        Programs.runMergeq(List.of(
                "workload",
                "generate",
                "peak",
                "--seed=" + settings.seed(),
                "--hours=" + (1 + 2.0 * count / ratePerHour),
                "--changes-per-hour=" + ratePerHour,
                "--min-duration-s=" + minDurationS,
                "--max-duration-s=" + Math.round(minDurationS * DURATION_RATIO),
                "--output=" + file));
        List<WorkloadChange> changes = new ArrayList<>();
        for (WorkloadChange change : WorkloadFile.readWorkload(file).changes().subList(0, count)) {
            changes.add(copyChange(
                    change,
                    change.submitS(),
                    changes.size() < options.groupCount ? SimulationSpec.of(1, 0, List.of()) : change.simulation()));
        }
        return new BacklogWorkload(
                file,
                settings.budget(),
                changes.subList(0, options.groupCount),
                changes.subList(options.groupCount, arrivalIndex),
                changes.subList(arrivalIndex, count));
    }

    List<WorkloadChange> listChanges() {
        return Stream.of(group, backlog, arrivals).flatMap(List::stream).toList();
    }

    /**
     * Simulates the changes with the label times and the pause of the real run, and returns the latency of all but the group.
     * Real builds draw other flakes, so each result has another seed for them.
     */
    List<DelayReport.Delay> simulateLatencies(Map<WorkloadChange, Long> labelTimesMs, long resumedAtMs)
            throws IOException {
        long originMs = Collections.min(labelTimesMs.values());
        List<WorkloadChange> changes = listChanges().stream()
                .map(change -> copyChange(
                        change,
                        (Objects.requireNonNull(labelTimesMs.get(change)) - originMs) / 1e3,
                        change.simulation()))
                .toList();
        List<WorkloadControl> controls = List.of(
                new WorkloadControl(0.0, "pause", null),
                new WorkloadControl((resumedAtMs - originMs) / 1e3, "resume", null));
        List<DelayReport.Delay> latencies = new ArrayList<>();
        for (int seed = 1; seed <= SIMULATION_COUNT; seed++) {
            WorkloadHeader header = new WorkloadHeader(
                    WorkloadHeader.FORMAT,
                    "backlog",
                    seed,
                    budget,
                    0,
                    changes.get(group.size()).submitS(),
                    true,
                    1,
                    List.of());
            WorkloadFile.writeWorkload(new Workload(header.withControls(controls), changes), file);
            Path eventsFile = file.resolveSibling("simulated-events-" + seed + ".jsonl");
            Programs.runMergeq(List.of("simulate", file.toString(), "--events=" + eventsFile));
            Map<String, Double> landTimesS = new HashMap<>();
            for (String line : Files.readAllLines(eventsFile)) {
                JsonNode event = Json.MAPPER.readTree(line);
                if (event.path("type").asText().equals("change_landed")) {
                    landTimesS.put(
                            event.path("change").asText(), event.path("time_s").asDouble());
                }
            }
            latencies.add(DelayReport.Delay.fromSamples(
                    "submit to land in the simulator, flake seed " + seed,
                    changes.stream()
                            .skip(group.size())
                            .flatMap(change -> Stream.ofNullable(landTimesS.get(change.id()))
                                    .map(timeS -> Math.round((timeS - change.submitS()) * 1e3)))));
        }
        return latencies;
    }

    private static WorkloadChange copyChange(WorkloadChange change, double submitS, SimulationSpec simulation) {
        return new WorkloadChange(
                change.id(), submitS, change.author(), change.targets(), change.linesChanged(), null, null, simulation);
    }
}
