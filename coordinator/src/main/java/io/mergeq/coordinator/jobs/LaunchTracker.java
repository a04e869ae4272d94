package io.mergeq.coordinator.jobs;

import com.google.common.collect.Lists;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.Token;
import io.mergeq.config.Values;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.SessionId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Launches one job for each session that has a waiting build, and ends the builds that no job will run. Its state is not
 * replicated, so a new leader repeats the launches whose jobs have not claimed their sessions yet.
 */
final class LaunchTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(LaunchTracker.class);

    /** The start timeout divided by this is how long a build waits for its job while a worker or another job is idle. */
    private static final int TIMEOUT_PER_SHORT_WAIT = 10;

    private final Launcher launcher;
    private final Function<SessionId, Token> ticketIssuer;
    private final Executor executor;
    private final LongSupplier monotonicTimeMs;
    private final Duration startTimeout;
    private final LaunchLimiter limiter;

    /** When each session began to wait for a job. It keeps waiting if its build is cancelled, as the job can run the next. */
    private final Map<SessionId, Long> waitingSinceMs = new HashMap<>();

    private final Set<SessionId> launchedSessions = ConcurrentHashMap.newKeySet();

    private final Map<BuildId, Long> firstSeenAtMs = new HashMap<>();
    private long lastClaimAtMs = Long.MIN_VALUE;

    /** When a start timeout last passed without any claim, or null if a job has started since. */
    private volatile @Nullable Long stalledAtMs;

    /** The failure of the latest launch, or null if that succeeded. */
    private volatile @Nullable LaunchFailure launchFailure;

    private record LaunchFailure(String message, long timeMs) {}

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
        this.limiter = new LaunchLimiter(
                Math.max(1, config.maxLaunchesPerMinute() / config.platforms().size()));
    }

    /**
     * Starts the launches that {@code sessions} needs, and returns the commands to execute. A job may claim its session
     * before they commit. So a build is released only if it was cancelling while unclaimed, in which case no job starts it.
     */
    List<Command> launchJobs(JobSessions sessions) {
        long nowMs = monotonicTimeMs.getAsLong();
        if (!Collections.disjoint(sessions.claimedSessions(), waitingSinceMs.keySet())) {
            lastClaimAtMs = nowMs;
            stalledAtMs = null;
        }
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
                commands.add(build.createPreemption());
                if (nowMs - startTimeout.toMillis() >= lastClaimAtMs) {
                    stalledAtMs = nowMs;
                }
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
        if (commands.isEmpty()) {
            commands.addAll(moveBuildsToWorkers(sessions, nowMs));
        }
        return commands;
    }

    /**
     * Returns how many unclaimed sessions may be open. While the CI system refuses jobs or starts none, their builds would
     * only be withheld from the slots that work, so one session remains to find out when it has recovered.
     */
    long getUnclaimedLimit(JobSessions sessions) {
        long nowMs = monotonicTimeMs.getAsLong();
        if (!sessions.hasActiveWorker()) {
            return Integer.MAX_VALUE;
        }
        long limit = launchedSessions.size() + (long) limiter.getWaitingLimit(nowMs);
        return stalledAtMs == null ? limit : Math.min(limit, nowMs - stalledAtMs < getShortWaitMs() ? 0 : 1);
    }

    /** Describes why the CI system runs no jobs. Evidence expires, because a queue without builds launches nothing. Thread-safe. */
    Optional<String> findProblem() {
        long minTimeMs = monotonicTimeMs.getAsLong() - 2 * startTimeout.toMillis() - LaunchLimiter.MAX_BACKOFF_MS;
        return Optional.ofNullable(launchFailure)
                .filter(failure -> failure.timeMs() >= minTimeMs)
                .map(failure -> "the CI system accepts no jobs: " + failure.message())
                .or(() -> Optional.ofNullable(stalledAtMs)
                        .filter(timeMs -> timeMs >= minTimeMs)
                        .map(timeMs ->
                                "the CI system has started no job within " + Values.formatDuration(startTimeout)));
    }

    boolean isLaunched(SessionId session) {
        return launchedSessions.contains(session);
    }

    /** The ledger prefers a permanent worker or a started job when such a build is funded again. Its job can run another build. */
    private List<Command> moveBuildsToWorkers(JobSessions sessions, long nowMs) {
        List<BuildId> builds = Lists.transform(sessions.waitingBuilds(), JobSessions.WaitingBuild::id);
        firstSeenAtMs.keySet().retainAll(Set.copyOf(builds));
        builds.forEach(build -> firstSeenAtMs.putIfAbsent(build, nowMs));
        return sessions.waitingBuilds().stream()
                .filter(build -> nowMs - firstSeenAtMs.getOrDefault(build.id(), nowMs) >= getShortWaitMs())
                .filter(build -> sessions.movableBuilds().contains(build.id()))
                .map(JobSessions.WaitingBuild::createPreemption)
                .toList();
    }

    private long getShortWaitMs() {
        return startTimeout.toMillis() / TIMEOUT_PER_SHORT_WAIT;
    }

    private boolean hasTimedOut(SessionId session, long nowMs) {
        return nowMs - waitingSinceMs.getOrDefault(session, nowMs) >= startTimeout.toMillis();
    }

    private void launchJob(JobSessions.WaitingBuild build) {
        boolean succeeded = false;
        try {
            launcher.launchJob(ticketIssuer.apply(build.session()), build.id());
            succeeded = true;
            launchFailure = null;
        } catch (IOException | IllegalArgumentException e) {
            LOGGER.warn("Cannot launch a job for build {}: {}", build.id(), e.getMessage());
            launchFailure = new LaunchFailure(String.valueOf(e.getMessage()), monotonicTimeMs.getAsLong());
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
