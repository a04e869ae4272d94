package io.mergeq.benchmarks.cluster;

import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.benchmarks.cluster.ReaderLoad.Read;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.replay.RequestSchedule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmarks/run cluster-readers}. Of the pages, 45% show the queue, 15% a search, 35% a change and 5% the cluster. */
@Command(
        name = "cluster-readers",
        mixinStandardHelpOptions = true,
        description = "Measure submissions to a long queue, without and with open web pages and waiting clients.")
public final class ReaderBenchmark implements Callable<Integer> {
    private static final int WORKER_COUNT = 2;
    private static final int BUDGET = 800;
    private static final int AUTHOR_COUNT = 4_000;
    private static final int BATCH_SIZE = 100;
    private static final int LANDED_COUNT = 2_000;
    private static final double SUBMISSIONS_PER_SECOND = 20;
    private static final double SHORT_BUILD_S = 0.05;
    private static final double LONG_BUILD_S = 3_600;
    private static final Read QUEUE = new Read("/v1/queue", "pending_count");

    @Mixin
    private LaunchOptions launch = new LaunchOptions();

    @Option(names = "--pending", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int pendingCount = 10_000;

    @Option(
            names = "--targets",
            paramLabel = "N",
            description = "Each change has up to 3 of N Zipf-distributed targets. Default: ${DEFAULT-VALUE}.")
    private int targetCount = 5_000;

    @Option(names = "--pages", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int pageCount = 4_000;

    @Option(names = "--waiting-clients", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int waitingCount = 4_000;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Unmeasured time of each phase. Default: ${DEFAULT-VALUE}.")
    private int warmupS = 15;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Measured time of each phase. Default: ${DEFAULT-VALUE}.")
    private int durationS = 30;

    private final SplittableRandom random = new SplittableRandom(1);
    private int submissionCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ReaderBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        try (BenchmarkCluster cluster = BenchmarkCluster.start(launch, WORKER_COUNT, BUDGET);
                ReaderLoad readers = new ReaderLoad(cluster.loadClientConfig())) {
            QueueClient loader = cluster.createClients(Duration.ofMinutes(2)).get(0);
            submitBatches(loader, LANDED_COUNT, index -> createShortChange());
            loader.getChange("short-" + (LANDED_COUNT - 1), Duration.ofMillis(ApiLimits.MAX_WAIT_MS));
            submitBatches(
                    loader, pendingCount, index -> createRequest(getPendingId(index), drawTargets(), LONG_BUILD_S));

            List<QueueClient> clients = cluster.createClients(Duration.ZERO);
            measureSubmissions(clients, warmupS);
            System.out.println("submissions without readers: " + measureSubmissions(clients, durationS));

            IntStream.range(0, pageCount).forEach(index -> readers.addPage(drawPage()));
            IntStream.range(0, waitingCount).forEach(index -> readers.addWaitingClient(drawPendingId()));
            measureSubmissions(clients, warmupS);
            readers.startRecording();
            System.out.println("submissions with readers: " + measureSubmissions(clients, durationS));
            System.out.println("reads: " + readers.responseCount + " succeeded, " + readers.failureCount + " failed");
            System.out.println("age of pages: " + readers.pageAges);
            System.out.println("delay of long polls: " + readers.pollDelays);
        }
        return ExitStatus.SUCCESS;
    }

    private String measureSubmissions(List<QueueClient> clients, int seconds) {
        List<RequestSchedule.Step> steps = new ArrayList<>();
        for (int index = 0; index < seconds * SUBMISSIONS_PER_SECOND; index++) {
            SubmitRequest request = createShortChange();
            steps.add(new RequestSchedule.Step(index / SUBMISSIONS_PER_SECOND, request.id(), request));
        }
        OpenLoopClient submitter = new OpenLoopClient(clients);
        return submitter.sendRequests(steps, 0) + ", " + submitter.getFailureCount() + " failed";
    }

    private static void submitBatches(QueueClient client, int count, IntFunction<SubmitRequest> factory) {
        for (List<SubmitRequest> batch :
                Lists.partition(IntStream.range(0, count).mapToObj(factory).toList(), BATCH_SIZE)) {
            Verify.verify(client.submitChanges(batch).results().stream().allMatch(result -> result.error() == null));
        }
    }

    private List<Read> drawPage() {
        int percentile = random.nextInt(100);
        if (percentile < 60) {
            String query = percentile < 15 ? "&query=" + drawAuthor() : "";
            return List.of(
                    QUEUE,
                    new Read("/v1/statistics", "contended_targets"),
                    new Read("/v1/change-search?limit=25" + query, "match_count"));
        } else if (percentile < 95) {
            return List.of(QUEUE, Read.ofExplanation(drawPendingId(), ""));
        }
        return List.of(
                QUEUE,
                new Read("/v1/coordinators", "leader"),
                new Read("/v1/cluster", "slot_count"),
                new Read("/v1/controls?limit=20", "events"));
    }

    private SubmitRequest createShortChange() {
        String id = "short-" + submissionCount++;
        return createRequest(id, List.of("//" + id), SHORT_BUILD_S);
    }

    private SubmitRequest createRequest(String id, List<String> targets, double durationS) {
        return new SubmitRequest(
                id,
                drawAuthor(),
                "Update " + targets.get(0),
                targets,
                10,
                null,
                SimulationSpec.of(durationS, 0, List.of()));
    }

    private List<String> drawTargets() {
        return random.doubles(random.nextInt(1, 4))
                .mapToObj(exponent -> "//service:" + (int) Math.pow(targetCount, exponent))
                .toList();
    }

    private String drawAuthor() {
        return "engineer-" + random.nextInt(AUTHOR_COUNT);
    }

    private String drawPendingId() {
        return getPendingId(random.nextInt(pendingCount));
    }

    private static String getPendingId(int index) {
        return "pending-" + index;
    }
}
