package io.mergeq.coordinator.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.coordinator.GoldenLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The entry point of {@code tools/record-golden-log}. It prints the logs of simulated clusters, in every mode. */
final class GoldenLogRecorder {
    private static final int SEED_COUNT = 40;
    private static final List<SimulationMode> MODES = List.of(SimulationMode.values());

    private GoldenLogRecorder() {}

    public static void main(String[] arguments) throws IOException {
        GoldenLog log = new GoldenLog();
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            List<JsonNode> lines = new ArrayList<>(List.of(ApiJson.MAPPER.createObjectNode()));
            Simulation.runSeed(
                    seed,
                    MODES.get(seed % MODES.size()),
                    trace -> {},
                    entry -> lines.add(ApiJson.MAPPER.createObjectNode().put("entry", entry)));
            for (JsonNode line : lines) {
                System.out.println(ApiJson.formatJson(log.replayLine(line)));
            }
        }
    }
}
