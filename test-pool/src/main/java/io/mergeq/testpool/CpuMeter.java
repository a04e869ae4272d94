package io.mergeq.testpool;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Samples the CPU time of a process and its descendants, including those that outlive their parent, as a cluster's nodes do. */
final class CpuMeter {
    private static final long MILLISECONDS_PER_TICK = 10;

    // The indexes of utime, stime, cutime and cstime among the fields of /proc/PID/stat that follow the name.
    private static final int FIRST_TIME_INDEX = 11;
    private static final int TIME_FIELD_COUNT = 4;

    private final Set<ProcessHandle> processes = new HashSet<>();
    private final Map<ProcessHandle, Long> tickCountsByRoot = new HashMap<>();

    CpuMeter(ProcessHandle process) {
        processes.add(process);
    }

    void recordSample() {
        processes.removeIf(process -> !process.isAlive());
        List<ProcessHandle> roots = processes.stream()
                .filter(process -> process.parent().filter(processes::contains).isEmpty())
                .toList();
        for (ProcessHandle root : roots) {
            List<ProcessHandle> tree =
                    Stream.concat(Stream.of(root), root.descendants()).toList();
            processes.addAll(tree);
            tickCountsByRoot.merge(
                    root, tree.stream().mapToLong(CpuMeter::readTickCount).sum(), Math::max);
        }
    }

    Duration getCpuTime() {
        return Duration.ofMillis(MILLISECONDS_PER_TICK
                * tickCountsByRoot.values().stream().mapToLong(Long::longValue).sum());
    }

    /** Includes the children for which {@code process} has waited. Returns 0 if it has exited. */
    private static long readTickCount(ProcessHandle process) {
        try {
            String status = Files.readString(
                    Path.of("/proc", Long.toString(process.pid()), "stat"), StandardCharsets.ISO_8859_1);
            return Splitter.on(' ')
                    .splitToStream(status.substring(status.lastIndexOf(") ") + 2))
                    .skip(FIRST_TIME_INDEX)
                    .limit(TIME_FIELD_COUNT)
                    .mapToLong(Long::parseLong)
                    .sum();
        } catch (IOException exited) {
            return 0;
        }
    }
}
