package io.mergeq.coordinator.jobs;

import io.mergeq.config.LauncherConfig;
import io.mergeq.config.Token;
import io.mergeq.config.Values;
import io.mergeq.core.command.Command;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.SessionId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Launches one job for each session that has a waiting build, and ends the builds that no job will run. Its state is not
 * replicated, so a new leader repeats the launches whose jobs have not claimed their sessions yet.
 */
final class LaunchTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(LaunchTracker.class);

    private final Launcher launcher;
    private final Function<SessionId, Token> ticketIssuer;
    private final Executor executor;
    private final LongSupplier monotonicTimeMs;
    private final Duration startTimeout;
    private final LaunchLimiter limiter;

    /** When each session began to wait for a job. It keeps waiting if its build is cancelled, as the job can run the next. */
    private final Map<SessionId, Long> waitingSinceMs = new HashMap<>();

    private final Set<SessionId> launchedSessions = ConcurrentHashMap.newKeySet();

    LaunchTracker(
            LauncherConfig config,
            Launcher launcher,
            Function<SessionId, Token> ticketIssuer,
            Executor executor,
            LongSupplier monotonicTimeMs) {
        this.launcher = launcher;
        this.ticketIssuer = ticketIssuer;
        this.executor = executor;
        this.monotonicTimeMs = monotonicTimeMs;
        this.startTimeout = config.startTimeout();
        this.limiter = new LaunchLimiter(config.maxLaunchesPerMinute());
    }

    /**
     * Starts the launches that {@code sessions} needs, and returns the commands to execute. A job may claim its session
     * before they commit. So a build is released only if it was cancelling while unclaimed, in which case no job starts it.
     */
    List<Command> launchJobs(JobSessions sessions) {
        long nowMs = monotonicTimeMs.getAsLong();
        Set<SessionId> waitingSessions = new HashSet<>();
        for (SessionId session : sessions.idleSessions()) {
            if (launchedSessions.contains(session) && !hasTimedOut(session, nowMs)) {
                waitingSessions.add(session);
            }
        }
        List<Command> commands = new ArrayList<>();
        for (JobSessions.WaitingBuild build : sessions.waitingBuilds()) {
            if (build.cancelling()) {
                commands.add(
                        new Command.FinishBuild(build.id(), build.session(), BuildReport.of(BuildResult.CANCELLED)));
            } else if (hasTimedOut(build.session(), nowMs)) {
                LOGGER.warn("No job started for build {} within {}", build.id(), Values.formatDuration(startTimeout));
                commands.add(new Command.PreemptBuild(build.id()));
                continue;
            }
            waitingSessions.add(build.session());
            waitingSinceMs.putIfAbsent(build.session(), nowMs);
            if (!build.cancelling() && !launchedSessions.contains(build.session()) && limiter.tryStartLaunch(nowMs)) {
                launchedSessions.add(build.session());
                executor.execute(() -> launchJob(build));
            }
        }
        waitingSinceMs.keySet().retainAll(waitingSessions);
        launchedSessions.retainAll(waitingSessions);
        return commands;
    }

    private boolean hasTimedOut(SessionId session, long nowMs) {
        return nowMs - waitingSinceMs.getOrDefault(session, nowMs) >= startTimeout.toMillis();
    }

    private void launchJob(JobSessions.WaitingBuild build) {
        boolean succeeded = false;
        try {
            launcher.launchJob(ticketIssuer.apply(build.session()), build.id());
            succeeded = true;
        } catch (IOException | IllegalArgumentException e) {
            LOGGER.warn("Cannot launch a job for build {}: {}", build.id(), e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            limiter.recordResult(succeeded, monotonicTimeMs.getAsLong());
            if (!succeeded) {
                launchedSessions.remove(build.session());
            }
        }
    }
}
