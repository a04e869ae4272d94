package io.mergeq.git;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The resources that a process tree has used so far, as proc(5) reports them.
 *
 * @param counters the I/O counters, memory sizes and TCP send queues of the processes; empty if the system does not report them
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
            return byteCounts + Files.readString(directory.resolve("statm")) + readSendQueues(directory);
        } catch (IOException e) {
            return "";
        }
    }

    /** The I/O counters also omit send(2), and the kernel may need minutes to transmit what one call has passed to it. */
    private static String readSendQueues(Path directory) {
        StringBuilder queues = new StringBuilder();
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(directory.resolve("fd"))) {
            for (Path descriptor : descriptors) {
                String file = Files.readSymbolicLink(descriptor).toString();
                if (file.startsWith("socket:")) {
                    queues.append(ProcessTables.getSendQueues(directory).getOrDefault(file, ""));
                }
            }
        } catch (IOException | DirectoryIteratorException expected) {
            // The process closed a descriptor or ended.
        }
        return queues.toString();
    }
}
