package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/** An ordered YAML mapping to write. Paths below the file's directory are written relative to it, so that it can be moved. */
final class YamlDocument {
    private final Map<String, Object> fields = new LinkedHashMap<>();

    YamlDocument putField(String key, Object value) {
        fields.put(key, value);
        return this;
    }

    YamlDocument putFieldIfPresent(String key, Optional<?> value) {
        value.ifPresent(present -> fields.put(key, present));
        return this;
    }

    Map<String, Object> getFields() {
        return Collections.unmodifiableMap(fields);
    }

    void writeFile(Path file) throws IOException {
        writeFile(file, file.toAbsolutePath().resolveSibling(""));
    }

    /** {@code root} contains {@code file}, and is moved as a whole, so all paths below it are written as relative ones. */
    void writeFile(Path file, Path root) throws IOException {
        Path directory = file.toAbsolutePath().resolveSibling("").normalize();
        DumperOptions options = createDumperOptions();
        // With an alias, an edit of one field would change another.
        options.setDereferenceAliases(true);
        PrivateFiles.replaceFile(
                file,
                new Yaml(options)
                        .dumpAsMap(convertValue(
                                this, directory, root.toAbsolutePath().normalize())));
    }

    static DumperOptions createDumperOptions() {
        DumperOptions options = new DumperOptions();
        // The default would write a text with a control character as Base64.
        options.setNonPrintableStyle(DumperOptions.NonPrintableStyle.ESCAPE);
        return options;
    }

    static Object convertValue(Object value, Path directory) {
        return convertValue(value, directory, directory);
    }

    private static Object convertValue(Object value, Path directory, Path root) {
        if (value instanceof YamlDocument document) {
            Map<String, Object> converted = new LinkedHashMap<>(document.fields);
            converted.replaceAll((key, field) -> convertValue(field, directory, root));
            return converted;
        }
        if (value instanceof List<?> list) {
            return list.stream()
                    .map(element -> convertValue(element, directory, root))
                    .toList();
        }
        if (value instanceof Path path) {
            Path absolute = path.toAbsolutePath().normalize();
            return absolute.startsWith(root) ? "./" + directory.relativize(absolute) : absolute.toString();
        }
        if (value instanceof Duration duration) {
            return Values.formatDuration(duration);
        }
        return value instanceof Integer ? value : value.toString();
    }
}
