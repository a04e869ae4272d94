package io.mergeq.worker.command;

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

    private static final String MAVEN_VARIABLE = "MAVEN_OPTS";

    private TestResultCaches() {}

    /** Returns the variables to add to {@code environment}. */
    static Map<String, String> createVariables(Map<String, String> environment) {
        return Map.of(
                MAVEN_VARIABLE, environment.getOrDefault(MAVEN_VARIABLE, "") + " -Dmaven.build.cache.skipCache=true");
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
    }

    static void removeSettings(CacheLayer layer) throws IOException, InterruptedException {
        FileTrees.deletePaths(layer.getUpperDirectory().resolve(BAZEL_FILE_NAME));
    }
}
