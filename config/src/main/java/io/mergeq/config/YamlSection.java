package io.mergeq.config;

import com.google.common.io.ByteStreams;
import com.google.common.io.CharStreams;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * Reads the fields of one YAML mapping. A missing, repeated, unknown or invalid field becomes a {@link ConfigException}
 * with the file, line and field; so does an {@link IllegalArgumentException} from a parser or section reader.
 */
public final class YamlSection {
    /** Another space than U+0020, or a zero-width character, in the indentation or beside a key or a one-word value. */
    private static final Pattern MISPLACED_SPACE =
            Pattern.compile("(?!\\uFEFF)[- ]*+[\\w.-]*+ *+:? *+[^\\p{Zs}\\p{Cf}#]*+ *+((?! )[\\p{Zs}\\p{Cf}])");

    private final Path file;
    private final String prefix;
    private final Node node;
    private final Map<String, NodeTuple> fields = new LinkedHashMap<>();
    private final Set<String> knownFields = new LinkedHashSet<>();

    private YamlSection(Path file, String name, Node node) {
        this.file = file;
        this.prefix = name.isEmpty() ? "" : name + ".";
        this.node = node;
        if (!(node instanceof MappingNode mapping)) {
            throw createError(node, name, "must be a mapping of fields to values");
        }
        for (NodeTuple field : mapping.getValue()) {
            if (field.getKeyNode().getTag().equals(Tag.MERGE)) {
                throw createError(
                        field.getKeyNode(),
                        name,
                        "the merge key '<<' is not supported; write each field in this mapping");
            }
            String key = parseScalar(field.getKeyNode(), "<field name>", Function.identity());
            if (fields.put(key, field) != null) {
                throw createError(field.getKeyNode(), prefix + key, "is set more than once");
            }
        }
    }

    /** Reads {@code file}, whose {@code format} field must equal {@code format}. */
    public static <T> T readFile(Path file, String format, Function<YamlSection, T> reader) {
        if (Files.isDirectory(file)) {
            throw new ConfigException(file + ": must be a YAML file, but is a directory");
        }
        LoaderOptions options = new LoaderOptions();
        try (Reader input = new UnicodeReader(
                ByteStreams.limit(Files.newInputStream(file), 4L * options.getCodePointLimit() + 4))) {
            String text = CharStreams.toString(input);
            if (text.length() > options.getCodePointLimit()) {
                throw new ConfigException(file + ": must have at most " + options.getCodePointLimit() + " characters");
            }
            return readDocument(file, text, options, format, reader);
        } catch (CharacterCodingException e) {
            throw new ConfigException(file + ": must be encoded in UTF-8", e);
        } catch (IOException e) {
            throw ConfigException.forUnreadableFile(file, e);
        }
    }

    /** Reads {@code text}, of any length, as if it were the content of the file {@code sourceName}. */
    public static <T> T readText(String sourceName, String text, String format, Function<YamlSection, T> reader) {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(Integer.MAX_VALUE);
        return readDocument(Path.of(sourceName), text, options, format, reader);
    }

    private static <T> T readDocument(
            Path file, String text, LoaderOptions options, String format, Function<YamlSection, T> reader) {
        try {
            return readRoot(file, parseYaml(file, new StringReader(text), options), format, reader);
        } catch (ConfigException e) {
            // Such a character is invisible, and YAML often fails on a later line.
            List<String> lines = text.lines().toList();
            for (int index = 0; index < lines.size(); index++) {
                Matcher matcher = MISPLACED_SPACE.matcher(lines.get(index));
                if (matcher.lookingAt()) {
                    int codePoint = matcher.group(1).codePointAt(0);
                    throw new ConfigException(
                            "%s:%d: YAML does not treat U+%04X (%s) as a space; replace or remove it (%s)"
                                    .formatted(
                                            file, index + 1, codePoint, Character.getName(codePoint), e.getMessage()),
                            e);
                }
            }
            throw e;
        }
    }

    private static <T> T readRoot(Path file, Node root, String format, Function<YamlSection, T> reader) {
        return new YamlSection(file, "", root).readFields("", section -> {
            String actual = section.requireValue("format", Function.identity());
            if (!actual.equals(format)) {
                throw section.createFieldError("format", "must be '" + format + "', but was '" + actual + "'");
            }
            return reader.apply(section);
        });
    }

    private static Node parseYaml(Path file, Reader input, LoaderOptions options) {
        Node root;
        try {
            root = new Composer(new UntaggedParser(input, options), new Resolver(), options).getSingleNode();
        } catch (MarkedYAMLException e) {
            throw new ConfigException(
                    file + ":" + (e.getProblemMark().getLine() + 1) + ": invalid YAML: " + e.getProblem(), e);
        } catch (RuntimeException e) {
            // The library also throws IllegalArgumentException, as for an escape out of range or a tag with a space.
            throw new ConfigException(file + ": invalid YAML: " + e.getMessage(), e);
        }
        if (root == null) {
            throw new ConfigException(file + ": the file is empty");
        }
        return root;
    }

