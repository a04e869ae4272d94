package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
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
        return convertEntries(loadEntries(file));
    }

    /** Returns the current content of {@code file}. Once it has had an entry, its absence is an error. */
    static ReloadingFile<Map<String, Long>> watchFile(Path file) {
        AtomicBoolean isRequired = new AtomicBoolean();
        return new ReloadingFile<>(file, path -> {
            Map<String, Long> timesMs = isRequired.get() ? convertEntries(readEntries(path)) : load(path);
            isRequired.set(!timesMs.isEmpty());
            return timesMs;
        });
    }

    private static Map<String, Long> convertEntries(List<Map.Entry<String, Long>> entries) {
        return entries.stream()
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
    }

    /** Revokes the tokens of {@code workerName} that were issued up to {@code timeMs}. */
    public static void addRevocation(Path file, String workerName, long timeMs) throws IOException {
        List<Map.Entry<String, Long>> before = loadEntries(file);
        List<Map.Entry<String, Long>> after = new ArrayList<>(before);
        after.removeIf(entry -> entry.getKey().equals(workerName) && entry.getValue() <= timeMs);
        after.add(Map.entry(workerName, timeMs));
        if (before.isEmpty()) {
            toYaml(after).writeFile(file);
        } else {
            new ConfigEditor(file).writeDifference(file, toYaml(before), toYaml(after));
        }
    }

    private static List<Map.Entry<String, Long>> loadEntries(Path file) {
        return Files.notExists(file, LinkOption.NOFOLLOW_LINKS) ? List.of() : readEntries(file);
    }

    private static List<Map.Entry<String, Long>> readEntries(Path file) {
        return YamlSection.readFile(
                file, FORMAT, section -> section.requireSections("workers", RevocationsFile::readEntry));
    }

    private static YamlDocument toYaml(List<Map.Entry<String, Long>> entries) {
        return new YamlDocument()
                .putField("format", FORMAT)
                .putField(
                        "workers",
                        entries.stream()
                                .map(entry -> new YamlDocument()
                                        .putField("name", entry.getKey())
                                        .putField("revoked_at_ms", entry.getValue()))
                                .toList());
    }

    private static Map.Entry<String, Long> readEntry(YamlSection section) {
        return Map.entry(
                section.requireValue("name", Values::parseName), section.requireValue("revoked_at_ms", Long::valueOf));
    }
}
