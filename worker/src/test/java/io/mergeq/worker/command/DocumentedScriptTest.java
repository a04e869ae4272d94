package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the build script of the manual with a Makefile whose goals come from a pattern rule. */
class DocumentedScriptTest {
    @ParameterizedTest
    @CsvSource({"app, app", "*, app lib server", "removed, app lib server", "ignored:docs, ''", "lib, app lib server"})
    void testsAtLeastTheAffectedTargets(String target, String expectedTests, @TempDir Path directory) throws Exception {
        for (String name : List.of("app", "lib", "server", target.equals("lib") ? "test-lib" : "docs")) {
            Files.createDirectory(directory.resolve(name));
        }
        Files.writeString(directory.resolve("Makefile"), "test: test-app test-lib test-server\ntest-%:\n\t@ls -d $*\n");
        Process process = startScript(directory, target);

        assertThat(String.join(
                        " ",
                        new String(process.getInputStream().readAllBytes(), UTF_8)
                                .lines()
                                .toList()))
                .isEqualTo(expectedTests);
        assertThat(process.waitFor()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"app/test.sh, app", "lib/test.sh, lib app", "lib/value.sh, lib app", "common.sh, *", "Makefile, *"})
    void failsForEachBrokenFile(String path, String affectedTargets, @TempDir Path directory) throws Exception {
        Map<String, String> files = Map.of(
                "Makefile", "test: test-app test-lib\ntest-%:\n\tsh -e $*/test.sh\n",
                "common.sh", "",
                "lib/value.sh", "",
                "lib/test.sh", ". ./common.sh",
                "app/test.sh", ". lib/value.sh");
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.createDirectories(directory.resolve(file.getKey()).getParent());
            Files.writeString(directory.resolve(file.getKey()), file.getValue());
        }
        assertThat(startScript(directory, affectedTargets).waitFor()).isZero();

        Files.writeString(directory.resolve(path), "false\n");
        assertThat(startScript(directory, affectedTargets).waitFor()).isNotZero();
    }

    private static Process startScript(Path directory, String targets) throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", "command -v make").start().waitFor() == 0, "make is not installed");
        String manual = Files.readString(Path.of("../docs/operators/builds.md"));
        int start = manual.indexOf("# ci/build.sh");
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", manual.substring(start, manual.indexOf("```", start)))
                .directory(directory.toFile());
        builder.environment().keySet().retainAll(List.of("PATH"));
        builder.environment()
                .put(
                        "MERGEQ_TARGETS_FILE",
                        Files.write(directory.resolve("targets"), List.of(targets.split(" ", -1)))
                                .toString());
        builder.environment().put("MERGEQ_FAILED_TARGETS_FILE", "/dev/null");
        return builder.start();
    }
}
