package io.mergeq.benchmarks.cluster;

import com.google.common.base.Verify;
import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.ApiJson;
import io.mergeq.api.QueueOptions;
import io.mergeq.api.UpdateQueueRequest;
import io.mergeq.api.client.ControlClient;
import io.mergeq.api.client.QueueClient;
import io.mergeq.benchmarks.cluster.QueueRepositories.Change;
import io.mergeq.benchmarks.cluster.QueueRepositories.Mainline;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A fault of one further repository, which keeps getting submissions, and must not delay the others. */
enum RepositoryFault {
    /** The remote accepts connections, and never answers. */
    DEAD,
    SLOW,
    /** Every build of the mainline fails. */
    BROKEN,
    /** The files of the jobs and the targets cannot be parsed. */
    INVALID,
    /** Landing is paused, and many changes are pending. */
    BACKLOG;

    static final String BREAKING_FILE = "m0/broken";

    private static final int SUBMITTER_COUNT = 32;
    private static final Duration SLOW_DELAY = Duration.ofSeconds(5);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);

    Mainline getMainline() {
        String name = name().toLowerCase(Locale.ROOT);
        return new Mainline(name, name, "main");
    }

    /** Adds the queue of the repository, gives it {@code pendingCount} changes, and starts the fault. */
    void startFault(QueueRepositories repositories, QueueLoad load, int pendingCount) throws IOException {
        Mainline mainline = getMainline();
        List<QueueClient> clients = load.createClients(RETRY_TIMEOUT);
        ControlClient controls = clients.get(0).forQueue(mainline.queue()).getControls();
        repositories.createRepository(mainline.repository(), List.of(mainline.branch()));
        clients.get(0)
                .getQueues()
                .addQueue(
                        new AddQueueRequest(mainline.queue(), repositories.getUrl(mainline.repository()), null, null));
        controls.pauseLanding("benchmark");
        List<Change> changes = IntStream.range(0, pendingCount)
                .mapToObj(index -> new Change("pending-" + mainline.queue() + "-" + index, mainline))
                .toList();
        repositories.createBranches(changes);
        ExecutorService threads = Executors.newFixedThreadPool(SUBMITTER_COUNT);
        var attempts = IntStream.range(0, pendingCount)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> QueueLoad.submitChange(clients.get(index % clients.size()), changes.get(index)), threads))
                .toList();
        threads.shutdown();
        attempts.forEach(attempt -> Verify.verify(attempt.join().error() == null, "%s", attempt.join()));
        switch (this) {
            case DEAD -> repositories.setDelay(mainline.repository(), Duration.ofDays(1));
            case SLOW -> repositories.setDelay(mainline.repository(), SLOW_DELAY);
            case BROKEN -> repositories.pushFile(mainline, BREAKING_FILE, "");
            case INVALID -> {
                repositories.pushFile(mainline, JobFile.PATH, "{");
                repositories.pushFile(mainline, TargetAnalyzer.TARGETS_FILE, "{");
            }
            case BACKLOG -> {
                return;
            }
        }
        controls.resumeLanding();
    }

    /** Stops the queue's builds, so that they do not affect the next phase. */
    void endFault(QueueRepositories repositories, QueueClient client) {
        repositories.setDelay(getMainline().repository(), Duration.ZERO);
        QueueOptions noSlots = ApiJson.MAPPER.convertValue(Map.of("max_slots", 0), QueueOptions.class);
        client.getQueues().updateQueue(getMainline().queue(), new UpdateQueueRequest(noSlots, null));
    }
}
