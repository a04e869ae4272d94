package io.mergeq.cli.replay;

import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BatchSubmitResponse.SubmitResult;
import io.mergeq.api.ChangePriority;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueNames;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.core.model.Priority;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.verification.cluster.ClientHistoryEntry;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A workload's submissions and cancellations in time order. One request is in flight, which keeps the order of
 * acceptance across a failover: a late copy of a request then has no effect. The submissions that become due meanwhile
 * form the next request, as far as they are in one queue, so the round-trip time rarely bounds the rate.
 */
public final class RequestSchedule {
    private static final int MAX_BATCH_JSON_LENGTH = 64 << 10;

    /** A submission, or a cancellation if {@code submission} is null. {@code dueS} is in real seconds. */
    public record Step(
            double dueS, String id, String queue, @Nullable SubmitRequest submission) {
        public Step(double dueS, String id, @Nullable SubmitRequest submission) {
            this(dueS, id, QueueNames.DEFAULT, submission);
        }
    }

    private final List<Step> steps = new ArrayList<>();
    private final Queue<SubmitTimings.Timing> timings = new ConcurrentLinkedQueue<>();
    private volatile double startEpochS;

    /** Validates every request, so that an invalid change is reported before any is submitted. */
    public RequestSchedule(Workload workload, String idPrefix, double speedup) {
        for (WorkloadChange change : workload.changes()) {
            String id = idPrefix + change.id();
            try {
                steps.add(new Step(
                        change.submitS() / speedup,
                        id,
                        change.toQueueName().value(),
                        new SubmitRequest(
                                id,
                                change.author(),
                                null,
                                change.targets(),
                                change.linesChanged(),
                                change.parent() == null ? null : idPrefix + change.parent(),
                                workload.getSimulation(change)
                                        .withSpeedup(speedup)
                                        .withIdPrefix(idPrefix),
                                change.toPriority() == Priority.LOW ? ChangePriority.LOW : null)));
            } catch (ApiException e) {
                throw addChangeId(e, change.id());
            }
            if (change.cancelS() != null) {
                steps.add(new Step(change.cancelS() / speedup, id, null));
            }
        }
        steps.sort(Comparator.comparingDouble(Step::dueS));
    }

    public List<Step> getSteps() {
        return Collections.unmodifiableList(steps);
    }

    /** Returns the timings of the submissions acknowledged so far. Any thread may call it. */
    SubmitTimings getTimings() {
        return new SubmitTimings(startEpochS, List.copyOf(timings));
    }

    SubmitTimings sendRequests(QueueClient client, HistoryRecorder history, Clock clock) throws InterruptedException {
        long startEpochMs = clock.millis();
        startEpochS = startEpochMs / 1000.0;
        long startNanos = System.nanoTime();
        int index = 0;
        while (index < steps.size()) {
            Step step = steps.get(index);
            Thread.sleep(Math.max(0, (long) Math.ceil((step.dueS() - getElapsedS(startNanos)) * 1000)));
            double sentS = getElapsedS(startNanos);
            List<Step> batch = steps.subList(index, findBatchEnd(index, sentS));
            index += batch.size();
            if (step.submission() == null) {
                cancelChange(client, history, step.id());
            } else {
                submitBatch(client.forQueue(step.queue()), history, batch, startEpochMs);
                double acknowledgedS = getElapsedS(startNanos);
                batch.forEach(sent -> timings.add(new SubmitTimings.Timing(sent.dueS(), sentS, acknowledgedS)));
            }
        }
        return getTimings();
    }

    /** Returns the index after the last step that shares a request with the step at {@code startIndex}. */
    int findBatchEnd(int startIndex, double nowS) {
        int endIndex = startIndex;
        int jsonLength = 0;
        while (endIndex < Math.min(steps.size(), startIndex + ApiLimits.MAX_BATCH_SIZE)) {
            Step step = steps.get(endIndex);
            if (step.submission() == null
                    || step.dueS() > nowS
                    || !step.queue().equals(steps.get(startIndex).queue())) {
                break;
            }
            jsonLength += ApiJson.formatJson(step.submission()).length();
            if (jsonLength > MAX_BATCH_JSON_LENGTH) {
                break;
            }
            endIndex++;
        }
        return Math.max(endIndex, startIndex + 1);
    }

    private static void submitBatch(QueueClient client, HistoryRecorder history, List<Step> batch, long startEpochMs) {
        List<String> ids = batch.stream().map(Step::id).toList();
        List<SubmitRequest> requests = batch.stream()
                .map(step -> addOrigin(Objects.requireNonNull(step.submission()), startEpochMs))
                .toList();
        Map<String, ApiError> errors;
        try {
            errors = history.recordBatch(
                    ClientHistoryEntry.Operation.SUBMIT,
                    ids,
                    () -> client.submitChanges(requests).results().stream()
                            .filter(result -> result.error() != null)
                            .collect(Collectors.toMap(
                                    SubmitResult::id, result -> Objects.requireNonNull(result.error()))));
        } catch (ApiException e) {
            throw addChangeId(e, ids.get(0) + (ids.size() == 1 ? "" : " and the next " + (ids.size() - 1)));
        }
        for (String id : ids) {
            if (errors.containsKey(id)) {
                throw addChangeId(new ApiException(errors.get(id)), id);
            }
        }
    }

    private static SubmitRequest addOrigin(SubmitRequest request, long originMs) {
        return new SubmitRequest(
                request.id(),
                request.author(),
                request.title(),
                request.targets(),
                request.linesChanged(),
                request.parent(),
                request.simulation().withOrigin(originMs),
                request.priority());
    }

    private static void cancelChange(QueueClient client, HistoryRecorder history, String id) {
        try {
            history.recordBatch(ClientHistoryEntry.Operation.CANCEL, List.of(id), () -> {
                client.cancelChange(id);
                return Map.of();
            });
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.CHANGE_FINAL) {
                throw addChangeId(e, id);
            }
        }
    }

    private static double getElapsedS(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static ApiException addChangeId(ApiException failure, String id) {
        return new ApiException(failure.getCode(), "change " + id + ": " + failure.getMessage());
    }
}
