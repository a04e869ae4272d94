package io.mergeq.testpool;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;

/** The recorded duration of each test class, in seconds. */
final class ClassDurations {
    private ClassDurations() {}

    /** Sorts {@code classes} by their durations in {@code file}. A class without one may be long, and so comes first. */
    static List<TestClass> sortLongestFirst(List<TestClass> classes, Path file) throws IOException {
        Properties seconds = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            seconds.load(reader);
        }
        return classes.stream()
                .sorted(Comparator.comparingDouble((TestClass testClass) ->
                                Double.parseDouble(seconds.getProperty(testClass.name(), "Infinity")))
                        .reversed())
                .toList();
    }

    static void writeDurations(List<ClassResult> results, Path file) throws IOException {
        Files.write(
                file,
                results.stream()
                        .map(result -> result.testClass().name() + "="
                                + result.duration().toSeconds())
                        .sorted()
                        .toList());
    }
}
