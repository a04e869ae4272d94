package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherIT {
    @Test
    void failsIfItsOutputCannotBeWritten() {
        CommandResult result = CommandProcess.startProgram(
                        Map.of(), "sh", "-c", "\"$0\" completion >/dev/full", System.getProperty("mergeq.launcher"))
                .waitForResult();
        assertThat(result.exitStatus()).isEqualTo(ExitStatus.USAGE_ERROR);
        assertThat(result.standardError()).contains("could not be written");
    }

    @Test
    void findsTheLocalClusterInTheDirectoryThatHomeNames(@TempDir Path home) throws IOException {
        Path config = Files.writeString(
                Files.createDirectory(home.resolve(".mergeq")).resolve("client.yaml"), "format: unknown\n");

        CommandResult result = CommandProcess.startMergeq(Map.of("HOME", home.toString()), "status")
                .waitForResult();

        assertThat(result.standardError()).contains(config.toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator", "worker"})
    void nodeKeepsItsCodeCacheWithoutTheOptimizingCompiler(String role) {
        CommandResult result = CommandProcess.startMergeq(
                        Map.of("MERGEQ_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:+PrintFlagsFinal"), role, "--help")
                .waitForResult();

        assertThat(result.standardOutput()).containsPattern(" ReservedCodeCacheSize += " + (240 << 20));
    }

    @Test
    void probesForShenandoahAgainOnlyAfterTheJvmChanges(@TempDir Path javaHome) throws IOException {
        Path java = Files.createDirectory(javaHome.resolve("bin")).resolve("java");
        String recorder = "#!/bin/sh\necho \"$*\" >>\"$JAVA_HOME/calls\"\n";
        Files.writeString(java, recorder);
        assertThat(java.toFile().setExecutable(true)).isTrue();
        Path release =
                Files.setLastModifiedTime(Files.createFile(javaHome.resolve("release")), FileTime.fromMillis(1_000));

        assertThat(recordJavaCalls(javaHome)).hasSize(2);
        assertThat(recordJavaCalls(javaHome)).singleElement().asString().contains("-XX:+UseShenandoahGC");

        Files.writeString(release, "another JDK");
        Files.writeString(java, recorder + "case $* in *+UseShenandoahGC*) exit 1 ;; esac\n");
        assertThat(recordJavaCalls(javaHome)).last().asString().contains("-XX:+UseG1GC");
    }

    private static List<String> recordJavaCalls(Path javaHome) throws IOException {
        Path calls = Files.writeString(javaHome.resolve("calls"), "");
        CommandProcess.startMergeq(Map.of("JAVA_HOME", javaHome.toString()), "coordinator")
                .waitForResult()
                .assertSuccess();
        return Files.readAllLines(calls);
    }

    @ParameterizedTest
    @ValueSource(strings = {"C", "xx_XX.UTF-8"})
    void decodesArgumentsAsUtf8WithoutAUsableLocale(String locale) {
        // The shell produces the bytes, so that the test does not depend on its own JVM's locale.
        CommandResult result = CommandProcess.startProgram(
                        Map.of("LC_ALL", locale),
                        "sh",
                        "-c",
                        "exec \"$0\" status --config \"$(printf 'caf\\303\\251')\"",
                        System.getProperty("mergeq.launcher"))
                .waitForResult();

        assertThat(result.standardError()).contains("café: no such file");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-Xmx512m", "-XX:MaxHeapSize=512m", "-Xms1g", "-XX:+UseG1GC"})
    void acceptsMemoryOptionsForCoordinator(String javaOptions) {
        CommandProcess.startMergeq(Map.of("MERGEQ_JAVA_OPTS", javaOptions), "coordinator", "--help")
                .waitForResult()
                .assertSuccess();
    }
}
