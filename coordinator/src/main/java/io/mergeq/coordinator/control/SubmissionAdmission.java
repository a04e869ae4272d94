package io.mergeq.coordinator.control;

import io.mergeq.coordinator.PendingLimits;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.HeapSizes;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Submission;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.storage.EncodedCommand;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Enforces the {@link PendingLimits} in one term. Every submission passes through the leader, which also counts those that are
 * not applied yet. The new changes of one call are admitted or refused together, so a refused request has no effect.
 */
final class SubmissionAdmission {
    private static final long BUILD_SCAN_INTERVAL_MS = 5_000;

    private final EventLoop loop;
    private final QueueStore store;
    private final PendingLimits limits;
    private final Map<ChangeId, Long> reservedBytesById = new HashMap<>();
    private long reservedBytes;
    private long buildBytes;
    private long nextBuildScanMs = Long.MIN_VALUE;

    SubmissionAdmission(EventLoop loop, QueueStore store, PendingLimits limits) {
        this.loop = loop;
        this.store = store;
        this.limits = limits;
    }

    /** Passes {@code batch} to {@code executor}, without its new changes if they would exceed a limit. */
    CompletableFuture<List<Optional<Rejection>>> executeCommands(
            List<EncodedCommand> batch,
            Function<List<EncodedCommand>, CompletableFuture<List<Optional<Rejection>>>> executor) {
        Map<ChangeId, Long> bytesById = estimateAbsentChanges(batch);
        // An older coordinator cannot decode the rejection.
        if (bytesById.isEmpty() || store.getView().getRulesVersion() < RulesVersion.V4) {
            return executor.apply(batch);
        }
        if (findRefusal(bytesById).isPresent()) {
            // Reading the history is slow, so only a full queue looks for repetitions of final changes.
            bytesById.keySet().removeIf(id -> store.getHistory().findChange(id) != null);
        }
        Optional<Rejection> refusal = findRefusal(bytesById);
        if (refusal.isEmpty()) {
            reservedBytesById.putAll(bytesById);
            reservedBytes += sumBytes(bytesById);
            CompletableFuture<List<Optional<Rejection>>> results = executor.apply(batch);
            Runnable releaser = () -> bytesById.keySet().forEach(this::releaseReservation);
            loop.handleCompletion(results, unused -> releaser.run(), error -> releaser.run());
            return results;
        }
        List<EncodedCommand> admitted = batch.stream()
                .filter(command -> !submitsAny(command, bytesById))
                .toList();
        return (admitted.isEmpty()
                        ? CompletableFuture.completedFuture(List.<Optional<Rejection>>of())
                        : executor.apply(admitted))
                .thenApply(results -> {
                    Iterator<Optional<Rejection>> admittedResults = results.iterator();
                    return batch.stream()
                            .map(command -> submitsAny(command, bytesById) ? refusal : admittedResults.next())
                            .toList();
                });
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeAccepted accepted) {
            releaseReservation(accepted.spec().id());
        }
    }

    /** An empty queue admits any size, so that no request within the other limits is refused forever. */
    private Optional<Rejection> findRefusal(Map<ChangeId, Long> bytesById) {
        long count = (long) store.getView().countPendingAndHeldChanges() + reservedBytesById.size();
        if (bytesById.isEmpty()) {
            return Optional.empty();
        }
        if (count + bytesById.size() > limits.maxCount()) {
            return Optional.of(new Rejection(Rejection.Reason.QUEUE_FULL, limits.describeCountLimit()));
        }
        if (count > 0 && estimateUsedBytes() + sumBytes(bytesById) > limits.maxBytes()) {
            return Optional.of(new Rejection(Rejection.Reason.QUEUE_FULL, limits.describeByteLimit()));
        }
        return Optional.empty();
    }

    private long estimateUsedBytes() {
        if (loop.getNowMs() >= nextBuildScanMs) {
            nextBuildScanMs = loop.getNowMs() + BUILD_SCAN_INTERVAL_MS;
            buildBytes = store.getView().getPendingAndHeldChanges().stream()
                    .mapToLong(HeapSizes::estimateBuildBytes)
                    .sum();
        }
        return store.getView().estimatePendingBytes() + buildBytes + reservedBytes;
    }

    /** Returns the sizes of the submitted changes that are neither pending nor reserved. */
    private Map<ChangeId, Long> estimateAbsentChanges(List<EncodedCommand> batch) {
        Map<ChangeId, Long> bytesById = new HashMap<>();
        Set<String> targets = new HashSet<>();
        for (EncodedCommand command : batch) {
            findSubmission(command).ifPresent(submission -> {
                ChangeId id = submission.spec().id();
                if (store.getView().findUndecidedChange(id) == null && !reservedBytesById.containsKey(id)) {
                    int previousCount = targets.size();
                    targets.addAll(submission.spec().targets());
                    long indexBytes = (long) HeapSizes.INDEXED_TARGET_BYTES * (targets.size() - previousCount);
                    bytesById.putIfAbsent(id, HeapSizes.estimateBytes(submission) + indexBytes);
                }
            });
        }
        return bytesById;
    }

    private void releaseReservation(ChangeId id) {
        reservedBytes -= reservedBytesById.getOrDefault(id, 0L);
        reservedBytesById.remove(id);
    }

    private static boolean submitsAny(EncodedCommand command, Map<ChangeId, Long> bytesById) {
        return findSubmission(command)
                .filter(submission -> bytesById.containsKey(submission.spec().id()))
                .isPresent();
    }

    private static Optional<Submission> findSubmission(EncodedCommand command) {
        if (command.getCommand() instanceof Command.SubmitChange submit) {
            return Optional.of(submit.submission());
        }
        return command.getCommand() instanceof Command.SubmitBranch submit
                ? Optional.of(submit.branch().submission())
                : Optional.empty();
    }

    private static long sumBytes(Map<ChangeId, Long> bytesById) {
        return bytesById.values().stream().mapToLong(Long::longValue).sum();
    }
}
