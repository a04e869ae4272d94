package io.mergeq.benchmarks.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.QueueNames;
import io.mergeq.api.client.ControlClient;
import io.mergeq.api.client.QueueClient;
import io.mergeq.benchmarks.cluster.QueueLoad.Attempt;
import io.mergeq.benchmarks.cluster.QueueRepositories.Mainline;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.cluster.NodeReport;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.faults.git.ProcessTreeSampler;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmarks/run queues}. It exits with status 1 if a promise is broken or a goal is missed. */
@Command(
        name = "queues",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Land in many queues and repositories: steady load, a leader kill, the idle cost, and faults of one repository.")
public final class QueuesBenchmark implements Callable<Integer> {
    private static final Duration KILL_RETRY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(15);

    /** Exceeds the time for which a queue stays active after its last event, and for which an unused thread lives. */
    private static final Duration SETTLE_DURATION = Duration.ofSeconds(75);

    private static final Duration CONTROL_SETTLE_DURATION = Duration.ofSeconds(40);

    private static final int FAULTY_CHANGES_PER_HOUR = 1_200;
    private static final int FAULTY_PENDING_COUNT = 10;

    @Mixin
    private LaunchOptions launch = new LaunchOptions();

    @Option(names = "--repositories", description = "The number of repositories.")
    private int repositoryCount = 200;

    @Option(names = "--branches", description = "The queues of each repository: main, and those of a pattern.")
    private int branchCount = 5;

    @Option(names = "--active", description = "The number of queues that get changes.")
    private int activeCount = 100;

    @Option(names = "--rate", description = "Changes an hour, in all queues together.")
    private int changesPerHour = 12_000;

    @Option(names = "--seconds", description = "The duration of each phase under load.")
    private int durationS = 180;

    @Option(names = "--steady-seconds", description = "The duration of the phase without faults, instead of --seconds.")
    private Optional<Integer> steadyDurationS = Optional.empty();

    @Option(names = "--idle-seconds", description = "How long to measure the idle cluster; 0 skips that.")
    private int idleDurationS = 130;

    @Option(names = "--build-seconds", description = "The duration of a build.")
    private int buildDurationS = 5;

    @Option(names = "--budget", description = "The build budget.")
    private int budget = 64;

    @Option(names = "--workers", description = "The number of workers.")
    private int workerCount = 4;

    @Option(names = "--sandbox", description = "The workers' sandbox.")
    private String sandbox = "bubblewrap";

    @Option(
            names = "--faults",
            split = ",",
            arity = "0..1",
            description = "Faults of one repository: ${COMPLETION-CANDIDATES}. None without a value.")
    private List<RepositoryFault> faults = List.of(RepositoryFault.values());

    @Option(names = "--backlog", description = "The pending changes of the fault BACKLOG.")
    private int backlogCount = 20_000;

    @Option(names = "--seed", description = "The seed of the load.")
    private long seed = 1;

    private final ProcessTreeSampler sampler = new ProcessTreeSampler();
    private final Map<String, List<Attempt>> attemptsByPhase = new LinkedHashMap<>();
    private boolean hasMiss;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new QueuesBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        String buildCommand = "test ! -e %s && (exec -a %s$MERGEQ_BUILD_ID sleep %d)"
                .formatted(RepositoryFault.BREAKING_FILE, sampler.getProcessTag(), buildDurationS);
        try (QueueRepositories repositories = new QueueRepositories()) {
            List<Mainline> mainlines = createRepositories(repositories);
            try (BenchmarkCluster cluster = BenchmarkCluster.start(
                    launch,
                    workerCount,
                    budget,
                    "--repository=" + repositories.getUrl("r0"),
                    "--build-command=" + buildCommand,
                    "--sandbox=" + sandbox)) {
                QueueClient client = new QueueClient(cluster.loadClientConfig(), KILL_RETRY_TIMEOUT);
                addQueues(repositories, client, mainlines);
                EventFollower events = new EventFollower(client);
                runPhases(repositories, cluster, mainlines);
                reportLandings(repositories, mainlines, new LandingTimes(events.finishLog()));
            }
        }
        return hasMiss ? ExitStatus.NEGATIVE_RESULT : ExitStatus.SUCCESS;
    }

    private List<Mainline> createRepositories(QueueRepositories repositories) throws IOException {
        List<Mainline> mainlines = new ArrayList<>();
        for (int index = 0; index < repositoryCount; index++) {
            String name = "r" + index;
            List<Mainline> own =
                    new ArrayList<>(List.of(new Mainline(index == 0 ? QueueNames.DEFAULT : name, name, "main")));
            IntStream.range(1, branchCount)
                    .forEach(number -> own.add(new Mainline(name + "-release/" + number, name, "release/" + number)));
            repositories.createRepository(name, Lists.transform(own, Mainline::branch));
            mainlines.addAll(own);
        }
        return mainlines;
    }

    private void addQueues(QueueRepositories repositories, QueueClient client, List<Mainline> mainlines) {
        long startMs = System.currentTimeMillis();
        for (int index = 0; index < repositoryCount; index++) {
            String name = "r" + index;
            if (index > 0) {
                client.getQueues().addQueue(new AddQueueRequest(name, repositories.getUrl(name), "main", null));
            }
            client.getQueues()
                    .addQueue(new AddQueueRequest(name + "-release", repositories.getUrl(name), "release/*", null));
        }
        Polling.requireCondition(
                "all queues to be added",
                () -> client.getQueues().listQueues().queues().size() == mainlines.size() + repositoryCount,
                SETUP_TIMEOUT);
        mainlines.forEach(mainline -> Polling.requireCondition(
                "the first commit of " + mainline,
                () -> Optional.ofNullable(client.forQueue(mainline.queue())
                                .getQueueSummary()
                                .mainline())
                        .map(MainlineStatus::commit)
                        .isPresent(),
                SETUP_TIMEOUT));
        System.out.printf(
                "Added %d queues of %d repositories in %d s%n",
                mainlines.size(), repositoryCount, (System.currentTimeMillis() - startMs) / 1_000);
    }

    private void runPhases(QueueRepositories repositories, BenchmarkCluster cluster, List<Mainline> mainlines)
            throws IOException, InterruptedException {
        List<Mainline> shuffled = new ArrayList<>(mainlines);
        Collections.shuffle(shuffled, new Random(seed));
        QueueLoad load = new QueueLoad(
                repositories,
                cluster.loadClientConfig(),
                shuffled.subList(0, Math.min(activeCount, shuffled.size())),
                changesPerHour,
                seed);
        Duration duration = Duration.ofSeconds(durationS);
        runPhase("warm-up", load, duration.dividedBy(3), Duration.ZERO);
        List<NodeUsage> usage =
                cluster.listNodes().stream().map(NodeUsage::read).toList();
        repositories.clearRequests();
        runPhase("steady", load, Duration.ofSeconds(steadyDurationS.orElse(durationS)), Duration.ZERO);
        usage.forEach(node -> System.out.println("  " + node.describeUsageSince()));
        System.out.printf("  %d requests to the repositories%n", repositories.countRequests());
        killLeader(cluster, load, duration);
        if (idleDurationS > 0) {
            measureIdleCost(repositories, cluster);
        }
        for (RepositoryFault fault : faults) {
            fault.startFault(
                    repositories, load, fault == RepositoryFault.BACKLOG ? backlogCount : FAULTY_PENDING_COUNT);
            QueueLoad faultyLoad = new QueueLoad(
                    repositories,
                    cluster.loadClientConfig(),
                    List.of(fault.getMainline()),
                    FAULTY_CHANGES_PER_HOUR,
                    seed);
            CompletableFuture<?> faultySubmissions = startDaemon(() ->
                    faultyLoad.submitChanges("faulty-" + fault.getMainline().queue(), duration, Duration.ZERO));
            runPhase(fault.getMainline().queue(), load, duration, Duration.ZERO);
            fault.endFault(repositories, new QueueClient(cluster.loadClientConfig()));
            faultySubmissions.join();
        }
    }

    private void runPhase(String name, QueueLoad load, Duration duration, Duration retryTimeout)
            throws IOException, InterruptedException {
        System.out.println("Phase " + name);
        AtomicBoolean isRunning = new AtomicBoolean(true);
        CompletableFuture<?> sampling = startDaemon(() -> {
            sampler.sampleWhile(isRunning::get);
            return name;
        });
        List<Attempt> attempts = load.submitChanges(name, duration, retryTimeout);
        load.awaitVerdicts(attempts);
        attemptsByPhase.put(name, attempts);
        isRunning.set(false);
        sampling.join();
    }

    private void killLeader(BenchmarkCluster cluster, QueueLoad load, Duration duration)
            throws IOException, InterruptedException {
        NodeReport leader = findLeader(cluster);
        CompletableFuture<Long> killTimeMs = startDaemon(() -> {
            Thread.sleep(duration.dividedBy(3).toMillis());
            ProcessHandle.of(Objects.requireNonNull(leader.pid())).orElseThrow().destroyForcibly();
            return System.currentTimeMillis();
        });
        runPhase("kill", load, duration, KILL_RETRY_TIMEOUT);
        Attempt first = Objects.requireNonNull(attemptsByPhase.get("kill")).stream()
                .filter(attempt -> attempt.startedAtMs() >= killTimeMs.join() && attempt.error() == null)
                .min(Comparator.comparingLong(Attempt::endedAtMs))
                .orElseThrow();
        long recoveryMs = first.endedAtMs() - killTimeMs.join();
        reportGoal(
                recoveryMs < 5_000,
                "the first submission after the kill succeeded %d ms after it (goal: under 5000)",
                recoveryMs);
        cluster.runCommand("cluster", "up", "--data-dir=" + cluster.getDirectory());
    }

    private void measureIdleCost(QueueRepositories repositories, BenchmarkCluster cluster)
            throws IOException, InterruptedException {
        System.out.println("Phase idle");
        Thread.sleep(SETTLE_DURATION.toMillis());
        NodeReport leader = findLeader(cluster);
        ControlClient controls = new QueueClient(cluster.loadClientConfig())
                .forQueue(QueueNames.ALL)
                .getControls();
        repositories.clearRequests();
        controls.pauseLanding("benchmark");
        controls.resumeLanding();
        Thread.sleep(CONTROL_SETTLE_DURATION.toMillis());
        System.out.printf(
                "  %d requests to the repositories in the %d s after a pause of all queues%n",
                repositories.countRequests(), CONTROL_SETTLE_DURATION.toSeconds());
        NodeUsage start = NodeUsage.read(leader);
        repositories.clearRequests();
        int maxThreadCount = 0;
        for (int elapsedS = 0; elapsedS < idleDurationS; elapsedS++) {
            Thread.sleep(1_000);
            maxThreadCount = Math.max(maxThreadCount, NodeUsage.read(leader).threadCount());
        }
        double coreCount = NodeUsage.read(leader).countCoresSince(start);
        reportGoal(
                coreCount < 0.5, "the idle leader and its git processes use %.3f cores (goal: under 0.5)", coreCount);
        reportGoal(maxThreadCount < 200, "it has at most %d threads (goal: under 200)", maxThreadCount);
        long requestCount = repositories.countMaxRequestsPerMinute();
        reportGoal(
                requestCount <= 1,
                "a repository gets at most %d requests a minute (goal: 1), and all got %d",
                requestCount,
                repositories.countRequests());
    }

    private void reportLandings(QueueRepositories repositories, List<Mainline> mainlines, LandingTimes times)
            throws IOException {
        List<Attempt> steady = Objects.requireNonNull(attemptsByPhase.get("steady"));
        double steadyP99Ms = times.measureSubmitToLand(steady).computeQuantileMs(0.99);
        attemptsByPhase.forEach((name, attempts) -> {
            Latencies submissions = new Latencies();
            attempts.forEach(attempt -> submissions.addSample(
                    attempt.startedAtMs(), (double) (attempt.endedAtMs() - attempt.startedAtMs())));
            Latencies landings = times.measureSubmitToLand(attempts);
            System.out.printf(
                    "%s%n  submission: %s%n  pass to push: %s%n  submit to land: %s%n",
                    name, submissions, times.measurePassToPush(attempts), landings);
            List<Attempt> refusals =
                    attempts.stream().filter(attempt -> attempt.error() != null).toList();
            reportGoal(
                    refusals.isEmpty(),
                    "%d submissions were refused %s",
                    refusals.size(),
                    refusals.stream().map(Attempt::error).findFirst().orElse(""));
            if (faults.stream().anyMatch(fault -> fault.getMainline().queue().equals(name))) {
                double percent = 100 * (landings.computeQuantileMs(0.99) / steadyP99Ms - 1);
                reportGoal(percent <= 20, "the other queues' p99 changed by %+.0f%% (goal: at most +20%%)", percent);
            }
        });
        System.out.println("All phases");
        double pushP99Ms = times.measurePassToPush(steady).computeQuantileMs(0.99);
        reportGoal(pushP99Ms < 3_000, "without faults, p99 from pass to push is %.0f ms (goal: under 3000)", pushP99Ms);
        checkMainlines(repositories, mainlines, times);
        CheckResult builds = sampler.checkProcesses(budget).get(0);
        reportGoal(builds.status() == CheckResult.Status.HOLDS, "the workers ran %s", builds.detail());
    }

    private void checkMainlines(QueueRepositories repositories, List<Mainline> mainlines, LandingTimes times)
            throws IOException {
        ListMultimap<Mainline, Attempt> attemptsByMainline = Multimaps.index(
                Iterables.concat(attemptsByPhase.values()),
                attempt -> attempt.change().mainline());
        List<Mainline> wrongMainlines = new ArrayList<>();
        for (Mainline mainline : mainlines) {
            // A refused submission may have taken effect.
            Multiset<String> expectedIds = attemptsByMainline.get(mainline).stream()
                    .filter(attempt -> attempt.error() == null
                            || times.isLanded(attempt.change().id()))
                    .map(attempt -> attempt.change().id())
                    .collect(Collectors.toCollection(HashMultiset::create));
            List<String> pushedIds = Lists.reverse(repositories.listLandedIds(mainline));
            if (!expectedIds.equals(HashMultiset.create(pushedIds))
                    || !pushedIds.equals(times.listLandedIds(mainline.queue()))) {
                wrongMainlines.add(mainline);
            }
        }
        reportGoal(
                wrongMainlines.isEmpty(),
                "each of %d changes landed once, on its own branch and in the log's order; wrong branches: %s",
                attemptsByMainline.size(),
                wrongMainlines);
    }

    @com.google.errorprone.annotations.FormatMethod
    private void reportGoal(boolean isMet, String format, Object... values) {
        hasMiss |= !isMet;
        System.out.println((isMet ? "  met: " : "  MISSED: ") + String.format(Locale.ROOT, format, values));
    }

    private static NodeReport findLeader(BenchmarkCluster cluster) throws IOException {
        return cluster.listNodes().stream()
                .filter(NodeReport::leader)
                .findFirst()
                .orElseThrow();
    }

    private static <T> CompletableFuture<T> startDaemon(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Thread thread = new Thread(() -> {
            try {
                result.complete(task.call());
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        });
        thread.setDaemon(true);
        thread.start();
        return result;
    }
}
