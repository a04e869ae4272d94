package io.mergeq.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.verification.cluster.ActivityReader;
import io.mergeq.verification.cluster.FaultRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes record files from statements of the form {@code SECONDS SOURCE TYPE field=value...}. The source is {@code log},
 * {@code client}, {@code fault} or a worker's name, which is also its session. Values are JSON without quotes.
 */
final class RecordScript {
    private RecordScript() {}

    static void writeRecords(String script, Path directory) throws IOException {
        Map<String, Integer> sequences = new HashMap<>();
        appendLine(directory.resolve("client.jsonl"), Map.of("format", "client-history/1"));
        for (String statement : script.lines().filter(line -> !line.isBlank()).toList()) {
            List<String> words = List.of(statement.strip().split(" +"));
            long timeMs = Long.parseLong(words.get(0)) * 1000;
            String source = words.get(1);
            Map<String, Object> fields = new HashMap<>(Map.of("type", words.get(2), "time_ms", timeMs));
            Path file = directory.resolve(source + ".jsonl");
            switch (source) {
                case "log" ->
                    fields.putAll(Map.of(
                            "time_s",
                            timeMs / 1000,
                            "targets",
                            List.of("t"),
                            "kind",
                            "speculative",
                            "assumes_landed",
                            List.of(),
                            "assumes_not_landed",
                            List.of()));
                case "client" -> {}
                case "fault" -> fields.putAll(Map.of("format", FaultRecord.FORMAT, "start_ms", timeMs));
                default -> {
                    file = Files.createDirectories(directory.resolve(source)).resolve("activity.jsonl");
                    fields.putAll(Map.of(
                            "format",
                            ActivityReader.FORMAT,
                            "worker",
                            source,
                            "session",
                            source,
                            "kind",
                            "speculative",
                            "sequence",
                            sequences.merge(source, 1, Integer::sum) - 1,
                            "lease_deadline_ms",
                            timeMs + 60_000));
                }
            }
            for (String assignment : words.subList(3, words.size())) {
                String[] parts = assignment.split("=", 2);
                fields.put(parts[0], parseValue(parts[1]));
            }
            appendLine(file, fields);
        }
    }

    private static JsonNode parseValue(String text) throws IOException {
        return ApiJson.MAPPER.readTree(text.replaceAll("\\b(?!true)[A-Za-z][\\w-]*", "\"$0\""));
    }

    private static void appendLine(Path file, Map<String, Object> fields) throws IOException {
        Files.writeString(
                file, ApiJson.formatJson(fields) + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
