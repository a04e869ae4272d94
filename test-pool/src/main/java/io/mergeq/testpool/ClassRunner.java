package io.mergeq.testpool;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.testreports.ReportLimits;
import io.mergeq.testreports.TestOutcome;
import io.mergeq.testreports.TestReportReader;
import io.mergeq.testreports.TestResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Runs a test class in its own JVM, with the class path and the working directory that Surefire would use.
 *
 * @param reportDirectory gets a subdirectory for each class, with its output and its XML reports
 * @param jvmOptions are used for all classes, and {@code integrationOptions} also for integration tests
 */
record ClassRunner(Path reportDirectory, List<String> jvmOptions, List<String> integrationOptions, Duration timeout) {
    /** The launcher prints these after the last test. A test that calls {@code System.exit(0)} prevents that. */
    private static final String SUMMARY_HEADING = "Test run finished after ";

    private static final String FAILURES_HEADING = "Failures (";
    private static final int CONTEXT_LINE_COUNT = 40;
    private static final long SAMPLE_INTERVAL_MS = 1000;

    ClassResult runClass(TestClass testClass, Map<String, String> variables) throws IOException, InterruptedException {
        Path directory = Files.createDirectories(getLogFile(testClass).getParent());
        long startNanos = System.nanoTime();
        ProcessBuilder builder = new ProcessBuilder(createCommand(testClass, directory))
                .directory(testClass.module().directory().toFile())
                .redirectErrorStream(true)
                .redirectOutput(getLogFile(testClass).toFile());
        builder.environment().putAll(variables);
        Process process = builder.start();
        CpuMeter meter = new CpuMeter(process.toHandle());
        boolean hasExited;
        try {
            process.getOutputStream().close();
            do {
                meter.recordSample();
                hasExited = process.waitFor(SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
            } while (!hasExited && System.nanoTime() - startNanos < timeout.toNanos());
        } finally {
            if (process.isAlive()) {
                List<ProcessHandle> descendants = process.descendants().toList();
                process.destroyForcibly();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
        }
        Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
        if (!hasExited) {
            return createFailure(testClass, duration, "exceeded the timeout of " + timeout.toSeconds() + " s");
        }
        if (readLog(testClass).stream().noneMatch(line -> line.startsWith(SUMMARY_HEADING))) {
            return createFailure(
                    testClass,
                    duration,
                    "the JVM exited with status " + process.exitValue() + " before its tests ended");
        }
        ClassResult result = new ClassResult(
                testClass,
                duration,
                meter.getCpuTime(),
                TestReportReader.readDirectory(directory, ReportLimits.DEFAULT).stream()
                        .flatMap(report -> report.results().stream())
                        .toList());
        return process.exitValue() != 0 && result.listFailures().isEmpty()
                ? createFailure(testClass, duration, "the JVM exited with status " + process.exitValue())
                : result;
    }

    /** Returns the end of the output of {@code testClass}, including all stack traces of its failures. */
    String readFailureOutput(TestClass testClass) throws IOException {
        List<String> lines = readLog(testClass);
        int endIndex = findLastLine(lines, SUMMARY_HEADING, lines.size());
        int failuresIndex = findLastLine(lines, FAILURES_HEADING, endIndex);
        return String.join("\n", lines.subList(Math.max(0, failuresIndex - CONTEXT_LINE_COUNT), endIndex))
                + "\nFull output: " + getLogFile(testClass);
    }

    private List<String> createCommand(TestClass testClass, Path directory) throws IOException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java", "-ea"));
        command.addAll(jvmOptions);
        if (testClass.isIntegrationTest()) {
            command.addAll(integrationOptions);
        } else {
            // A parallel stream would otherwise occupy every core.
            command.add("-Djava.util.concurrent.ForkJoinPool.common.parallelism=4");
        }
        command.addAll(List.of(
                "-Djqwik.database=" + directory.resolve("jqwik-database"),
                "-classpath",
                testClass.module().readClasspath(),
                "org.junit.platform.console.ConsoleLauncher",
                "execute",
                "--disable-banner",
                "--disable-ansi-colors",
                "--details=summary",
                "--reports-dir=" + directory,
                "--select-class=" + testClass.name()));
        return command;
    }

    private Path getLogFile(TestClass testClass) {
        return reportDirectory.resolve(Path.of(testClass.module().getName(), testClass.name(), "output.log"));
    }

    private List<String> readLog(TestClass testClass) throws IOException {
        return new String(Files.readAllBytes(getLogFile(testClass)), UTF_8)
                .lines()
                .toList();
    }

    /** Returns {@code endIndex} if no line before it starts with {@code prefix}. */
    private static int findLastLine(List<String> lines, String prefix, int endIndex) {
        for (int index = endIndex - 1; index >= 0; index--) {
            if (lines.get(index).startsWith(prefix)) {
                return index;
            }
        }
        return endIndex;
    }

    private static ClassResult createFailure(TestClass testClass, Duration duration, String message) {
        return new ClassResult(
                testClass,
                duration,
                duration,
                List.of(new TestResult(testClass.name(), TestOutcome.FAILED, duration, message)));
    }
}
