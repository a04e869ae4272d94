package io.mergeq.faults;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.cli.replay.Replay;
import io.mergeq.cli.replay.ReplayOptions;
import io.mergeq.cli.replay.ReplayResult;
import io.mergeq.config.ClientConfig;
import io.mergeq.faults.git.WorkloadBranches;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.verification.cluster.EventSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine.Option;

/** Peak load on a cluster, with one {@link PinnedClient} per coordinator. Every client records its history. */
final class RecordedLoad {

    /** The workload time in which some change must become final once the faults have ended. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofHours(1);

    private static final Duration MIN_PROGRESS_TIMEOUT = Duration.ofMinutes(3);

    /** The workload time in which all changes must become final once the faults have ended, without a backlog. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofHours(4);

    /** The mean interval between arrivals at peak load, which the queue must sustain while it drains. */
    private static final Duration DRAIN_TIME_PER_CHANGE = Duration.ofSeconds(3);

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "The seed of the workload and the faults. Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(
            names = "--speedup",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "Divide arrival times and build durations by N. Default: ${DEFAULT-VALUE}.")
    int speedup = 20;

    /** Returns the peak workload whose arrivals take {@code duration} of real time. */
    Workload generateWorkload(Duration duration) {
        double hours = (double) duration.toSeconds() * speedup / TimeUnit.HOURS.toSeconds(1);
        try {
            return WorkloadGenerator.generateWorkload(
                    Profile.PEAK.getDescription().withValue(LoadParameter.HOURS, hours), seed);
        } catch (IllegalArgumentException e) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "no workload lasts %d s at --speedup %d: %s"
                            .formatted(duration.toSeconds(), speedup, e.getMessage()),
                    e);
        }
    }

    /** Runs {@code workload} and {@code faults}, waits until the queue is idle, and leaves the histories and the event log in {@code directory}. */
    ReplayResult runLoad(
            ClientConfig config, Workload workload, Path directory, PrintWriter warnings, FaultInjector.Action faults)
            throws IOException, InterruptedException {
        QueueClient client = new QueueClient(config, Replay.RETRY_TIMEOUT);
        ReplayOptions options = new ReplayOptions(speedup, null, directory.resolve("history-replay.jsonl"));
        AtomicReference<ReplayResult> result = new AtomicReference<>();
        runClients(
                config,
                workload,
                directory,
                new AtomicReference<>("none"),
                PinnedClient.Mode.READ_WRITE,
                () -> result.set(new Replay(client, workload, options, warnings).runWorkload()),
                faults);
        return Objects.requireNonNull(result.get());
    }

    /** Like {@link #runLoad}, on a cluster with a repository. */
    void runBranchLoad(ClientConfig config, Workload workload, WorkloadBranches branches, Path directory)
            throws IOException, InterruptedException {
        QueueClient client = new QueueClient(config, Replay.RETRY_TIMEOUT);
        AtomicReference<String> latestChange = new AtomicReference<>("none");
        runClients(
                config,
                workload,
                directory,
                latestChange,
                PinnedClient.Mode.READ_ONLY,
                () -> branches.runWorkload(
                        client, speedup, directory.resolve("history-branches.jsonl"), latestChange::set),
                () -> {});
    }

    private void runClients(
            ClientConfig config,
            Workload workload,
            Path directory,
            AtomicReference<String> latestChange,
            PinnedClient.Mode mode,
            FaultInjector.Action replay,
            FaultInjector.Action faults)
            throws IOException, InterruptedException {
        QueueClient client = new QueueClient(config, Replay.RETRY_TIMEOUT);
        CountDownLatch replayEnded = new CountDownLatch(1);
        try (TaskGroup tasks = new TaskGroup()) {
            tasks.startTask(() -> {
                replay.run();
                replayEnded.countDown();
            });
            for (int index = 0; index < config.urls().size(); index++) {
                PinnedClient pinned = new PinnedClient(
                        config, config.urls().get(index), latestChange, mode, new Random(seed + index));
                Path historyFile = directory.resolve("history-pinned-" + (index + 1) + ".jsonl");
                tasks.startTask(() -> pinned.sendRequests(historyFile, replayEnded));
            }
            tasks.startTask(() -> {
                faults.run();
                awaitDrain(client, workload, replayEnded, directory);
            });
            tasks.awaitTasks();
        }
        // After a timeout, the check of the saved log reports the changes and slots that remain.
        Polling.waitUntil(() -> EventSource.isIdle(client.getQueueSummary()), computeProgressTimeout());
        RecordDirectory.saveEventLog(client, directory);
    }

    /** Waits for {@code replayEnded}. If the queue stalls or drains too slowly, saves the event log and throws. */
    private void awaitDrain(QueueClient client, Workload workload, CountDownLatch replayEnded, Path directory)
            throws IOException, InterruptedException {
        long finalCount = countFinalChanges(client);
        long backlogCount = Math.max(
                client.getQueueSummary().pendingCount(), workload.changes().size() - finalCount);
        Duration progressTimeout = computeProgressTimeout();
        Duration drainTimeout = computeDrainTimeout(backlogCount);
        long deadlineNanos = System.nanoTime() + drainTimeout.toNanos();
        while (!replayEnded.await(
                Math.min(progressTimeout.toNanos(), deadlineNanos - System.nanoTime()), TimeUnit.NANOSECONDS)) {
            long previousCount = finalCount;
            finalCount = countFinalChanges(client);
            boolean isOverdue = System.nanoTime() - deadlineNanos >= 0;
            if (isOverdue || finalCount == previousCount) {
                RecordDirectory.saveEventLog(client, directory);
                throw new CommandException(
                        ExitStatus.NEGATIVE_RESULT,
                        isOverdue
                                ? "the queue did not drain " + backlogCount + " changes in " + drainTimeout.toSeconds()
                                        + " s"
                                : "no change became final in " + progressTimeout.toSeconds() + " s");
            }
        }
    }

    private Duration computeProgressTimeout() {
        return Collections.max(List.of(MIN_PROGRESS_TIMEOUT, PROGRESS_TIMEOUT.dividedBy(speedup)));
    }

    private Duration computeDrainTimeout(long backlogCount) {
        Duration workloadTime = DRAIN_TIMEOUT.plus(DRAIN_TIME_PER_CHANGE.multipliedBy(backlogCount));
        return Collections.max(List.of(MIN_PROGRESS_TIMEOUT, workloadTime.dividedBy(speedup)));
    }

    private static long countFinalChanges(QueueClient client) {
        QueueSummary queue = client.getQueueSummary();
        return queue.landedCount() + queue.failedCount() + queue.cancelledCount();
    }
}
