package io.mergeq.benchmarks.cluster;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.replay.RequestSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends each request of a schedule when it is due, to the coordinators in rotation. Latency counts from that time, so a
 * stall counts against every request that it delays. A request waits only for the submission of the change that it names.
 */
final class OpenLoopClient {
    /**
     * Below the retry delay of {@link ErrorCode#QUEUE_FULL}, so that such a refusal fails its request at once. Threads that
     * slept for that delay would postpone every later request.
     */
    static final Duration RETRY_TIMEOUT = Duration.ofSeconds(4);

    private static final int THREAD_COUNT = 192;

    private final List<QueueClient> clients;
    private final Latencies acknowledgements = new Latencies();
    private final Latencies refusals = new Latencies();
    private final LongAdder failureCount = new LongAdder();

    OpenLoopClient(List<QueueClient> clients) {
        this.clients = clients;
        // HttpURLConnection otherwise keeps only 5 idle connections to each server.
        System.setProperty("http.maxConnections", Integer.toString(THREAD_COUNT));
    }

    /** Returns the latencies of the submissions due after {@code warmupS}. That of a failed submission is infinite. */
    Latencies sendRequests(List<RequestSchedule.Step> steps, double warmupS) {
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        Map<String, CompletableFuture<Void>> submissions = new HashMap<>();
        List<CompletableFuture<Void>> requests = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (RequestSchedule.Step step : steps) {
            long dueNanos = startNanos + (long) (step.dueS() * 1e9);
            while (System.nanoTime() < dueNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            QueueClient client = clients.get(requests.size() % clients.size());
            SubmitRequest submission = step.submission();
            CompletableFuture<Void> request = submissions
                    .getOrDefault(
                            submission == null ? step.id() : submission.parent(),
                            CompletableFuture.completedFuture(null))
                    .thenRunAsync(
                            () -> {
                                double latencyMs = sendRequest(client, step, dueNanos, step.dueS() >= warmupS);
                                if (submission != null && step.dueS() >= warmupS) {
                                    acknowledgements.addSample(latencyMs);
                                }
                            },
                            executor);
            submissions.putIfAbsent(step.id(), request);
            requests.add(request);
        }
        requests.forEach(CompletableFuture::join);
        executor.shutdown();
        return acknowledgements;
    }

    /** Returns the number of requests that failed, or that could not be sent within the default retry timeout. */
    long getFailureCount() {
        return failureCount.sum();
    }

    /** Returns the latencies of the failed requests that a full queue refused after the warm-up. */
    Latencies getRefusals() {
        return refusals;
    }

    private double sendRequest(QueueClient client, RequestSchedule.Step step, long dueNanos, boolean isMeasured) {
        if (System.nanoTime() - dueNanos > QueueClient.DEFAULT_RETRY_TIMEOUT.toNanos()) {
            return recordFailure();
        }
        try {
            if (step.submission() == null) {
                client.cancelChange(step.id());
            } else {
                client.submitChange(step.submission());
            }
        } catch (ApiException e) {
            if (isMeasured && e.getCode() == ErrorCode.QUEUE_FULL) {
                refusals.addSample((System.nanoTime() - dueNanos) / 1e6);
            }
            if (e.getCode() != ErrorCode.CHANGE_FINAL) {
                if (failureCount.sum() == 0) {
                    System.err.println("first failed request: " + step.id() + ": " + e.getMessage());
                }
                return recordFailure();
            }
        }
        return (System.nanoTime() - dueNanos) / 1e6;
    }

    private double recordFailure() {
        failureCount.increment();
        return Double.POSITIVE_INFINITY;
    }
}
