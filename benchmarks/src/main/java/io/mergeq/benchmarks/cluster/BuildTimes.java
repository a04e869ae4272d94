package io.mergeq.benchmarks.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.cli.cluster.NodeReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When each build started and stopped on its worker, by build id, in milliseconds since the Unix epoch. */
record BuildTimes(Map<String, Long> startedAtMs, Map<String, Long> stoppedAtMs) {
    static BuildTimes readActivityLogs(List<NodeReport> nodes) throws IOException {
        BuildTimes times = new BuildTimes(new HashMap<>(), new HashMap<>());
        for (NodeReport node : nodes) {
            try (var files = Files.newDirectoryStream(Path.of(node.dataDir()), "activity*")) {
                for (Path file : files) {
                    String text = Files.readString(file);
                    // A running worker may be writing the last line.
                    for (String line : text.substring(0, text.lastIndexOf('\n') + 1)
                            .lines()
                            .toList()) {
                        times.addRecord(ApiJson.MAPPER.readTree(line));
                    }
                }
            }
        }
        return times;
    }

    private void addRecord(JsonNode record) {
        String type = record.path("type").asText();
        if (type.equals("build_started") || type.equals("build_stopped")) {
            (type.equals("build_started") ? startedAtMs : stoppedAtMs)
                    .put(record.path("build").asText(), record.path("time_ms").asLong());
        }
    }
}
