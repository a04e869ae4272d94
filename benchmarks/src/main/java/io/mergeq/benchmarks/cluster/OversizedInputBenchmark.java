package io.mergeq.benchmarks.cluster;

import io.mergeq.cli.ExitStatus;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.Limits;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmarks/run cluster-oversized}. Set the coordinators' heap with {@code MERGEQ_JAVA_OPTS}. */
@Command(
        name = "cluster-oversized",
        mixinStandardHelpOptions = true,
        description = "Measure how long one coordinator takes to refuse concurrent requests that exceed a limit.")
public final class OversizedInputBenchmark implements Callable<Integer> {
    private static final int BODY_BYTES = Limits.DEFAULT.maxRequestBytes() - 100_000;

    @Mixin
    private LaunchOptions launch = new LaunchOptions();

    @Option(names = "--requests", paramLabel = "N", description = "Concurrent requests. Default: ${DEFAULT-VALUE}.")
    private int requestCount = 64;

    private record Input(String name, String path, String body) {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new OversizedInputBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        try (BenchmarkCluster cluster = BenchmarkCluster.start(launch, 1, 1)) {
            for (Input input : listInputs()) {
                System.out.println(input.name() + ": " + sendRequests(cluster.loadClientConfig(), input));
            }
        }
        return ExitStatus.SUCCESS;
    }

    private static List<Input> listInputs() {
        String change = "{'id':'a','simulation':{'duration_s':1},'targets':[%s'x']}";
        String largeChange = change.formatted("'x',".repeat(1_100));
        String fields = IntStream.range(0, BODY_BYTES / 12)
                .mapToObj(index -> "'" + index + "':0")
                .collect(Collectors.joining(","));
        return List.of(
                new Input("targets", "/v1/changes", change.formatted(fillBody("'x',"))),
                new Input(
                        "body size",
                        "/v1/changes",
                        change.formatted(fillBody(" ").repeat(2))),
                new Input("target length", "/v1/changes", change.formatted("'" + fillBody("x") + "',")),
                new Input("nesting", "/v1/changes", "{'id':" + fillBody("[")),
                new Input("fields", "/v1/changes", "{" + fields + "}"),
                new Input("defects", "/v1/changes", "{'simulation':{'defects':[" + fillBody("{},") + "{}]}}"),
                new Input("batch size", "/v1/change-batches", "{'changes':[" + fillBody("{},") + "{}]}"),
                new Input(
                        "last id of a batch",
                        "/v1/change-batches",
                        "{'changes':[" + fillBody(largeChange + ",") + "{'id':'" + "x".repeat(201) + "'}]}"));
    }

    private static String fillBody(String element) {
        return element.repeat(BODY_BYTES / element.length());
    }

    private String sendRequests(ClientConfig config, Input input) {
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        HttpRequest request = HttpRequest.newBuilder(config.urls().get(0).resolve(input.path()))
                .header("Authorization", "Bearer " + config.token().value())
                .timeout(Duration.ofSeconds(30))
                .POST(HttpRequest.BodyPublishers.ofString(input.body().replace('\'', '"')))
                .build();
        Latencies latencies = new Latencies();
        long startNanos = System.nanoTime();
        List<CompletableFuture<String>> statuses = Stream.generate(() -> client.sendAsync(
                                request, HttpResponse.BodyHandlers.discarding())
                        .handle((response, failure) -> {
                            latencies.addSample((System.nanoTime() - startNanos) / 1e6);
                            return failure == null ? Integer.toString(response.statusCode()) : "no response";
                        }))
                .limit(requestCount)
                .toList();
        Map<String, Long> statusCounts =
                statuses.stream().collect(Collectors.groupingBy(CompletableFuture::join, Collectors.counting()));
        return latencies + ", statuses " + statusCounts;
    }
}
