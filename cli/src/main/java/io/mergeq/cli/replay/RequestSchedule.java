package io.mergeq.cli.replay;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A workload's submissions and cancellations in time order. Each is sent only after the previous one is acknowledged,
 * which keeps the order of acceptance across a failover: a late copy of a request then has no effect.
 */
final class RequestSchedule {
    /** A submission, or a cancellation if {@code submission} is null. {@code dueS} is in real seconds. */
    private record Step(double dueS, String id, @Nullable SubmitRequest submission) {}

    private final List<Step> steps = new ArrayList<>();

    /** Validates every request, so that an invalid change is reported before any is submitted. */
    RequestSchedule(Workload workload, String idPrefix, double speedup) {
        for (WorkloadChange change : workload.changes()) {
            String id = idPrefix + change.id();
            try {
                steps.add(new Step(
                        change.submitS() / speedup,
                        id,
                        new SubmitRequest(
                                id,
                                change.author(),
                                null,
                                change.targets(),
                                change.linesChanged(),
                                change.parent() == null ? null : idPrefix + change.parent(),
                                workload.getSimulation(change)
                                        .withSpeedup(speedup)
                                        .withIdPrefix(idPrefix))));
            } catch (ApiException e) {
                throw addChangeId(e, change.id());
            }
            if (change.cancelS() != null) {
                steps.add(new Step(change.cancelS() / speedup, id, null));
            }
        }
        steps.sort(Comparator.comparingDouble(Step::dueS));
    }

    SubmitTimings sendRequests(QueueClient client, HistoryRecorder history, Clock clock) throws InterruptedException {
        List<SubmitTimings.Timing> timings = new ArrayList<>();
        double startEpochS = clock.millis() / 1000.0;
        long startNanos = System.nanoTime();
        for (Step step : steps) {
            Thread.sleep(Math.max(0, (long) Math.ceil((step.dueS() - getElapsedS(startNanos)) * 1000)));
            SubmitRequest submission = step.submission();
            try {
                if (submission == null) {
                    history.recordRequest(
                            ClientHistoryEntry.Operation.CANCEL, step.id(), () -> client.cancelChange(step.id()));
                } else {
                    double sentS = getElapsedS(startNanos);
                    history.recordRequest(
                            ClientHistoryEntry.Operation.SUBMIT, step.id(), () -> client.submitChange(submission));
                    timings.add(new SubmitTimings.Timing(step.dueS(), sentS, getElapsedS(startNanos)));
                }
            } catch (ApiException e) {
                if (e.getCode() != ErrorCode.CHANGE_FINAL) {
                    throw addChangeId(e, step.id());
                }
            }
        }
        return new SubmitTimings(startEpochS, timings);
    }

    private static double getElapsedS(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static ApiException addChangeId(ApiException failure, String id) {
        return new ApiException(failure.getCode(), "change " + id + ": " + failure.getMessage());
    }
}
