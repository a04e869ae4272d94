package io.mergeq.coordinator.control;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import io.mergeq.coordinator.PendingLimits;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.HeapSizes;
import io.mergeq.core.state.QueueView;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.storage.EncodedCommand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Enforces the {@link PendingLimits} in one term. Every submission passes through the leader, which also counts those that are
 * not applied yet. The new changes of one call for one queue are admitted or refused together, so a refused request has no effect.
 * The limit on the count applies to each queue, and all queues share the bytes.
 *
 * <p>A command in flight may be a verdict that makes room, so a refusal is final only once the earlier commands are applied.
 */
final class SubmissionAdmission {
    private static final long BUILD_SCAN_INTERVAL_MS = 5_000;

    /** One of several queues may use this share of the bytes that the others leave, so it never leaves them none. */
    private static final double MAX_BYTE_SHARE = 0.75;

    /** Bounds how often a submission waits for others that keep taking the room which it needs. */
    private static final int MAX_RETRY_COUNT = 8;

    private record Reservation(QueueName queue, long byteCount) {}

    private final EventLoop loop;
    private final QueueStore store;
    private final PendingLimits limits;
    private final Supplier<CompletableFuture<?>> latestProposal;
    private final Map<ChangeId, Reservation> reservationsById = new HashMap<>();

    /** The reserved ids that have not been looked up in the history. */
    private final Set<ChangeId> uncheckedIds = new HashSet<>();

    private final Multiset<QueueName> reservedCounts = HashMultiset.create();
    private final Map<QueueName, Long> reservedBytesByQueue = new HashMap<>();
    private final Map<QueueName, Long> buildBytesByQueue = new HashMap<>();
    private long nextBuildScanMs = Long.MIN_VALUE;

    /** @param latestProposal returns the result of the leader's latest command, from any source */
    SubmissionAdmission(
            EventLoop loop, QueueStore store, PendingLimits limits, Supplier<CompletableFuture<?>> latestProposal) {
        this.latestProposal = latestProposal;
        this.loop = loop;
        this.store = store;
        this.limits = limits;
    }

    /** Passes {@code batch} to {@code executor}, without the new changes of each queue that they would take past a limit. */
    CompletableFuture<List<Optional<Rejection>>> executeCommands(
            List<EncodedCommand> batch,
            Function<List<EncodedCommand>, CompletableFuture<List<Optional<Rejection>>>> executor) {
        return executeCommands(batch, executor, 0);
    }

