package io.mergeq.git;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The resources that a process tree has used so far, as proc(5) reports them.
 *
 * @param counters the I/O counters and memory sizes of the processes; empty if the system does not report them
 */
record ProcessActivity(String counters, Duration cpuTime) {
    /** A process that only polls its socket can gain one 10 ms tick of user time and one of system time between samples. */
    private static final Duration MAX_IDLE_CPU_TIME = Duration.ofMillis(20);

    /** These counts include failed calls, and an idle curl 8 keeps reading an empty descriptor. */
    private static final Pattern SYSTEM_CALL_COUNT = Pattern.compile("sysc[rw]: \\d+");

    static ProcessActivity readActivity(List<ProcessHandle> processes) {
        StringBuilder counters = new StringBuilder();
        Duration cpuTime = Duration.ZERO;
        for (ProcessHandle process : processes) {
            counters.append(readCounters(process));
            cpuTime = cpuTime.plus(process.info().totalCpuDuration().orElse(Duration.ZERO));
        }
        return new ProcessActivity(counters.toString(), cpuTime);
    }

    boolean isIdleSince(ProcessActivity previous) {
        return !counters.isEmpty()
                && counters.equals(previous.counters)
                && cpuTime.minus(previous.cpuTime).compareTo(MAX_IDLE_CPU_TIME) <= 0;
    }

    /** The I/O counters omit recv(2), but git either writes what it receives to a pipe or stores it in memory. */
    private static String readCounters(ProcessHandle process) {
        Path directory = Path.of("/proc", Long.toString(process.pid()));
        try {
            String byteCounts = SYSTEM_CALL_COUNT
                    .matcher(Files.readString(directory.resolve("io")))
                    .replaceAll("");
            return byteCounts + Files.readString(directory.resolve("statm"));
        } catch (IOException e) {
            return "";
        }
    }
}
