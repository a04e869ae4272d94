package io.mergeq.coordinator.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.coordinator.GoldenLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The entry point of {@code tools/record-golden-log}. It prints the logs of simulated clusters, with and without git. */
final class GoldenLogRecorder {
    private static final int SEED_COUNT = 40;

    private GoldenLogRecorder() {}

    public static void main(String[] arguments) throws IOException {
        GoldenLog log = new GoldenLog();
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            List<JsonNode> lines = new ArrayList<>(List.of(ApiJson.MAPPER.createObjectNode()));
            Simulation.runSeed(
                    seed,
                    seed % 2 == 0,
                    trace -> {},
                    entry -> lines.add(ApiJson.MAPPER.createObjectNode().put("entry", entry)));
            for (JsonNode line : lines) {
                System.out.println(ApiJson.formatJson(log.replayLine(line)));
            }
        }
    }
}
