package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Identifies the processes of a build by their soft {@code RLIMIT_LOCKS}. Linux does not enforce that limit, shows it in
 * {@code /proc/PID/limits}, and copies it to every descendant. Unlike a process group, a session, a parent or an
 * environment variable, it survives daemonizing and {@code env -i}; unlike a cgroup or a namespace, it needs no privilege.
 * This class uses only the JDK, as {@link Watchdog} requires.
 *
 * @param minLimit the lowest limit that matches
 * @param maxLimit the highest limit that matches
 */
record ProcessMarker(long minLimit, long maxLimit) {
    private static final String LIMIT_NAME = "Max file locks";
    private static final int MAX_LIMIT_DIGITS = 18;
    private static final int WORKSPACE_INDEX_BITS = 20;
    private static final long WORKER_HASH_MASK = (1L << 38) - 1;
    private static final long MAX_SCAN_INTERVAL_MS = 500;

    /** A process can fork and exit during one scan, so that the scan sees neither it nor its child. */
    private static final int REQUIRED_EMPTY_SCAN_COUNT = 2;

    /** Returns the marker that matches every build of the worker that owns {@code directory}. */
    static ProcessMarker forWorker(Path directory) throws IOException {
        if (!readProcessFile("self", "limits").contains(LIMIT_NAME)) {
            throw new IOException("a worker with a build command requires Linux: /proc/self/limits is not readable");
        }
        Object inode =
                Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
        long hash = UUID.nameUUIDFromBytes(inode.toString().getBytes(UTF_8)).getLeastSignificantBits();
        long minLimit = ((hash & WORKER_HASH_MASK) + 1) << WORKSPACE_INDEX_BITS;
        return new ProcessMarker(minLimit, minLimit + (1L << WORKSPACE_INDEX_BITS) - 1);
    }

    static ProcessMarker of(long limit) {
        return new ProcessMarker(limit, limit);
    }

    ProcessMarker forWorkspace(int index) {
        return of(minLimit + index);
    }

    /** Returns the live processes with this marker, except the calling process. */
    List<ProcessHandle> findProcesses() {
        String[] names = new File("/proc").list();
        if (names == null) {
            throw new IllegalStateException("cannot list /proc");
        }
        String ownPid = Long.toString(ProcessHandle.current().pid());
        List<ProcessHandle> processes = new ArrayList<>();
        for (String pid : names) {
            if (Character.isDigit(pid.charAt(0)) && !pid.equals(ownPid) && matchesProcess(pid)) {
                // A handle signals no later process with its pid, so the marker is read again once the handle exists.
                Optional<ProcessHandle> process = ProcessHandle.of(Long.parseLong(pid));
                if (process.isPresent() && matchesProcess(pid) && isRunning(pid)) {
                    processes.add(process.get());
                }
            }
        }
        return processes;
    }

    /** Sends SIGKILL to the processes with this marker, and blocks until none is left. */
    void killProcesses() {
        long intervalMs = 1;
        int emptyScanCount = 0;
        while (emptyScanCount < REQUIRED_EMPTY_SCAN_COUNT) {
            List<ProcessHandle> processes = findProcesses();
            if (processes.isEmpty()) {
                emptyScanCount++;
            } else {
                emptyScanCount = 0;
                processes.forEach(ProcessHandle::destroyForcibly);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(intervalMs));
                intervalMs = Math.min(2 * intervalMs, MAX_SCAN_INTERVAL_MS);
            }
        }
    }

    /** It runs for each process of the machine in a new JVM, where a regular expression costs more than the system calls. */
    private boolean matchesProcess(String pid) {
        String limits = readProcessFile(pid, "limits");
        int nameIndex = limits.indexOf(LIMIT_NAME);
        if (nameIndex < 0) {
            return false;
        }
        String values = limits.substring(nameIndex + LIMIT_NAME.length()).trim();
        int digitCount = values.indexOf(' ');
        if (digitCount < 0 || digitCount > MAX_LIMIT_DIGITS || !Character.isDigit(values.charAt(0))) {
            return false;
        }
        long limit = Long.parseLong(values.substring(0, digitCount));
        return minLimit <= limit && limit <= maxLimit;
    }

    /** A zombie has ended, unless only its main thread has exited. */
    private static boolean isRunning(String pid) {
        String status = readProcessFile(pid, "status");
        return !(status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
    }

    /** Returns an empty string if the process no longer exists. The stream, unlike a channel, ignores interrupts. */
    private static String readProcessFile(String pid, String name) {
        try (InputStream stream = new FileInputStream("/proc/" + pid + "/" + name)) {
            return new String(stream.readAllBytes(), ISO_8859_1);
        } catch (IOException e) {
            return "";
        }
    }
}
