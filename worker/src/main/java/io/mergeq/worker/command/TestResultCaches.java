package io.mergeq.worker.command;

import com.google.common.collect.Maps;
import io.mergeq.sandbox.CacheLayer;
import io.mergeq.sandbox.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;

/**
 * Makes build tools run tests again in a check of the mainline, where a cached pass would hide a broken environment.
 * Tools that compare modification times, such as Make, need no setting, because a check gets a new checkout.
 */
final class TestResultCaches {
    /** Its options take precedence over the workspace's, and also apply to a remote cache. */
    private static final String BAZEL_FILE_NAME = ".bazelrc";

    private static final String GRADLE_FILE_NAME = ".gradle/init.d/mergeq-mainline-check.gradle";

    /** A task that is never up to date is not loaded from the build cache either. */
    private static final String GRADLE_SCRIPT =
            "gradle.beforeProject { it.tasks.withType(AbstractTestTask).configureEach { outputs.upToDateWhen { false } } }\n";

    private static final Map<String, String> OPTIONS_BY_VARIABLE =
            Map.of("MAVEN_OPTS", "-Dmaven.build.cache.skipCache=true", "GOFLAGS", "-count=1");

    private TestResultCaches() {}

    /** Returns the variables to add to {@code environment}. */
    static Map<String, String> createVariables(Map<String, String> environment) {
        return Map.copyOf(Maps.transformEntries(
                OPTIONS_BY_VARIABLE, (name, option) -> environment.getOrDefault(name, "") + " " + option));
    }

    static void addSettings(CacheLayer layer) throws IOException {
        Path file = layer.getUpperDirectory().resolve(BAZEL_FILE_NAME);
        for (Path directory : layer.lowerDirectories()) {
            if (Files.isRegularFile(directory.resolve(BAZEL_FILE_NAME), LinkOption.NOFOLLOW_LINKS)) {
                Files.write(file, Files.readAllBytes(directory.resolve(BAZEL_FILE_NAME)));
                break;
            }
        }
        Files.writeString(
                file, "\ntest --nocache_test_results\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        Path script = layer.getUpperDirectory().resolve(GRADLE_FILE_NAME);
        Files.createDirectories(script.getParent());
        Files.writeString(script, GRADLE_SCRIPT);
    }

    static void removeSettings(CacheLayer layer) throws IOException, InterruptedException {
        FileTrees.deletePaths(
                layer.getUpperDirectory().resolve(BAZEL_FILE_NAME),
                layer.getUpperDirectory().resolve(GRADLE_FILE_NAME));
    }
}
