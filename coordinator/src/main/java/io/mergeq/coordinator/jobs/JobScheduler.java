package io.mergeq.coordinator.jobs;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.api.HealthProblem;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.WorkerCredential;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.WriteGate;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.JobClaim;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.QueueView;
import io.mergeq.loop.PeriodicTask;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While this coordinator leads and the {@link WriteGate} is open, keeps the right number of job sessions open, and launches their jobs. */
public final class JobScheduler implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobScheduler.class);
    private static final long STEP_INTERVAL_MS = 200;

    /** Without a launcher, steps only close the sessions that an earlier configuration left. */
    private static final long CLEANUP_INTERVAL_MS = 10_000;

    private final ThreadFactory threadFactory = new ThreadFactoryBuilder()
            .setNameFormat("mergeq-jobs-%d")
            .setDaemon(true)
            .build();
    private final ScheduledExecutorService stepThread = Executors.newSingleThreadScheduledExecutor(threadFactory);
    private final ExecutorService launchThreads = Executors.newCachedThreadPool(threadFactory);
    private final QueueService service;
    private final WriteGate gate;
    private final long leaseMs;
    private final int maxJobCount;
    private final List<Platform> platforms = new ArrayList<>();

    /** The jobs with one set of labels. A platform that only an earlier configuration had has no {@code tracker}. */
    private record Platform(String namePrefix, List<String> labels, Optional<LaunchTracker> tracker) {}

    private JobScheduler(
            CoordinatorConfig config, Optional<LauncherConfig> launcher, QueueService service, WriteGate gate) {
        this.service = service;
        this.gate = launcher.isPresent() ? gate : WriteGate.OPEN;
        this.leaseMs = config.timings().leaseDuration().toMillis();
        this.maxJobCount = launcher.map(LauncherConfig::maxJobCount).orElse(0);
        launcher.ifPresent(settings -> settings.platforms().forEach(labels -> addPlatform(config, settings, labels)));
    }

    private void addPlatform(CoordinatorConfig config, LauncherConfig settings, List<String> labels) {
        LaunchTracker tracker = new LaunchTracker(
                settings,
                Launcher.create(settings.request(), labels),
                session -> new WorkerCredential(WorkerCredential.Kind.TICKET, session.value(), 0)
                        .createToken(config.credentials().peerToken()),
                launchThreads,
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        platforms.add(new Platform(JobSessions.getNamePrefix(labels), labels, Optional.of(tracker)));
    }

    public static JobScheduler start(
            CoordinatorConfig config,
            Optional<LauncherConfig> launcher,
            QueueService service,
            ClusterHealth health,
            WriteGate gate) {
        JobScheduler scheduler = new JobScheduler(config, launcher, service, gate);
        long intervalMs = launcher.isPresent() ? STEP_INTERVAL_MS : CLEANUP_INTERVAL_MS;
        PeriodicTask.scheduleTask(scheduler.stepThread, intervalMs, intervalMs, scheduler::runStep);
        health.addCheck(HealthProblem.Kind.CI_UNAVAILABLE, scheduler::findProblem);
        return scheduler;
    }

    @Override
    public void close() {
        stepThread.shutdownNow();
        launchThreads.shutdownNow();
    }

    private Optional<String> findProblem() {
        return platforms.stream()
                .filter(platform -> service.getNodeStatus().isLeader())
                .flatMap(platform -> platform
                        .tracker
                        .flatMap(LaunchTracker::findProblem)
                        .map(problem -> platforms.size() == 1
                                ? problem
                                : "for " + String.join(",", platform.labels) + ", " + problem)
                        .stream())
                .findFirst()
                .or(() -> gate.findProblem().map(problem -> "no CI job is launched: " + problem));
    }

    private void runStep() {
        try {
            if (service.getNodeStatus().isLeader() && gate.isOpen()) {
                service.readState(this::readPlatforms).join().forEach(this::updatePlatform);
            }
        } catch (RuntimeException e) {
            if (!(e.getCause() instanceof ServiceUnavailableException) && !stepThread.isShutdown()) {
                LOGGER.error("A step of the job scheduler failed", e);
            }
        }
    }

    private Map<Platform, JobSessions> readPlatforms(QueueView queue) {
        Map<String, Platform> byPrefix = new LinkedHashMap<>();
        platforms.forEach(platform -> byPrefix.put(platform.namePrefix, platform));
        for (WorkerSession session : queue.getLedger().getSessions()) {
            if (session.id().isJobSession()) {
                byPrefix.computeIfAbsent(
                        JobSessions.findNamePrefix(session),
                        prefix -> new Platform(prefix, List.of(), Optional.empty()));
            }
        }
        return Maps.toMap(byPrefix.values(), platform -> JobSessions.readQueue(queue, platform.namePrefix));
    }

    private void updatePlatform(Platform platform, JobSessions sessions) {
        platform.tracker.ifPresent(launches -> executeCommands(launches.launchJobs(sessions)));
        long usefulCount = sessions.claimedSessions().size()
                + platform.tracker
                        .map(launches -> launches.getUnclaimedLimit(sessions))
                        .orElse(0L);
        int missingCount = (int) Math.min(usefulCount, Math.min(sessions.maxCount(), maxJobCount))
                - sessions.workerNames().size();
        openSessions(platform, sessions, Math.max(0, missingCount));
        closeSessions(platform.tracker, sessions, Math.max(0, -missingCount));
        if (platform.tracker.isPresent()) {
            executeCommands(Lists.transform(sessions.unlabeledSessions(), id -> createOpening(platform, id)));
        }
    }

    private Command createOpening(Platform platform, SessionId id) {
        return new Command.OpenSession(id, id.getJobWorkerName(), 1, leaseMs, platform.labels);
    }

    private void openSessions(Platform platform, JobSessions sessions, int count) {
        long nowMs = System.currentTimeMillis();
        executeCommands(IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> platform.namePrefix + number)
                .filter(name -> !sessions.workerNames().contains(name))
                .limit(count)
                .map(name -> createOpening(platform, SessionId.forJob(nowMs, name)))
                .toList());
    }

    /** Claims each session first, because a job may have claimed it since it was read. Those without a job go first, and of those the idle ones. */
    private void closeSessions(Optional<LaunchTracker> tracker, JobSessions sessions, int count) {
        List<SessionId> surplus = Stream.concat(
                        Lists.reverse(sessions.idleSessions()).stream(),
                        Lists.reverse(sessions.waitingBuilds()).stream().map(JobSessions.WaitingBuild::session))
                .sorted(Comparator.comparing(id ->
                        tracker.filter(launches -> launches.isLaunched(id)).isPresent()))
                .limit(count)
                .toList();
        JobClaim claim = new JobClaim(UUID.randomUUID().toString(), null);
        List<Optional<Rejection>> rejections =
                executeCommands(Lists.transform(surplus, id -> new Command.ClaimSession(id, claim)));
        Set<SessionId> claimed = IntStream.range(0, surplus.size())
                .filter(index -> rejections.get(index).isEmpty())
                .mapToObj(surplus::get)
                .collect(Collectors.toSet());
        // No job has started these builds, so they end as cancelled, not as lost.
        List<Command> commands = new ArrayList<>();
        for (JobSessions.WaitingBuild build : sessions.waitingBuilds()) {
            if (claimed.contains(build.session())) {
                commands.add(build.createPreemption());
                commands.add(
                        new Command.FinishBuild(build.id(), build.session(), BuildReport.of(BuildResult.CANCELLED)));
            }
        }
        claimed.forEach(session -> commands.add(new Command.CloseSession(session, 0L)));
        executeCommands(commands);
    }

    private List<Optional<Rejection>> executeCommands(List<Command> commands) {
        return commands.isEmpty()
                ? List.of()
                : service.executeCommands(commands).join();
    }
}