    private CompletableFuture<List<Optional<Rejection>>> executeCommands(
            List<EncodedCommand> batch,
            Function<List<EncodedCommand>, CompletableFuture<List<Optional<Rejection>>>> executor,
            int retryCount) {
        List<ChangeId> reservedIds = new ArrayList<>();
        Table<QueueName, ChangeId, Rejection> refusals = HashBasedTable.create();
        Multimaps.index(batch, command -> command.getCommand().getAddressedQueue())
                .asMap()
                .forEach((name, commands) -> {
                    // The state machine rejects the commands of an unknown queue.
                    QueueView queue = getCluster().findQueue(name);
                    if (queue != null) {
                        Map<ChangeId, Long> bytesById = estimateAbsentChanges(queue, commands);
                        reserveChanges(queue, bytesById)
                                .ifPresentOrElse(
                                        refusal -> bytesById.keySet().forEach(id -> refusals.put(name, id, refusal)),
                                        () -> reservedIds.addAll(bytesById.keySet()));
                    }
                });
        CompletableFuture<List<Optional<Rejection>>> results =
                refusals.isEmpty() ? executor.apply(batch) : executeAdmitted(batch, refusals, executor, retryCount);
        if (!reservedIds.isEmpty()) {
            Runnable releaser = () -> reservedIds.forEach(this::releaseReservation);
            loop.handleCompletion(results, unused -> releaser.run(), error -> releaser.run());
        }
        return results;
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.ChangeAccepted accepted) {
            releaseReservation(accepted.spec().id());
        }
    }

    private CompletableFuture<List<Optional<Rejection>>> executeAdmitted(
            List<EncodedCommand> batch,
            Table<QueueName, ChangeId, Rejection> refusals,
            Function<List<EncodedCommand>, CompletableFuture<List<Optional<Rejection>>>> executor,
            int retryCount) {
        Function<EncodedCommand, Optional<Rejection>> refusalFinder = command -> findSubmission(command)
                .map(submission -> refusals.get(
                        command.getCommand().getAddressedQueue(),
                        submission.spec().id()));
        Predicate<EncodedCommand> isRefused =
                command -> refusalFinder.apply(command).isPresent();
        List<EncodedCommand> admitted =
                batch.stream().filter(isRefused.negate()).toList();
        List<EncodedCommand> refused = batch.stream().filter(isRefused).toList();
        CompletableFuture<List<Optional<Rejection>>> admittedResults =
                admitted.isEmpty() ? CompletableFuture.completedFuture(List.of()) : executor.apply(admitted);
        CompletableFuture<?> proposal = latestProposal.get();
        // Without reservations, the applied state alone is full, at an instant of this request.
        boolean retries = !proposal.isDone()
                && retryCount < MAX_RETRY_COUNT
                && (retryCount == 0 || refusals.rowKeySet().stream().anyMatch(reservedCounts::contains));
        CompletableFuture<List<Optional<Rejection>>> refusedResults = retries
                ? proposal.handle((result, error) -> refused)
                        .thenComposeAsync(commands -> executeCommands(commands, executor, retryCount + 1), loop)
                : CompletableFuture.completedFuture(
                        refused.stream().map(refusalFinder).toList());
        return admittedResults.thenCombine(refusedResults, (first, second) -> {
            Iterator<Optional<Rejection>> firstResults = first.iterator();
            Iterator<Optional<Rejection>> secondResults = second.iterator();
            return batch.stream()
                    .map(command -> isRefused.test(command) ? secondResults.next() : firstResults.next())
                    .toList();
        });
    }

    /** Reserves {@code bytesById} or returns the refusal. It may remove the changes that are final. */
    private Optional<Rejection> reserveChanges(QueueView queue, Map<ChangeId, Long> bytesById) {
        Optional<Rejection> refusal = findRefusal(queue, bytesById);
        if (refusal.isPresent()) {
            // Reading the history is slow, so only a full queue looks for repetitions of final changes.
            bytesById.keySet().removeIf(this::isFinal);
            uncheckedIds.stream().filter(this::isFinal).toList().forEach(this::releaseReservation);
            uncheckedIds.clear();
            refusal = findRefusal(queue, bytesById);
        }
        if (refusal.isEmpty()) {
            bytesById.forEach((id, byteCount) -> {
                reservationsById.put(id, new Reservation(queue.getName(), byteCount));
                uncheckedIds.add(id);
                reservedCounts.add(queue.getName());
                reservedBytesByQueue.merge(queue.getName(), byteCount, Long::sum);
            });
        }
        return refusal;
    }

    /** An empty queue admits any size while bytes are free, so that no request within the other limits is refused forever. */
    private Optional<Rejection> findRefusal(QueueView queue, Map<ChangeId, Long> bytesById) {
        if (bytesById.isEmpty()) {
            return Optional.empty();
        }
        long count = (long) queue.countPendingAndHeldChanges() + reservedCounts.count(queue.getName());
        if (count + bytesById.size() > limits.maxCount()) {
            return Optional.of(new Rejection(Rejection.Reason.QUEUE_FULL, limits.describeCountLimit()));
        }
        scanBuilds();
        Collection<QueueView> queues = getCluster().getQueues();
        long ownBytes = estimateUsedBytes(queue);
        long freeBytes = limits.maxBytes()
                - (queues.stream().mapToLong(this::estimateUsedBytes).sum() - ownBytes);
        PendingLimits share = new PendingLimits(
                limits.maxCount(), queues.size() == 1 ? freeBytes : (long) (MAX_BYTE_SHARE * Math.max(0, freeBytes)));
        long addedBytes = bytesById.values().stream().mapToLong(Long::longValue).sum();
        if (count > 0 ? ownBytes + addedBytes > share.maxBytes() : freeBytes <= 0) {
            return Optional.of(new Rejection(Rejection.Reason.QUEUE_FULL, share.describeByteLimit()));
        }
        return Optional.empty();
    }

    private void scanBuilds() {
        if (loop.getNowMs() >= nextBuildScanMs) {
            nextBuildScanMs = loop.getNowMs() + BUILD_SCAN_INTERVAL_MS;
            buildBytesByQueue.clear();
            getCluster()
                    .getQueues()
                    .forEach(queue -> buildBytesByQueue.put(
                            queue.getName(),
                            queue.getPendingAndHeldChanges().stream()
                                    .mapToLong(HeapSizes::estimateBuildBytes)
                                    .sum()));
        }
    }

    private long estimateUsedBytes(QueueView queue) {
        return queue.estimatePendingBytes()
                + buildBytesByQueue.getOrDefault(queue.getName(), 0L)
                + reservedBytesByQueue.getOrDefault(queue.getName(), 0L);
    }

    /** Returns the sizes of the submitted changes that are neither pending nor reserved. */
    private Map<ChangeId, Long> estimateAbsentChanges(QueueView queue, Collection<EncodedCommand> commands) {
        Map<ChangeId, Long> bytesById = new HashMap<>();
        Set<String> targets = new HashSet<>();
        for (EncodedCommand command : commands) {
            findSubmission(command).ifPresent(submission -> {
                ChangeId id = submission.spec().id();
                if (queue.findUndecidedChange(id) == null && !reservationsById.containsKey(id)) {
                    int previousCount = targets.size();
                    targets.addAll(submission.spec().targets());
                    long indexBytes = (long) HeapSizes.INDEXED_TARGET_BYTES * (targets.size() - previousCount);
                    bytesById.putIfAbsent(id, HeapSizes.estimateBytes(submission) + indexBytes);
                }
            });
        }
        return bytesById;
    }

    private boolean isFinal(ChangeId id) {
        return store.getHistory().findChange(id) != null;
    }

    private void releaseReservation(ChangeId id) {
        uncheckedIds.remove(id);
        Reservation reservation = reservationsById.remove(id);
        if (reservation != null) {
            reservedCounts.remove(reservation.queue());
            reservedBytesByQueue.merge(reservation.queue(), -reservation.byteCount(), Long::sum);
        }
    }

    private ClusterView getCluster() {
        return store.getView().getCluster();
    }

    private static Optional<Submission> findSubmission(EncodedCommand encoded) {
        Command command = Command.InQueue.removeAddress(encoded.getCommand());
        if (command instanceof Command.SubmitChange submit) {
            return Optional.of(submit.submission());
        }
        return command instanceof Command.SubmitBranch submit
                ? Optional.of(submit.branch().submission())
                : Optional.empty();
    }
}
