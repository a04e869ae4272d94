package io.mergeq.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * How a node confines the commands that a submitted change controls.
 *
 * @param readablePaths further files and directories that a command may read
 * @param writablePaths further files and directories that a command may read and write
 * @param variables further environment variables: {@code NAME=VALUE}, or {@code NAME} for the node's own value
 * @param configFile the file that holds these settings and the node's credentials, which a command must not see
 */
public record SandboxConfig(
        Type type,
        List<Path> readablePaths,
        List<Path> writablePaths,
        List<String> variables,
        Optional<Path> configFile,
        Network network) {
    public static final SandboxConfig DEFAULT = of(Type.BUBBLEWRAP);

    private static final Pattern VARIABLE = Pattern.compile("[A-Za-z_]\\w*(=[^\\x00]*)?");

    /** The program that confines commands. */
    public enum Type {
        BUBBLEWRAP,
        NONE;

        public static Type parse(String text) {
            return Values.parseChoice(text, values());
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What a command can connect to. */
    public enum Network {
        /** Its own loopback interface, and any address but the node's loopback and link-local ones. */
        ISOLATED,

        /** Only its own loopback interface. */
        NONE,

        /** Whatever the node can. All commands share the machine's ports. */
        HOST;

        public static Network parse(String text) {
            return Values.parseChoice(text, values());
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public SandboxConfig {
        readablePaths = List.copyOf(readablePaths);
        writablePaths = List.copyOf(writablePaths);
        variables = List.copyOf(variables);
    }

    public SandboxConfig(
            Type type,
            List<Path> readablePaths,
            List<Path> writablePaths,
            List<String> variables,
            Optional<Path> configFile) {
        this(type, readablePaths, writablePaths, variables, configFile, Network.ISOLATED);
    }

    public static SandboxConfig of(Type type) {
        return new SandboxConfig(type, List.of(), List.of(), List.of(), Optional.empty());
    }

    public SandboxConfig withWritablePaths(Path... paths) {
        return new SandboxConfig(type, readablePaths, List.of(paths), variables, configFile, network);
    }

    /** Returns these settings with the paths and variables of {@code additions} instead of their own. */
    public SandboxConfig withAdditions(SandboxConfig additions) {
        return new SandboxConfig(
                type, additions.readablePaths, additions.writablePaths, additions.variables, configFile, network);
    }

    public SandboxConfig withNetwork(Network newNetwork) {
        return new SandboxConfig(type, readablePaths, writablePaths, variables, configFile, newNetwork);
    }

    /** Parses an element of {@link #variables}. The error omits {@code text}, which may hold a secret. */
    public static String parseVariable(String text) {
        if (!VARIABLE.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "must be NAME or NAME=VALUE, where NAME has only letters, digits and '_'");
        }
        return text;
    }

    /** Reads the optional field {@code sandbox} of {@code parent}. */
    static SandboxConfig readField(YamlSection parent) {
        Optional<Path> file = Optional.of(parent.getFile());
        return parent.findSection(
                        "sandbox",
                        section -> new SandboxConfig(
                                        section.findValue("type", Type::parse).orElse(DEFAULT.type),
                                        List.of(),
                                        List.of(),
                                        List.of(),
                                        file,
                                        section.findValue("network", Network::parse)
                                                .orElse(DEFAULT.network))
                                .withAdditions(readAdditions(section)))
                .orElse(new SandboxConfig(DEFAULT.type, List.of(), List.of(), List.of(), file));
    }

    /** Reads only the paths and variables of {@code section}. */
    static SandboxConfig readAdditions(YamlSection section) {
        return new SandboxConfig(
                DEFAULT.type,
                section.findList("readable_paths", section::resolvePath),
                section.findList("writable_paths", section::resolvePath),
                section.findList("variables", SandboxConfig::parseVariable),
                Optional.empty());
    }

    /** Adds the paths and variables to {@code document}. */
    YamlDocument writeAdditions(YamlDocument document) {
        return document.putField("readable_paths", readablePaths)
                .putField("writable_paths", writablePaths)
                .putField("variables", variables);
    }

    YamlDocument toYaml() {
        return writeAdditions(new YamlDocument().putField("type", type))
                // Release 0.4 refuses this field.
                .putFieldIfPresent("network", Optional.of(network).filter(value -> value != DEFAULT.network));
    }
}
