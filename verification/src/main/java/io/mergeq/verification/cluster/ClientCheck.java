package io.mergeq.verification.cluster;

import static io.mergeq.verification.cluster.CheckException.requireRecords;
import static io.mergeq.verification.cluster.CheckException.requireTrue;

import io.mergeq.api.ApiJson;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueSummary;
import io.mergeq.verification.cluster.EventIndex.ChangeEvents;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * P1 as clients saw it: their histories are linearizable in the order of the event log. Each response is correct for a
 * range of cursors, and that range must reach every cursor that was observed before the request was sent.
 */
final class ClientCheck {
    private record Observation(ClientOperation operation, long minCursor, long maxCursor) {}

    private final EventIndex log;
    private final List<ClientOperation> operations;
    private final long toleranceMs;

    ClientCheck(RunRecords records, long toleranceMs) {
        this.log = records.log();
        this.operations = records.operations();
        this.toleranceMs = toleranceMs;
    }

    String checkResponses() {
        requireRecords(!operations.isEmpty(), "no client history; 'mergeq replay --history' records one");
        List<Observation> byResponse = operations.stream()
                .map(this::findObservation)
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingLong(
                        observation -> observation.operation().getResponseMs()))
                .toList();
        List<Observation> byRequest = byResponse.stream()
                .sorted(Comparator.comparingLong(
                        observation -> observation.operation().requestMs()))
                .toList();
        Observation newest = null;
        int completedCount = 0;
        for (Observation current : byRequest) {
            while (completedCount < byResponse.size()
                    && byResponse.get(completedCount).operation().getResponseMs() + toleranceMs
                            < current.operation().requestMs()) {
                Observation completed = byResponse.get(completedCount++);
                newest = newest == null || completed.minCursor() > newest.minCursor() ? completed : newest;
            }
            if (newest != null) {
                requireTrue(
                        current.maxCursor() >= newest.minCursor(),
                        "%s is stale: it precedes event %d, which the earlier %s had observed",
                        current.operation(),
                        newest.minCursor(),
                        newest.operation());
            }
        }
        return byResponse.size() + " responses match the log in real-time order, so no acknowledged change is lost";
    }

    private Optional<Observation> findObservation(ClientOperation operation) {
        ClientHistoryEntry response = operation.response();
        ChangeEvents change = log.getChange(response.change());
        if (response.queue() != null) {
            return Optional.of(observeQueue(operation, response.queue()));
        }
        ErrorCode error = response.error() == null ? null : response.error().code();
        if (error == ErrorCode.NOT_FOUND) {
            return Optional.of(new Observation(operation, 0, change.acceptedCursor - 1));
        } else if (error != null && error != ErrorCode.CHANGE_FINAL) {
            return Optional.empty();
        }
        requireTrue(change.acceptedCursor != EventIndex.NEVER, "%s succeeded, but the log lacks the change", operation);
        boolean matchesVerdict;
        if (error != null) {
            matchesVerdict = change.state == ChangeState.LANDED || change.state == ChangeState.FAILED;
        } else if (response.event() != null) {
            matchesVerdict = response.event().equals(change.verdict);
        } else if (response.operation() == ClientHistoryEntry.Operation.CANCEL) {
            matchesVerdict = change.state == ChangeState.CANCELLED;
        } else if (response.state() == null) {
            return Optional.of(new Observation(operation, change.acceptedCursor, EventIndex.NEVER));
        } else if (!response.state().isFinal()) {
            return Optional.of(new Observation(operation, change.acceptedCursor, change.finalCursor - 1));
        } else {
            matchesVerdict = response.state() == change.state;
        }
        requireTrue(
                matchesVerdict,
                "%s contradicts the log, where the change is %s",
                operation,
                ApiJson.formatEnum(change.state));
        return Optional.of(new Observation(operation, change.finalCursor, EventIndex.NEVER));
    }

    private Observation observeQueue(ClientOperation operation, QueueSummary queue) {
        long cursor = queue.eventCursor();
        requireTrue(
                cursor <= log.getLastCursor(),
                "%s observed event %d, but the log ends at %d",
                operation,
                cursor,
                log.getLastCursor());
        Map.of(
                        ChangeState.LANDED,
                        queue.landedCount(),
                        ChangeState.FAILED,
                        queue.failedCount(),
                        ChangeState.CANCELLED,
                        queue.cancelledCount())
                .forEach((state, count) -> requireTrue(
                        count
                                == log.countTransitions(
                                        Objects.requireNonNullElse(queue.queue(), QueueNames.DEFAULT), state, cursor),
                        "%s counts %d %s changes at event %d, but the log has %d",
                        operation,
                        count,
                        ApiJson.formatEnum(state),
                        cursor,
                        log.countTransitions(
                                Objects.requireNonNullElse(queue.queue(), QueueNames.DEFAULT), state, cursor)));
        return new Observation(operation, cursor, cursor);
    }
}
