package io.mergeq.benchmarks.cluster;

import io.mergeq.api.ApiException;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.benchmarks.cluster.QueueRepositories.Change;
import io.mergeq.benchmarks.cluster.QueueRepositories.Mainline;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.config.ClientConfig;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Submits branches to many queues at random times that do not depend on the answers. The queue of rank N gets a share of 1/N. */
final class QueueLoad {
    private static final Duration LANDING_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration LANDING_POLL_WAIT = Duration.ofSeconds(20);

    private final QueueRepositories repositories;
    private final ClientConfig clientConfig;
    private final List<Mainline> mainlines;
    private final double changesPerSecond;
    private final SplittableRandom random;

    /** {@code error} is null if the cluster accepted the change, possibly after retries. */
    record Attempt(
            Change change,
            long startedAtMs,
            long endedAtMs,
            @Nullable String error) {}

    QueueLoad(
            QueueRepositories repositories,
            ClientConfig clientConfig,
            List<Mainline> mainlines,
            double changesPerHour,
            long seed) {
        this.repositories = repositories;
        this.clientConfig = clientConfig;
        this.mainlines = mainlines;
        this.changesPerSecond = changesPerHour / 3_600;
        this.random = new SplittableRandom(seed);
    }

    /**
     * Submits changes whose ids start with {@code name} for {@code duration}, and returns once all are answered.
     *
     * @param retryTimeout zero makes every refusal an error
     */
    List<Attempt> submitChanges(String name, Duration duration, Duration retryTimeout)
            throws IOException, InterruptedException {
        List<Change> changes = IntStream.range(0, (int) Math.ceil(changesPerSecond * duration.toSeconds()))
                .mapToObj(index -> new Change(name + "-" + index, drawMainline()))
                .toList();
        repositories.createBranches(changes);
        List<QueueClient> clients = createClients(retryTimeout);
        long[] offsetsMs =
                random.longs(changes.size(), 0, duration.toMillis()).sorted().toArray();
        ExecutorService threads = Executors.newCachedThreadPool();
        List<CompletableFuture<Attempt>> attempts = new ArrayList<>();
        long startMs = System.currentTimeMillis();
        for (int index = 0; index < changes.size(); index++) {
            Thread.sleep(Math.max(0, startMs + offsetsMs[index] - System.currentTimeMillis()));
            Change change = changes.get(index);
            QueueClient client = clients.get(index % clients.size());
            attempts.add(CompletableFuture.supplyAsync(() -> submitChange(client, change), threads));
        }
        threads.shutdown();
        return attempts.stream().map(CompletableFuture::join).toList();
    }

    void awaitVerdicts(List<Attempt> attempts) {
        QueueClient reader = new QueueClient(clientConfig);
        attempts.stream()
                .filter(attempt -> attempt.error() == null)
                .forEach(attempt -> Polling.requireCondition(
                        "the verdict of " + attempt.change(),
                        () -> reader.getChange(attempt.change().id(), LANDING_POLL_WAIT)
                                .state()
                                .isFinal(),
                        LANDING_TIMEOUT));
    }

    static Attempt submitChange(QueueClient client, Change change) {
        long startMs = System.currentTimeMillis();
        try {
            client.forQueue(change.mainline().queue()).submitBranch(new BranchSubmitRequest(change.id(), change.id()));
            return new Attempt(change, startMs, System.currentTimeMillis(), null);
        } catch (ApiException e) {
            return new Attempt(
                    change, startMs, System.currentTimeMillis(), e.getError().message());
        }
    }

    /** Each client starts with another coordinator. */
    List<QueueClient> createClients(Duration retryTimeout) {
        List<URI> urls = new ArrayList<>(clientConfig.urls());
        List<QueueClient> clients = new ArrayList<>();
        for (int index = 0; index < urls.size(); index++) {
            clients.add(new QueueClient(
                    new ClientConfig(List.copyOf(urls), clientConfig.token(), clientConfig.tls()), retryTimeout));
            Collections.rotate(urls, 1);
        }
        return clients;
    }

    private Mainline drawMainline() {
        double remainder = random.nextDouble(IntStream.rangeClosed(1, mainlines.size())
                .mapToDouble(rank -> 1.0 / rank)
                .sum());
        int rank = 1;
        for (; rank < mainlines.size() && remainder >= 1.0 / rank; rank++) {
            remainder -= 1.0 / rank;
        }
        return mainlines.get(rank - 1);
    }
}
