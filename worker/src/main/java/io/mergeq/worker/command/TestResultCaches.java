package io.mergeq.worker.command;

import com.google.common.io.MoreFiles;
import io.mergeq.git.GitException;
import io.mergeq.sandbox.CacheLayer;
import io.mergeq.sandbox.FileTrees;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Makes build tools run tests again in a check of the mainline, where a cached pass would hide a broken environment.
 * Tools that compare modification times, such as Make, need no setting, because a check gets a new checkout.
 */
final class TestResultCaches {
    /** Its options take precedence over the workspace's, and also apply to a remote cache. */
    private static final String BAZEL_FILE_NAME = ".bazelrc";

    private static final String BAZEL_SETTING = "\ntest --nocache_test_results\n";
    private static final String GRADLE_HOME_VARIABLE = "GRADLE_USER_HOME";
    private static final String GRADLE_FILE_NAME = ".gradle/init.d/mergeq-mainline-check.gradle";

    /** A task that is never up to date is not loaded from the build cache either. */
    private static final String GRADLE_SCRIPT =
            "gradle.beforeProject { it.tasks.withType(AbstractTestTask).configureEach { outputs.upToDateWhen { false } } }\n";

    private static final String MAVEN_FILE_NAME = ".mavenrc";
    private static final String MAVEN_OPTION = "-Dmaven.build.cache.skipCache=true";
    private static final String MAVEN_SETTING = "\nMAVEN_OPTS=\"${MAVEN_OPTS-} " + MAVEN_OPTION + "\"\n";

    /** Go ignores an unknown setting in it, but its value is part of the key of every test result. */
    private static final String GO_VARIABLE = "GODEBUG";

    /** These also reach a tool that does not read {@link #MAVEN_FILE_NAME}, and a command that replaces {@link #GO_VARIABLE}. */
    private static final Map<String, String> OPTIONS_BY_VARIABLE =
            Map.of("MAVEN_OPTS", MAVEN_OPTION, "GOFLAGS", "-count=1");

    /** A regular expression for Java and git that matches where Make or a shell gives the variable {@code %1$s} a default value. */
    private static final String DEFAULT_VALUE = "%1$s[ \t]*[?]=|ifndef +%1$s|[$][{]%1$s:?[-=][^}]";

    private TestResultCaches() {}

    /**
     * Returns the variables to add to {@code environment}. It omits a variable of options that the project uses, because
     * {@code go build $(GOFLAGS)} or {@code GOFLAGS ?= -tags=a} would make a check run other commands than a build.
     * Many libraries name {@link #GO_VARIABLE}, so only a default value of it counts.
     */
    static Map<String, String> createVariables(Map<String, String> environment, String command, Checkout checkout)
            throws GitException {
        Map<String, String> variables = new HashMap<>();
        String setting = "mergeqcheck=" + UUID.randomUUID();
        if (environment.containsKey(GO_VARIABLE)) {
            variables.put(GO_VARIABLE, environment.get(GO_VARIABLE) + "," + setting);
        } else if (!hasDefaultValue(command, GO_VARIABLE)
                && !checkout.mayContainMatch(DEFAULT_VALUE.formatted(GO_VARIABLE))) {
            variables.put(GO_VARIABLE, setting);
        }
        for (Map.Entry<String, String> entry : OPTIONS_BY_VARIABLE.entrySet()) {
            if (!environment.containsKey(entry.getKey())
                    && !hasDefaultValue(command, entry.getKey())
                    && !checkout.mayContainMatch(entry.getKey())) {
                variables.put(entry.getKey(), entry.getValue());
            }
        }
        return variables;
    }

    private static boolean hasDefaultValue(String command, String variable) {
        return Pattern.compile(DEFAULT_VALUE.formatted(variable))
                .matcher(command)
                .find();
    }

    private static void appendSetting(CacheLayer layer, String fileName, String setting) throws IOException {
        Path file = layer.getUpperDirectory().resolve(fileName);
        for (Path directory : layer.lowerDirectories()) {
            if (Files.isRegularFile(directory.resolve(fileName), LinkOption.NOFOLLOW_LINKS)) {
                Files.write(file, Files.readAllBytes(directory.resolve(fileName)));
                break;
            }
        }
        Files.writeString(file, setting, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    static void addSettings(CacheLayer layer) throws IOException {
        appendSetting(layer, BAZEL_FILE_NAME, BAZEL_SETTING);
        appendSetting(layer, MAVEN_FILE_NAME, MAVEN_SETTING);
        Path script = layer.getUpperDirectory().resolve(GRADLE_FILE_NAME);
        Files.createDirectories(script.getParent());
        Files.writeString(script, GRADLE_SCRIPT);
    }

    /**
     * Covers a home directory that other builds use too, and that therefore must not get the settings. It fills
     * {@code directory} with the settings and with links to everything else, and returns the variables that select it.
     */
    static Map<String, String> linkSharedHome(Sandbox sandbox, Path directory)
            throws IOException, InterruptedException {
        Map<String, String> environment = sandbox.getEnvironment();
        if (sandbox.isHomeLayered() && !environment.containsKey(GRADLE_HOME_VARIABLE)) {
            return Map.of();
        }
        Path home = Path.of(environment.getOrDefault("HOME", System.getProperty("user.home")));
        Path gradleHome = Path.of(environment.getOrDefault(GRADLE_HOME_VARIABLE, home + "/.gradle"));
        Path script = directory.resolve(GRADLE_FILE_NAME);
        FileTrees.deletePaths(directory);
        Files.createDirectories(script.getParent());
        Files.writeString(script, GRADLE_SCRIPT);
        Files.writeString(
                directory.resolve(BAZEL_FILE_NAME),
                "try-import '" + home.resolve(BAZEL_FILE_NAME) + "'" + BAZEL_SETTING);
        String mavenFile = "'" + home.resolve(MAVEN_FILE_NAME).toString().replace("'", "'\\''") + "'";
        Files.writeString(
                directory.resolve(MAVEN_FILE_NAME), "[ ! -f " + mavenFile + " ] || . " + mavenFile + MAVEN_SETTING);
        Map<String, String> variables = new HashMap<>();
        if (!sandbox.isHomeLayered()) {
            linkEntries(home, directory);
            variables.put("HOME", directory.toString());
        }
        // In a sandbox, the JVM finds the layer whatever HOME says.
        if (!sandbox.isolatesHome() || environment.containsKey(GRADLE_HOME_VARIABLE)) {
            linkEntries(gradleHome.resolve("init.d"), directory.resolve(".gradle/init.d"));
            linkEntries(gradleHome, directory.resolve(".gradle"));
            variables.put(GRADLE_HOME_VARIABLE, directory.resolve(".gradle").toString());
        }
        return variables;
    }

    private static void linkEntries(Path source, Path destination) throws IOException {
        if (source.isAbsolute() && Files.isDirectory(source)) {
            for (Path entry : MoreFiles.listFiles(source)) {
                Path link = destination.resolve(entry.getFileName());
                if (Files.notExists(link, LinkOption.NOFOLLOW_LINKS)) {
                    Files.createSymbolicLink(link, entry);
                }
            }
        }
    }

    static void removeSettings(CacheLayer layer) throws IOException, InterruptedException {
        FileTrees.deletePaths(
                layer.getUpperDirectory().resolve(BAZEL_FILE_NAME),
                layer.getUpperDirectory().resolve(MAVEN_FILE_NAME),
                layer.getUpperDirectory().resolve(GRADLE_FILE_NAME));
    }
}
