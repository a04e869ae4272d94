package io.mergeq.git.targets;

import io.mergeq.config.ConfigException;
import io.mergeq.config.YamlSection;
import io.mergeq.core.ChangeSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Parses the targets file and the output of the target command, which have one format. */
final class GraphParser {
    private static final int MAX_INPUT_COUNT = 2_000_000;
    private static final int MAX_PATH_LENGTH = 4_096;
    private static final String FORMAT = "mergeq-targets/1";
    private static final int MAX_NAME_LENGTH = 1_000;

    private GraphParser() {}

    static void checkSize(String sourceName, long byteCount, int maxByteCount) {
        if (byteCount > maxByteCount) {
            throw new ConfigException(
                    sourceName + ": must have at most " + maxByteCount + " bytes, but has " + byteCount);
        }
    }

    /** Throws a {@link ConfigException} with {@code sourceName}, the line and the field if {@code text} is invalid. */
    static TargetGraph parseGraph(String sourceName, String text) {
        return YamlSection.readText(sourceName, text, FORMAT, root -> {
            Map<String, YamlSection> sectionsByName = new HashMap<>();
            List<Target> targets = root.requireSections("targets", section -> readTarget(section, sectionsByName));
            if (targets.stream().mapToLong(Target::countInputs).sum() > MAX_INPUT_COUNT) {
                throw root.createFieldError(
                        "targets", "must have at most " + MAX_INPUT_COUNT + " paths and dependencies");
            }
            for (Target target : targets) {
                for (String dependency : target.dependencies()) {
                    if (!sectionsByName.containsKey(dependency)) {
                        throw Objects.requireNonNull(sectionsByName.get(target.name()))
                                .createFieldError("dependencies", "'" + dependency + "' is not the name of a target");
                    }
                }
            }
            return new TargetGraph(targets);
        });
    }

    private static Target readTarget(YamlSection section, Map<String, YamlSection> sectionsByName) {
        String name = section.require("name", GraphParser::parseName);
        if (sectionsByName.put(name, section) != null) {
            throw section.createFieldError("name", "'" + name + "' is defined more than once");
        }
        return new Target(
                name,
                section.findList("paths", GraphParser::parsePath),
                section.findList("dependencies", GraphParser::parseName));
    }

    private static String parseName(String text) {
        if (text.isBlank()
                || text.equals(ChangeSpec.ALL_TARGETS)
                || text.length() > MAX_NAME_LENGTH
                || text.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException(
                    "must be 1 to " + MAX_NAME_LENGTH + " printable characters, and not '*', but was '" + text + "'");
        }
        return text;
    }

    private static String parsePath(String text) {
        if (text.length() > MAX_PATH_LENGTH) {
            throw new IllegalArgumentException("must have at most " + MAX_PATH_LENGTH + " characters");
        }
        List<String> segments = Stream.of(text.split("/", -1))
                .filter(segment -> !segment.isEmpty() && !segment.equals("."))
                .toList();
        if (text.contains("*") || segments.contains("..")) {
            throw new IllegalArgumentException(
                    "must be a file or directory of the repository, without '*' or '..', but was '" + text + "'");
        }
        // The cached graphs repeat nearly all of one another's paths.
        return String.join("/", segments).intern();
    }
}
