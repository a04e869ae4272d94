package io.mergeq.testpool;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;

/** The recorded duration and CPU time of each test class, as {@code NAME=SECONDS CPU_SECONDS}. */
final class ClassDurations {
    private static final int UNMEASURED_INTEGRATION_SLOT_COUNT = 3;

    private final Properties entries = new Properties();

    ClassDurations(Path file) throws IOException {
        try (Reader reader = Files.newBufferedReader(file)) {
            entries.load(reader);
        }
    }

    /** A class without a recorded duration may be long, and so comes first. */
    List<TestClass> sortLongestFirst(List<TestClass> classes) {
        return classes.stream()
                .sorted(Comparator.comparingDouble(
                                (TestClass testClass) -> parseSeconds(testClass).get(0))
                        .reversed())
                .toList();
    }

    /**
     * Returns the mean number of cores that {@code testClass} kept busy. An integration test gets more than that, because its
     * processes start in bursts and have timeouts.
     */
    int getSlotCount(TestClass testClass) {
        List<Double> seconds = parseSeconds(testClass);
        if (seconds.size() == 1) {
            return testClass.isIntegrationTest() ? UNMEASURED_INTEGRATION_SLOT_COUNT : 1;
        }
        double coreCount = seconds.get(1) / Math.max(1, seconds.get(0));
        return testClass.isIntegrationTest()
                ? Math.max(TestClass.MIN_SLOTS_PER_INTEGRATION_TEST, (int) Math.ceil(coreCount))
                : Math.max(1, (int) Math.round(coreCount));
    }

    static void writeDurations(List<ClassResult> results, Path file) throws IOException {
        Files.write(
                file,
                results.stream()
                        .map(result -> result.testClass().name() + "="
                                + result.duration().toSeconds() + " "
                                + result.cpuTime().toSeconds())
                        .sorted()
                        .toList());
    }

    private List<Double> parseSeconds(TestClass testClass) {
        return Splitter.on(' ')
                .splitToStream(entries.getProperty(testClass.name(), "Infinity"))
                .map(Double::valueOf)
                .toList();
    }
}
