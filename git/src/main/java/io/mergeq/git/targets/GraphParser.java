package io.mergeq.git.targets;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.Lists;
import io.mergeq.config.ConfigException;
import io.mergeq.config.YamlSection;
import io.mergeq.core.model.ChangeSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the targets file and the output of the target command, which have one format. */
final class GraphParser {
    private static final int MAX_INPUT_COUNT = 2_000_000;
    private static final int MAX_PATH_LENGTH = 4_096;
    private static final String FORMAT = "mergeq-targets/1";
    private static final int MAX_NAME_LENGTH = 1_000;
    static final String IGNORED_PREFIX = ChangeSpec.IGNORED_PREFIX;

    /** Finds the syntax of a pattern, a list, a variable or a Windows path. Names of real files can contain it too. */
    private static final Pattern PATTERN_SYNTAX = Pattern.compile("[\\\\{\\[?,;|$]|^[!~^\\s]|\\s$");

    private static final Pattern FOREIGN_PATTERN_SYNTAX =
            Pattern.compile("[?\\[\\]{}\\\\]|^!|[^/]\\*\\*|\\*\\*[^/]|(^|/)\\.\\.(/|$)");

    /** Reads an absent or null field as an empty one, and refuses a null element. */
    private static final ObjectReader JSON_READER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.AS_EMPTY, Nulls.FAIL))
            .build()
            .readerFor(JsonGraph.class);

    private record JsonGraph(
            String format,
            List<JsonTarget> targets,
            @JsonProperty("ignored_paths") List<String> ignoredPaths,
            @JsonSetter(nulls = Nulls.SET) @Nullable JsonInputs inputs) {}

    private record JsonInputs(List<String> contents, List<String> names) {}

    private record JsonTarget(String name, List<String> paths, List<String> dependencies) {}

    /** {@code inputs} is null if the text names none. */
    record Document(TargetGraph graph, @Nullable GraphInputs inputs) {}

    private GraphParser() {}

    static String describeUnknownTarget(String name) {
        return "'" + name + "' is not the name of a target";
    }

    static void checkSize(String sourceName, long byteCount, int maxByteCount) {
        if (byteCount > maxByteCount) {
            throw new ConfigException(
                    sourceName + ": must have at most " + maxByteCount + " bytes, but has " + byteCount);
        }
    }

    /**
     * Throws a {@link ConfigException} with {@code sourceName}, the line and the field if {@code text} is invalid.
     *
     * @param pathExists whether the tree has a path; it is asked only about paths that resemble patterns
     */
    static TargetGraph parseGraph(String sourceName, String text, Predicate<String> pathExists) {
        return parseDocument(sourceName, text, pathExists).graph();
    }

    /** Like {@link #parseGraph}, but also returns the inputs. */
    static Document parseDocument(String sourceName, String text, Predicate<String> pathExists) {
        Function<String, String> pathParser = path -> requireLiteralPath(parsePath(path), pathExists);
        return tryParseJson(text, pathParser).orElseGet(() -> parseYaml(sourceName, text, pathParser));
    }

    /**
     * Reads a valid graph in JSON, which is a subset of YAML that can be parsed several times faster. For any other
     * {@code text} it returns empty, and the YAML parser finds the line of an error.
     */
    private static Optional<Document> tryParseJson(String text, Function<String, String> pathParser) {
        try {
            JsonGraph graph = text.startsWith("{") ? JSON_READER.readValue(text) : null;
            if (graph == null || !graph.format().equals(FORMAT)) {
                return Optional.empty();
            }
            List<Target> targets = graph.targets().stream()
                    .map(target -> new Target(
                            parseName(target.name()),
                            Lists.transform(target.paths(), pathParser::apply),
                            target.dependencies()))
                    .toList();
            Set<String> names = targets.stream().map(Target::name).collect(Collectors.toSet());
            boolean valid = !targets.isEmpty()
                    && names.size() == targets.size()
                    && countInputs(targets) <= MAX_INPUT_COUNT
                    && targets.stream().allMatch(target -> names.containsAll(target.dependencies()));
            JsonInputs inputs = graph.inputs();
            return valid
                    ? Optional.of(new Document(
                            addIgnoredPaths(
                                    targets,
                                    Lists.transform(
                                            graph.ignoredPaths(),
                                            pathParser.andThen(GraphParser::createIgnoredTarget)::apply)),
                            inputs == null
                                    ? null
                                    : GraphInputs.fromPatterns(
                                            Lists.transform(inputs.contents(), GraphParser::parsePattern),
                                            Lists.transform(inputs.names(), GraphParser::parsePattern))))
                    : Optional.empty();
        } catch (JsonProcessingException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    private static long countInputs(List<Target> targets) {
        return targets.stream().mapToLong(Target::countInputs).sum();
    }

    private static Document parseYaml(String sourceName, String text, Function<String, String> pathParser) {
        return YamlSection.readText(sourceName, text, FORMAT, root -> {
            Map<String, YamlSection> sectionsByName = new HashMap<>();
            List<Target> targets =
                    root.requireSections("targets", section -> readTarget(section, sectionsByName, pathParser));
            if (countInputs(targets) > MAX_INPUT_COUNT) {
                throw root.createFieldError(
                        "targets", "must have at most " + MAX_INPUT_COUNT + " paths and dependencies");
            }
            for (Target target : targets) {
                for (String dependency : target.dependencies()) {
                    if (!sectionsByName.containsKey(dependency)) {
                        throw Objects.requireNonNull(sectionsByName.get(target.name()))
                                .createFieldError("dependencies", describeUnknownTarget(dependency));
                    }
                }
            }
            return new Document(
                    addIgnoredPaths(
                            targets,
                            root.findList("ignored_paths", pathParser.andThen(GraphParser::createIgnoredTarget))),
                    root.findSection(
                                    "inputs",
                                    section -> Optional.ofNullable(GraphInputs.fromPatterns(
                                            section.findList("contents", GraphParser::parsePattern),
                                            section.findList("names", GraphParser::parsePattern))))
                            .flatMap(Function.identity())
                            .orElse(null));
        });
    }

    /** An ignored path is a target without dependents. It still orders the changes that edit it, which may not merge with each other. */
    private static Target createIgnoredTarget(String path) {
        if (path.isEmpty()) {
            throw new IllegalArgumentException("must not be the repository's root");
        }
        return new Target(parseName(IGNORED_PREFIX + path), List.of(path), List.of());
    }

    private static TargetGraph addIgnoredPaths(List<Target> targets, List<Target> ignoredTargets) {
        return new TargetGraph(
                Stream.concat(targets.stream(), ignoredTargets.stream()).toList());
    }

    private static Target readTarget(
            YamlSection section, Map<String, YamlSection> sectionsByName, Function<String, String> pathParser) {
        String name = section.requireValue("name", GraphParser::parseName);
        if (sectionsByName.put(name, section) != null) {
            throw section.createFieldError("name", "'" + name + "' is defined more than once");
        }
        return new Target(
                name, section.findList("paths", pathParser), section.findList("dependencies", GraphParser::parseName));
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

    private static String requireLiteralPath(String path, Predicate<String> pathExists) {
        if (PATTERN_SYNTAX.matcher(path).find() && !pathExists.test(path)) {
            throw new IllegalArgumentException(
                    "'" + path + "' matches no file or directory; list each path literally, with '/' as the separator");
        }
        return path;
    }

    /** A pattern of another syntax would match nothing, and the command would be skipped wrongly. */
    private static String parsePattern(String text) {
        if (FOREIGN_PATTERN_SYNTAX.matcher(text).find()) {
            throw new IllegalArgumentException(
                    "must be a path in which only '*' and a whole name '**' are wildcards, without any of ?[]{}\\ or a leading '!', but was '"
                            + text + "'");
        }
        // NUL is in no path.
        return parsePath(text.replace('*', '\0')).replace('\0', '*');
    }

    private static String parsePath(String text) {
        if (text.isEmpty() || text.length() > MAX_PATH_LENGTH) {
            throw new IllegalArgumentException("must have 1 to " + MAX_PATH_LENGTH + " characters");
        }
        String enclosedText = "/" + text + "/";
        if (text.contains("*") || enclosedText.contains("/../")) {
            throw new IllegalArgumentException(
                    "must be a file or directory of the repository, without '*' or '..', but was '" + text + "'");
        }
        String path = enclosedText.contains("//") || enclosedText.contains("/./")
                ? Stream.of(text.split("/", -1))
                        .filter(segment -> !segment.isEmpty() && !segment.equals("."))
                        .collect(Collectors.joining("/"))
                : text;
        // The cached graphs repeat nearly all of one another's paths.
        return path.intern();
    }
}
