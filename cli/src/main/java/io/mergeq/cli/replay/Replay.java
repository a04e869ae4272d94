package io.mergeq.cli.replay;

import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.EventPage;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.ProgressReporter;
import io.mergeq.core.model.QueueName;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.metrics.MetricsCollector;
import io.mergeq.simulator.workload.JsonLinesWriter;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.verification.cluster.ClientHistoryEntry;
import io.mergeq.verification.log.CheckReport;
import io.mergeq.verification.log.HistoryChecker;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Clock;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Submits a workload to a cluster, follows the event log until every change is final, and checks that log. */
public final class Replay {
    /** The retry timeout for the client of a replay. It outlasts a loss of quorum or a restart of the whole cluster. */
    public static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration POLL_WAIT = Duration.ofMillis(500);
    /** The delay after a partial page, which batches events instead of fetching each one by itself. */
    private static final long POLL_INTERVAL_MS = 50;

    private static final int EVENT_PAGE_SIZE = 2_000;
    private static final int RUN_ID_LENGTH = 8;

    private final QueueClient client;

    private final Workload workload;
    private final ReplayOptions options;
    private final PrintWriter warnings;
    private final Clock clock = Clock.systemUTC();

    /** Creates a replay that shows its progress on standard error. */
    public Replay(QueueClient client, Workload workload, ReplayOptions options, PrintWriter warnings) {
        this.client = workload.listQueues().stream().allMatch(QueueName.DEFAULT::equals)
                ? client
                : client.forQueue(QueueNames.ALL);
        this.workload = workload;
        this.options = options;
        this.warnings = warnings;
    }

    /** Runs the workload under a new id prefix, so that one cluster can run it any number of times. */
    public ReplayResult runWorkload() throws IOException, InterruptedException {
        String idPrefix = UUID.randomUUID().toString().substring(0, RUN_ID_LENGTH) + "-";
        RequestSchedule schedule = new RequestSchedule(workload, idPrefix, options.speedup());
        addMissingQueues();
        QueueSummary queue = client.getQueueSummary();
        printWarnings(queue);
        String name = workload.header().name();
        ClientHistoryEntry.Header header = new ClientHistoryEntry.Header(
                ClientHistoryEntry.FORMAT, name, idPrefix, options.speedup(), queue.budget(), queue.eventCursor());
        HistoryChecker checker = HistoryChecker.forReplay(workload, options.getToleranceS());
        MetricsCollector collector = new MetricsCollector(workload);
        long startNanos = System.nanoTime();
        ExecutorService executor = Executors.newSingleThreadExecutor();
        try (HistoryRecorder history = new HistoryRecorder(options.historyFile(), header, clock);
                JsonLinesWriter eventWriter =
                        options.eventsFile() == null ? null : JsonLinesWriter.createFile(options.eventsFile())) {
            WorkloadTimeConverter converter = new WorkloadTimeConverter(
                    options.speedup(), acceptedS -> findStartS(schedule.getTimings(), acceptedS), entry -> {
                        checker.checkEntry(entry);
                        collector.recordEntry(entry);
                        if (eventWriter != null) {
                            eventWriter.writeLine(entry.toJson());
                        }
                    });
            ReplayLog log =
                    new ReplayLog(workload, idPrefix, queue.budget(), converter::addEntry, checker::addPartialPath);
            Future<SubmitTimings> requests = executor.submit(() -> schedule.sendRequests(client, history, clock));
            followEvents(queue.eventCursor(), log, history, requests);
            SubmitTimings timings = awaitRequests(requests);
            double elapsedS = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 1000.0;

            converter.flushEntries();
            CheckReport check = checker.finishCheck();
            Metrics metrics = check.violation() == null ? collector.computeMetrics() : null;
            return new ReplayResult(
                    name,
                    queue.budget(),
                    options.speedup(),
                    idPrefix,
                    metrics,
                    elapsedS,
                    timings.summarizeLatency(),
                    check);
        } finally {
            executor.shutdownNow();
        }
    }

    private void addMissingQueues() {
        Set<String> names = workload.listQueues().stream()
                .map(QueueName::value)
                .filter(name -> !name.equals(QueueNames.DEFAULT))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        if (!names.isEmpty()) {
            client.getQueues().listQueues().queues().forEach(queue -> names.remove(queue.name()));
        }
        if (!names.isEmpty()) {
            // Only a cluster that simulates builds has no repository.
            if (client.getQueues()
                            .listQueues(QueueNames.DEFAULT, null)
                            .queues()
                            .get(0)
                            .repository()
                    != null) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR,
                        "a replay requires a cluster that simulates builds, but this one lands on a git repository");
            }
            warnings.println("Adding the " + names.size() + " queues of the workload that the cluster lacks");
            names.forEach(name -> client.getQueues().addQueue(new AddQueueRequest(name, null, null, null)));
        }
    }

    /** Workers time incidents from the client's start, so the log of a workload with incidents must do so too. */
    private double findStartS(SubmitTimings timings, List<Double> acceptedS) {
        return workload.header().incidents().isEmpty()
                ? timings.estimateClusterStartS(acceptedS)
                : timings.startEpochS();
    }

    private void followEvents(long firstCursor, ReplayLog log, HistoryRecorder history, Future<SubmitTimings> requests)
            throws InterruptedException {
        try (ProgressReporter progress = ProgressReporter.forStandardError()) {
            long cursor = firstCursor;
            while (!log.isComplete()) {
                if (requests.isDone()) {
                    awaitRequests(requests);
                }
                EventPage page = client.getEvents(cursor, EVENT_PAGE_SIZE, POLL_WAIT);
                page.events().forEach(entry -> log.addEntry(entry, history::recordVerdict));
                cursor = page.nextCursor();
                progress.showProgress(log.describeProgress());
                if (page.events().size() < EVENT_PAGE_SIZE) {
                    Thread.sleep(POLL_INTERVAL_MS);
                }
            }
        }
    }

    /** Returns the result of {@code requests}, or throws their failure. */
    private static SubmitTimings awaitRequests(Future<SubmitTimings> requests) throws InterruptedException {
        try {
            return requests.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }

    /** Reports the conditions under which the result differs from a simulation of the workload. */
    private void printWarnings(QueueSummary queue) {
        if (queue.budget() != workload.header().budget()) {
            warnings.println("warning: running with the cluster's budget of " + queue.budget() + ", not the workload's "
                    + workload.header().budget());
        }
        if (queue.workerSlotCount() < queue.budget()) {
            warnings.println("warning: the workers have " + queue.workerSlotCount()
                    + " slots, fewer than the budget of " + queue.budget());
        }
        if (!workload.header().controls().isEmpty()) {
            warnings.println("warning: a replay does not apply the workload's controls");
        }
        if (queue.pendingCount() > 0) {
            warnings.println(
                    "warning: " + queue.pendingCount()
                            + " other changes are pending; they share the budget, and their defects can fail builds that the workload expects to pass");
        }
        if (queue.landingPause() != null) {
            warnings.println("warning: landing is paused; the replay cannot finish until it resumes");
        }
        warnings.flush();
    }
}
