package io.mergeq.benchmarks.cluster;

import io.mergeq.cli.cluster.NodeReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The processor time that a node has used since it started, and its peak resident memory. */
record NodeUsage(
        NodeReport node,
        long readAtNanos,
        double cpuS,
        double childCpuS,
        int threadCount,
        double stateThreadCpuS,
        double plannerThreadCpuS,
        long peakResidentMib) {
    private static final double TICKS_PER_SECOND = 100;
    private static final int USER_TIME_FIELD_INDEX = 11;
    private static final int CHILD_TIME_FIELD_INDEX = 13;
    private static final Pattern PEAK_RESIDENT_KIB = Pattern.compile("VmHWM:\\s*(\\d+)");

    static NodeUsage read(NodeReport node) {
        Path process = Path.of("/proc", String.valueOf(node.pid()));
        try (Stream<Path> threads = Files.list(process.resolve("task"))) {
            List<String> threadStatistics =
                    threads.map(NodeUsage::readStatistics).toList();
            return new NodeUsage(
                    node,
                    System.nanoTime(),
                    parseCpuS(readStatistics(process)),
                    parseCpuS(readStatistics(process), CHILD_TIME_FIELD_INDEX),
                    threadStatistics.size(),
                    sumCpuS(threadStatistics, "mergeq-state"),
                    sumCpuS(threadStatistics, "mergeq-planner"),
                    PEAK_RESIDENT_KIB
                            .matcher(Files.readString(process.resolve("status")))
                            .results()
                            .mapToLong(match -> Long.parseLong(match.group(1)) >> 10)
                            .findFirst()
                            .orElseThrow());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the resource usage of " + node.name(), e);
        }
    }

    /** Includes the child processes that have ended. */
    double countCoresSince(NodeUsage earlier) {
        return (cpuS + childCpuS - earlier.cpuS - earlier.childCpuS) / ((readAtNanos - earlier.readAtNanos) / 1e9);
    }

    /** Describes the usage from this reading until now. */
    String describeUsageSince() {
        NodeUsage now = read(node);
        double elapsedS = (now.readAtNanos - readAtNanos) / 1e9;
        return String.format(
                Locale.ROOT,
                "%s%s: %.2f cores, %.2f in child processes, state thread %.0f%%, planner thread %.0f%%, peak resident %d MiB",
                node.name(),
                node.leader() ? " (leader)" : "",
                (now.cpuS - cpuS) / elapsedS,
                (now.childCpuS - childCpuS) / elapsedS,
                100 * (now.stateThreadCpuS - stateThreadCpuS) / elapsedS,
                100 * (now.plannerThreadCpuS - plannerThreadCpuS) / elapsedS,
                now.peakResidentMib);
    }

    /** Returns the {@code stat} file of a process or thread, or an empty string if it has ended. */
    private static String readStatistics(Path directory) {
        try {
            return Files.readString(directory.resolve("stat"));
        } catch (IOException e) {
            return "";
        }
    }

    private static double sumCpuS(List<String> threadStatistics, String threadName) {
        return threadStatistics.stream()
                .filter(statistics -> statistics.contains("(" + threadName + ")"))
                .mapToDouble(NodeUsage::parseCpuS)
                .sum();
    }

    private static double parseCpuS(String statistics) {
        return parseCpuS(statistics, USER_TIME_FIELD_INDEX);
    }

    /** The system time follows the user time at {@code fieldIndex}. */
    private static double parseCpuS(String statistics, int fieldIndex) {
        String[] fields = statistics.substring(statistics.lastIndexOf(')') + 2).split(" ", -1);
        return (Long.parseLong(fields[fieldIndex]) + Long.parseLong(fields[fieldIndex + 1])) / TICKS_PER_SECOND;
    }
}
