package io.mergeq.benchmarks.cluster;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.events.LogEvent;
import io.mergeq.cli.cluster.NodeReport;
import io.mergeq.cli.replay.RequestSchedule;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs a generated workload on a new cluster, with its arrivals and builds sped up to a given rate of submissions. */
final class LoadRun {
    private final Latencies dispatch = new Latencies();
    private final Latencies landing = new Latencies();

    private LoadRun() {}

    static LoadResult measureLoad(LaunchOptions launch, LoadOptions load, double submissionsPerSecond)
            throws IOException {
        LoadDescription description = Profile.parseName(load.profile).getDescription();
        double workloadHoursPerSecond = submissionsPerSecond / description.getValue(LoadParameter.CHANGES_PER_HOUR);
        int totalS = load.warmupS + load.durationS;
        Workload workload = WorkloadGenerator.generateWorkload(
                description.withValue(LoadParameter.HOURS, totalS * workloadHoursPerSecond), load.seed);
        List<RequestSchedule.Step> steps = new RequestSchedule(
                        workload, "", workloadHoursPerSecond * TimeUnit.HOURS.toSeconds(1))
                .getSteps().stream().filter(step -> step.dueS() < totalS).toList();
        try (BenchmarkCluster cluster = BenchmarkCluster.start(
                launch, load.workerCount, workload.header().budget())) {
            return new LoadRun().runSteps(cluster, steps, load);
        }
    }

    private LoadResult runSteps(BenchmarkCluster cluster, List<RequestSchedule.Step> steps, LoadOptions load)
            throws IOException {
        List<NodeReport> nodes = cluster.listNodes();
        List<QueueClient> clients = cluster.createClients();
        List<NodeReport> coordinators = nodes.subList(0, clients.size());
        List<NodeReport> workers = nodes.subList(clients.size(), nodes.size());
        OpenLoopClient submitter = new OpenLoopClient(cluster.createClients(OpenLoopClient.RETRY_TIMEOUT));
        // A follower learns of a commit last.
        QueueClient followerClient = clients.get(coordinators.get(0).leader() ? 1 : 0);
        EventFollower follower = new EventFollower(followerClient);
        CompletableFuture<List<NodeUsage>> initialUsage = CompletableFuture.supplyAsync(
                () -> coordinators.stream().map(NodeUsage::read).toList(),
                CompletableFuture.delayedExecutor(load.warmupS, TimeUnit.SECONDS));
        CompletableFuture<CommandTimes> initialCommandTimes = initialUsage.thenApply(
                unused -> CommandTimes.readMetrics(cluster.loadClientConfig().urls()));
        double startS = System.currentTimeMillis() / 1000.0 + load.warmupS;

        Latencies acknowledgement = submitter.sendRequests(steps, load.warmupS);

        List<String> usage =
                initialUsage.join().stream().map(NodeUsage::describeUsageSince).toList();
        List<String> commandTimes = initialCommandTimes.join().describeCommandsSince();
        QueueSummary queue = followerClient.getQueueSummary();
        List<EventFollower.ReceivedEntry> entries = follower.finishLog().stream()
                .filter(received ->
                        received.entry().timeS() >= startS && received.entry().timeS() < startS + load.durationS)
                .toList();
        measureEntries(entries, BuildTimes.readActivityLogs(workers));
        return new LoadResult(
                acknowledgement,
                submitter.getFailureCount(),
                submitter.getRefusals(),
                dispatch,
                landing,
                (double) entries.size() / load.durationS,
                queue,
                usage,
                commandTimes,
                workers.stream()
                        .map(NodeUsage::read)
                        .mapToLong(NodeUsage::peakResidentMib)
                        .max()
                        .orElse(0));
    }

    private void measureEntries(List<EventFollower.ReceivedEntry> entries, BuildTimes times) {
        // A result's transition logs the landings that it decides, and their cancellations, directly after it.
        Long resultAtMs = null;
        for (EventFollower.ReceivedEntry received : entries) {
            LogEvent event = received.entry().event();
            if (event instanceof LogEvent.BuildFinished finished) {
                resultAtMs = times.stoppedAtMs().get(finished.build());
            } else if (event instanceof LogEvent.ChangeLanded && resultAtMs != null) {
                landing.addSample(resultAtMs, (double) (received.receivedAtMs() - resultAtMs));
            } else if (!(event instanceof LogEvent.BuildCancelRequested)) {
                resultAtMs = null;
            }
            if (event instanceof LogEvent.BuildFunded funded
                    && times.startedAtMs().containsKey(funded.build())) {
                long fundedAtMs = Math.round(received.entry().timeS() * 1000);
                dispatch.addSample(fundedAtMs, (double) (times.startedAtMs().get(funded.build()) - fundedAtMs));
            }
        }
    }
}
