package io.mergeq.git;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Detects commands whose remote has stopped answering, for any transport. Thread-safe.
 *
 * <p>A command is idle while none of its processes transfers data or computes. A git server sends a keepalive packet every
 * 5 s while it runs a hook or prepares a pack, so a long idle time means a dead connection. Some servers and proxies do
 * not deliver those packets. Each command may therefore be idle twice as long as the previous one of its kind was, so that
 * retries succeed on any remote that answers at all. See journal/stalled-connections.md.
 */
final class StallDetector {
    static final Duration DEFAULT_MIN_IDLE_TIMEOUT = Duration.ofSeconds(20);

    /** The total timeout distinguishes a clone from other fetches, and a landing from other pushes. */
    private record CommandKind(String subcommand, Duration totalTimeout) {}

    private final Duration minIdleTimeout;
    private final Map<CommandKind, Duration> previousIdleTimes = new ConcurrentHashMap<>();

    StallDetector(Duration minIdleTimeout) {
        this.minIdleTimeout = minIdleTimeout;
    }

    /** Returns the monitor of one command, which {@code builder} starts. */
    GitProcess.Monitor createMonitor(ProcessBuilder builder, String subcommand, Duration totalTimeout) {
        return new IdleMonitor(new CommandKind(subcommand, totalTimeout), new UserTimeouts(builder));
    }

    /** Counts samples instead of reading a clock, so a pause of this JVM does not count as idle time. */
    private final class IdleMonitor implements GitProcess.Monitor {
        private final CommandKind kind;
        private final UserTimeouts userTimeouts;
        private Duration idleTimeout;
        private Duration idleTime = Duration.ZERO;
        private Duration maxIdleTime = Duration.ZERO;
        private @Nullable ProcessActivity previousActivity;

        IdleMonitor(CommandKind kind, UserTimeouts userTimeouts) {
            this.kind = kind;
            this.userTimeouts = userTimeouts;
            this.idleTimeout = Comparators.max(
                    minIdleTimeout,
                    previousIdleTimes.getOrDefault(kind, Duration.ZERO).multipliedBy(2));
        }

        @Override
        public void checkProcesses(List<ProcessHandle> processes) throws GitException {
            ProcessActivity activity = ProcessActivity.readActivity(processes);
            boolean isIdle = previousActivity != null && activity.isIdleSince(previousActivity);
            previousActivity = activity;
            idleTime = isIdle ? idleTime.plus(GitProcess.MONITOR_INTERVAL) : Duration.ZERO;
            maxIdleTime = Comparators.max(maxIdleTime, idleTime);
            if (idleTime.compareTo(idleTimeout) < 0) {
                return;
            }
            idleTimeout = Comparators.max(idleTimeout, userTimeouts.readLongestTimeout(processes));
            if (idleTime.compareTo(idleTimeout) >= 0) {
                throw new GitException("git " + kind.subcommand() + " received nothing from the remote for "
                        + idleTime.toSeconds() + " s");
            }
        }

        @Override
        public void recordEnd() {
            previousIdleTimes.put(kind, maxIdleTime);
        }
    }
}
