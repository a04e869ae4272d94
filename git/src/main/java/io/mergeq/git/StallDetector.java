package io.mergeq.git;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects commands whose remote has stopped answering, for any transport. Thread-safe.
 *
 * <p>A command is idle while none of its processes transfers data or computes. A git server sends a keepalive packet every
 * 5 s while it runs a hook or prepares a pack, so a long idle time means a dead connection. Some servers and proxies do
 * not deliver those packets. Each command may therefore be idle twice as long as the previous one of its kind was, so that
 * retries succeed on any remote that answers at all. An outage lengthens the timeout too, so such a command is ended early
 * if the remote ignores a probe and then answers one. A hook may be slow only for some refs or commits, so a command
 * also gets twice the idle time of the previous one with the same <em>subject</em>. See journal/stalled-connections.md.
 */
final class StallDetector {
    static final Duration DEFAULT_MIN_IDLE_TIMEOUT = Duration.ofSeconds(20);

    private static final int MAX_SUBJECT_COUNT = 10_000;

    /** The total timeout distinguishes a clone from other fetches, and a push of the fence from other pushes. */
    private record CommandKind(String subcommand, Duration totalTimeout) {}

    private final Duration minIdleTimeout;
    private final Map<CommandKind, Duration> previousIdleTimes = new ConcurrentHashMap<>();

    private final Map<String, Duration> idleTimesBySubject = CacheBuilder.newBuilder()
            .maximumSize(MAX_SUBJECT_COUNT)
            .<String, Duration>build()
            .asMap();

    /** Whether a probe has failed, and the remote has answered nothing since. */
    private volatile boolean remoteSilent;

    StallDetector(Duration minIdleTimeout) {
        this.minIdleTimeout = minIdleTimeout;
    }

    /** Creates the monitor of one command, which {@code builder} starts. {@code probe} reads from its remote. */
    interface MonitorFactory {
        GitProcess.Monitor createMonitor(
                ProcessBuilder builder, String subcommand, Duration totalTimeout, Supplier<ProcessBuilder> probe);
    }

    /** {@code subjects} name what the commands have in common with their retries. */
    MonitorFactory createFactory(List<String> subjects) {
        return (builder, subcommand, totalTimeout, probe) ->
                new IdleMonitor(new CommandKind(subcommand, totalTimeout), subjects, new UserTimeouts(builder), probe);
    }

    /** Counts samples instead of reading a clock, so a pause of this JVM does not count as idle time. */
    private final class IdleMonitor implements GitProcess.Monitor {
        private final CommandKind kind;
        private final List<String> subjects;
        private final UserTimeouts userTimeouts;
        private final Supplier<ProcessBuilder> probeBuilder;
        private final boolean hasExtendedTimeout;
        private @Nullable Future<Boolean> probe;
        private Duration idleTimeout;
        private Duration idleTime = Duration.ZERO;
        private Duration maxIdleTime = Duration.ZERO;
        private @Nullable ProcessActivity previousActivity;

        IdleMonitor(
                CommandKind kind,
                List<String> subjects,
                UserTimeouts userTimeouts,
                Supplier<ProcessBuilder> probeBuilder) {
            this.probeBuilder = probeBuilder;
            this.kind = kind;
            this.userTimeouts = userTimeouts;
            this.subjects = subjects;
            Duration previousIdleTime = subjects.stream()
                    .map(subject -> idleTimesBySubject.getOrDefault(subject, Duration.ZERO))
                    .reduce(previousIdleTimes.getOrDefault(kind, Duration.ZERO), Comparators::max);
            this.idleTimeout = Comparators.max(minIdleTimeout, previousIdleTime.multipliedBy(2));
            this.hasExtendedTimeout = idleTimeout.compareTo(minIdleTimeout) > 0;
        }

        @Override
        public void checkProcesses(List<ProcessHandle> processes) throws GitException {
            ProcessActivity activity = ProcessActivity.readActivity(processes);
            boolean isIdle = previousActivity != null && activity.isIdleSince(previousActivity);
            previousActivity = activity;
            idleTime = isIdle ? idleTime.plus(GitProcess.MONITOR_INTERVAL) : Duration.ZERO;
            maxIdleTime = Comparators.max(maxIdleTime, idleTime);
            if (idleTime.compareTo(idleTimeout) >= 0) {
                idleTimeout = Comparators.max(idleTimeout, userTimeouts.readLongestTimeout(processes));
            }
            if (idleTime.compareTo(idleTimeout) >= 0
                    || (hasExtendedTimeout && idleTime.compareTo(minIdleTimeout) >= 0 && hasOutageEnded())) {
                throw new GitTimeoutException("git " + kind.subcommand() + " received nothing from the remote for "
                        + idleTime.toSeconds() + " s");
            }
        }

        /** Probes the remote until it answers. If it always answers, this command may wait for a slow hook. */
        private boolean hasOutageEnded() throws GitException {
            if (probe != null && !probe.isDone()) {
                return false;
            }
            if (probe != null && GitTask.awaitResult(probe)) {
                boolean wasSilent = remoteSilent;
                remoteSilent = false;
                return wasSilent;
            }
            if (probe != null) {
                remoteSilent = true;
            }
            probe = GitProcess.THREADS.submit(this::runProbe);
            return false;
        }

        /** Returns whether the remote answered in time, if only with an error. */
        private boolean runProbe() {
            try {
                GitProcess.runProcess(probeBuilder.get(), "ls-remote", "", minIdleTimeout, Integer.MAX_VALUE, null);
                return true;
            } catch (GitException e) {
                return false;
            }
        }

        @Override
        public void recordEnd() {
            previousIdleTimes.put(kind, maxIdleTime);
            for (String subject : subjects) {
                idleTimesBySubject.compute(subject, (key, time) -> maxIdleTime.isZero() ? null : maxIdleTime);
            }
            if (idleTime.compareTo(minIdleTimeout) < 0) {
                remoteSilent = false;
            }
            if (probe != null) {
                probe.cancel(true);
            }
        }
    }
}
