package io.mergeq.coordinator.control;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.QueueCopy;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.coordinator.storage.StoreFollower;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.loop.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The copy of the queue that answers clients' reads, on its own event loop. */
record ReadReplica(EventLoop loop, QueueCopy copy, StoreFollower follower) {
    /** Creates the replica of {@code store}, which must be empty. */
    static ReadReplica create(EventLoop loop, QueueStore store) {
        QueueCopy copy = new QueueCopy(store.getHistory());
        return new ReadReplica(loop, copy, new StoreFollower(loop, store, copy, transition -> {}, () -> {}));
    }

    <T> CompletableFuture<T> readCopy(QueueName queue, BiFunction<QueueView, SubmissionView, T> reader) {
        return CompletableFuture.supplyAsync(
                () -> reader.apply(
                        QueueService.requireQueue(copy.getView().getCluster(), queue), copy.getSubmissionView(queue)),
                loop);
    }
}
