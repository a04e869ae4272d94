package io.mergeq.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.CommandProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the build scripts in a checkout whose {@code mvnw} only creates the output directories. */
class ToolLibrariesIT {
    @Test
    void distributionBuildKeepsOldLibrariesThatWereJustRequested(@TempDir Path checkout) throws Exception {
        Files.createDirectories(checkout.resolve("tools"));
        Files.createDirectories(checkout.resolve("cli/src/main"));
        for (String file : List.of("mergeq", "tools/build-tool-libraries", "pom.xml", "cli/pom.xml")) {
            Files.copy(Path.of("..", file), checkout.resolve(file));
        }
        Files.setPosixFilePermissions(
                Files.writeString(
                        checkout.resolve("mvnw"),
                        "#!/bin/sh\nmkdir -p cli/target/quick/mergeq benchmarks/target/quick/lib\n"),
                PosixFilePermissions.fromString("rwx------"));
        Path libraryDirectory = Path.of(runScript(checkout.resolve("tools/build-tool-libraries")));
        Files.setLastModifiedTime(libraryDirectory, FileTime.fromMillis(0));

        runScript(checkout.resolve("tools/build-tool-libraries"));
        runScript(checkout.resolve("mergeq"));

        assertThat(libraryDirectory).isDirectory();
    }

    private static String runScript(Path script) throws Exception {
        return CommandProcess.startProgram(Map.of("MERGEQ_PRINT_LAUNCHER", "1"), "bash", script)
                .waitForResult()
                .assertSuccess()
                .standardOutput()
                .strip();
    }
}
