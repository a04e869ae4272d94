package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The optional file that maps a worker's name to the time up to which its tokens are revoked. */
public final class RevocationsFile {
    private static final String FORMAT = "mergeq-revoked-workers/1";

    private RevocationsFile() {}

    /** Returns the path of the file that belongs beside {@code usersFile}. */
    public static Path getPath(Path usersFile) {
        return usersFile.resolveSibling("revoked-workers.yaml");
    }

    public static Map<String, Long> load(Path file) {
        if (Files.notExists(file)) {
            return Map.of();
        }
        return YamlSection.readFile(
                file,
                FORMAT,
                section -> section.requireSections("workers", RevocationsFile::readEntry).stream()
                        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)));
    }

    /** Revokes the tokens of {@code workerName} that were issued up to {@code timeMs}. */
    public static void addRevocation(Path file, String workerName, long timeMs) throws IOException {
        Map<String, Long> timesMs = new TreeMap<>(load(file));
        timesMs.merge(workerName, timeMs, Math::max);
        List<YamlDocument> entries = timesMs.entrySet().stream()
                .map(entry ->
                        new YamlDocument().putField("name", entry.getKey()).putField("revoked_at_ms", entry.getValue()))
                .toList();
        new YamlDocument()
                .putField("format", FORMAT)
                .putField("workers", entries)
                .writeFile(file);
    }

    private static Map.Entry<String, Long> readEntry(YamlSection section) {
        return Map.entry(
                section.requireValue("name", Values::parseName), section.requireValue("revoked_at_ms", Long::valueOf));
    }
}