    public <T> Optional<T> findValue(String key, Function<String, T> parser) {
        return findNode(key).map(value -> parseScalar(value, key, parser));
    }

    public <T> T requireValue(String key, Function<String, T> parser) {
        return parseScalar(requireNode(key), key, parser);
    }

    /** Returns a path field, resolved against the directory of the file. */
    Path requirePath(String key) {
        return requireValue(key, this::resolvePath);
    }

    Path resolvePath(String text) {
        return Values.parsePath(text, getFile().resolveSibling(""));
    }

    Path getFile() {
        return file.toAbsolutePath();
    }

    /** Returns a git URL field; a relative path is resolved against the directory of the file. */
    String requireRepositoryUrl(String key) {
        return requireValue(key, this::resolveRepositoryUrl);
    }

    String resolveRepositoryUrl(String text) {
        return Values.parseRepositoryUrl(text, getFile().resolveSibling(""));
    }

    <T> List<T> requireList(String key, Function<String, T> parser) {
        return requireElements(key).stream()
                .map(element -> parseScalar(element, key, parser))
                .toList();
    }

    /** Returns whether the field is present, even without a value. */
    boolean hasField(String key) {
        return findNode(key).isPresent();
    }

    /** Returns a list field whose absence has another meaning than an empty list, which is an error. */
    <T> Optional<List<T>> findNonEmptyList(String key, Function<String, T> parser) {
        return findNode(key).map(unused -> requireList(key, parser));
    }

    /** Returns a list field, which is empty if the field is absent or has no value. */
    public <T> List<T> findList(String key, Function<String, T> parser) {
        Node value = findNode(key).orElse(null);
        if (value == null
                || (value instanceof ScalarNode scalar && scalar.getValue().isEmpty())) {
            return List.of();
        }
        if (!(value instanceof SequenceNode sequence)) {
            throw createFieldError(key, "must be a list, such as [a, b]");
        }
        return sequence.getValue().stream()
                .map(element -> parseScalar(element, key, parser))
                .toList();
    }

    public <T> Optional<T> findSection(String key, Function<YamlSection, T> reader) {
        return findNode(key).map(value -> readSection(value, key, reader));
    }

    <T> T requireSection(String key, Function<YamlSection, T> reader) {
        return readSection(requireNode(key), key, reader);
    }

    <T> List<T> findSections(String key, Function<YamlSection, T> reader) {
        return findNode(key).isPresent() ? requireSections(key, reader) : List.of();
    }

    public <T> List<T> requireSections(String key, Function<YamlSection, T> reader) {
        return requireElements(key).stream()
                .map(element -> readSection(element, key, reader))
                .toList();
    }

    /** Creates an error at the line of {@code key}, or at the start of this section if the field is absent. */
    public ConfigException createFieldError(String key, String problem) {
        NodeTuple field = fields.get(key);
        return createError(field == null ? node : field.getKeyNode(), prefix + key, problem);
    }

    private <T> T readSection(Node value, String key, Function<YamlSection, T> reader) {
        return new YamlSection(file, prefix + key, value).readFields(prefix + key, reader);
    }

    private <T> T readFields(String name, Function<YamlSection, T> reader) {
        T result = locateErrors(node, name, () -> reader.apply(this));
        for (String key : fields.keySet()) {
            if (!knownFields.contains(key)) {
                throw createFieldError(key, "unknown field; expected one of " + String.join(", ", knownFields));
            }
        }
        return result;
    }

    private Optional<Node> findNode(String key) {
        knownFields.add(key);
        return Optional.ofNullable(fields.get(key)).map(NodeTuple::getValueNode);
    }

    private Node requireNode(String key) {
        return findNode(key).orElseThrow(() -> createFieldError(key, "is required"));
    }

    private List<Node> requireElements(String key) {
        if (requireNode(key) instanceof SequenceNode sequence
                && !sequence.getValue().isEmpty()) {
            return sequence.getValue();
        }
        throw createFieldError(key, "must be a list with at least one element");
    }

    private <T> T parseScalar(Node value, String key, Function<String, T> parser) {
        if (value instanceof ScalarNode scalar && !scalar.getValue().isEmpty()) {
            // An escape can denote a code point that UTF-8 lacks, so that a stored copy would never equal the value.
            if (!StandardCharsets.UTF_8.newEncoder().canEncode(scalar.getValue())) {
                throw createError(value, prefix + key, "must not contain an unpaired surrogate");
            }
            return locateErrors(value, prefix + key, () -> parser.apply(scalar.getValue()));
        }
        throw createError(value, prefix + key, "must be a single non-empty value");
    }

    private <T> T locateErrors(Node location, String name, Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (IllegalArgumentException e) {
            throw createError(location, name, String.valueOf(e.getMessage()));
        }
    }

    private ConfigException createError(Node location, String name, String problem) {
        int line = location.getStartMark().getLine() + 1;
        return new ConfigException(file + ":" + line + ": " + (name.isEmpty() ? "" : name + ": ") + problem);
    }
}
