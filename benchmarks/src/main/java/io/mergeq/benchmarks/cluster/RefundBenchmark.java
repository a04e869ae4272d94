package io.mergeq.benchmarks.cluster;

import com.google.common.base.Verify;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.replay.RequestSchedule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code benchmarks/run cluster-refund}. In each trial a defective change and its dependents fill the budget, so a
 * dependent's build without that change can start only in a refunded slot.
 */
@Command(
        name = "cluster-refund",
        mixinStandardHelpOptions = true,
        description = "Measure the time from a failed build until the slots of its dependents run new builds.")
public final class RefundBenchmark implements Callable<Integer> {
    private static final int WORKER_COUNT = 8;
    private static final double DEFECTIVE_DURATION_S = 0.25;
    private static final double DEPENDENT_DURATION_S = 0.65;
    private static final Duration TRIAL_TIMEOUT = Duration.ofSeconds(30);
    /** The planner would otherwise learn that every change like the defective one fails, and fund nothing on it. */
    private static final int SOUND_CHANGES_PER_TRIAL = 50;

    private static final int POLL_INTERVAL_MS = 50;

    @Mixin
    private LaunchOptions launch = new LaunchOptions();

    @Option(names = "--dependents", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int dependentCount = 200;

    @Option(names = "--one-target", description = "Give all changes one target, so that the dependents conflict too.")
    private boolean oneTarget;

    @Option(names = "--warmup-trials", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int warmupCount = 20;

    @Option(names = "--trials", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int trialCount = 100;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new RefundBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (BenchmarkCluster cluster = BenchmarkCluster.start(launch, WORKER_COUNT, dependentCount + 1)) {
            List<QueueClient> clients = cluster.createClients();
            List<Integer> cursors = new ArrayList<>(List.of(0));
            for (int trial = 0; trial < warmupCount + trialCount; trial++) {
                cursors.add(runTrial(clients, getDefectiveId(trial)));
            }
            List<LogEvent> events = new EventFollower(clients.get(0))
                    .finishLog().stream()
                            .map(received -> received.entry().event())
                            .toList();
            BuildTimes times = BuildTimes.readActivityLogs(cluster.listNodes());
            Latencies latencies = new Latencies();
            IntSummaryStatistics slotCounts = new IntSummaryStatistics();
            int unspentCount = 0;
            for (int trial = warmupCount; trial < warmupCount + trialCount; trial++) {
                List<Refund> refunds = Refund.findRefunds(
                        events.subList(cursors.get(trial), cursors.get(trial + 1)), getDefectiveId(trial));
                latencies.addSample((double) refunds.stream()
                        .mapToLong(refund -> refund.computeDurationMs(times))
                        .max()
                        .orElseThrow());
                slotCounts.accept(refunds.stream()
                        .mapToInt(refund -> refund.cancelledBuilds().size())
                        .max()
                        .orElseThrow());
                unspentCount += refunds.stream()
                        .mapToInt(refund -> refund.countUnspentSlots(times))
                        .sum();
            }
            System.out.printf(
                    Locale.ROOT,
                    "slots refunded by one failure: minimum %d, mean %.1f; not respent in all trials: %d%n",
                    slotCounts.getMin(),
                    slotCounts.getAverage(),
                    unspentCount);
            System.out.println("failure to all slots respent: " + latencies);
        }
        return ExitStatus.SUCCESS;
    }

    /** Returns the event cursor at the end of the trial. */
    private int runTrial(List<QueueClient> clients, String defectiveId) throws InterruptedException {
        submitConcurrently(
                clients,
                IntStream.range(0, SOUND_CHANGES_PER_TRIAL)
                        .mapToObj(index -> "sound" + index + "-" + defectiveId)
                        .map(id -> createRequest(id, listTargets(id), DEFECTIVE_DURATION_S, List.of())));
        awaitIdleQueue(clients.get(0));
        List<String> targets = listTargets(defectiveId);
        List<SubmitRequest> batch = new ArrayList<>();
        batch.add(createRequest(defectiveId, targets, DEFECTIVE_DURATION_S, List.of(Defect.of(targets.get(0)))));
        for (int index = 0; index < dependentCount; index++) {
            batch.add(createRequest(
                    defectiveId + "-" + index, List.of(targets.get(index)), DEPENDENT_DURATION_S, List.of()));
        }
        // With separate requests, the defective build could fail before the last dependents were accepted.
        clients.get(0)
                .submitChanges(batch)
                .results()
                .forEach(result -> Verify.verify(result.error() == null, "%s was rejected", result));
        return awaitIdleQueue(clients.get(0));
    }

    private List<String> listTargets(String id) {
        return IntStream.range(0, dependentCount)
                .mapToObj(index -> id + "-" + (oneTarget ? 0 : index))
                .toList();
    }

    private static void submitConcurrently(List<QueueClient> clients, Stream<SubmitRequest> requests) {
        OpenLoopClient submitter = new OpenLoopClient(clients);
        submitter.sendRequests(
                requests.map(request -> new RequestSchedule.Step(0, request.id(), request))
                        .toList(),
                0);
        if (submitter.getFailureCount() > 0) {
            throw new IllegalStateException(submitter.getFailureCount() + " submissions failed");
        }
    }

    private static int awaitIdleQueue(QueueClient client) throws InterruptedException {
        for (long waitedMs = 0; waitedMs < TRIAL_TIMEOUT.toMillis(); waitedMs += POLL_INTERVAL_MS) {
            Thread.sleep(POLL_INTERVAL_MS);
            QueueSummary queue = client.getQueueSummary();
            if (queue.pendingCount() + queue.runningBuildCount() + queue.cancellingBuildCount() == 0) {
                return Math.toIntExact(queue.eventCursor());
            }
        }
        throw new IllegalStateException("the queue did not become idle within " + TRIAL_TIMEOUT);
    }

    private static String getDefectiveId(int trial) {
        return "trial" + trial;
    }

    private static SubmitRequest createRequest(
            String id, List<String> targets, double durationS, List<Defect> defects) {
        return new SubmitRequest(id, id, null, targets, 0, null, SimulationSpec.of(durationS, 0, defects));
    }
}
