package io.mergeq.faults;

import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.CommandResult;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;

/** Runs {@link FaultTestCommand} in its own JVM, with the flags of {@code fault-tests/run}. */
final class FaultTestProcess {
    private FaultTestProcess() {}

    static CommandResult runFaultTest(Object... arguments) {
        Stream<String> javaArguments = Stream.of(
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=20",
                "-XX:-UsePerfData",
                "-Dmergeq.launcher=" + System.getProperty("mergeq.launcher"),
                "-Dmergeq.checkout=" + System.getProperty("mergeq.checkout"),
                "-cp",
                System.getProperty("java.class.path"),
                FaultTestCommand.class.getName());
        return CommandProcess.startProgram(
                        Map.of(),
                        System.getProperty("java.home") + "/bin/java",
                        Stream.concat(javaArguments, Arrays.stream(arguments)).toArray())
                .waitForResult();
    }
}
