package io.mergeq.coordinator.control;

import io.mergeq.core.Command;
import io.mergeq.core.Rejection;
import io.mergeq.protocol.loop.EventLoop;
import io.mergeq.protocol.storage.CommandCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Groups the commands of all tasks that are due into one batch, without a delay. A batch is sent without waiting for
 * earlier ones.
 */
final class CommandBatcher implements CommandExecutor {
    private static final int MAX_BATCH_BYTES = 512 << 10;

    private record Request(Command command, CompletableFuture<Optional<Rejection>> result) {}

    private final EventLoop loop;
    private final Function<List<Command>, CompletableFuture<List<Optional<Rejection>>>> batchExecutor;
    private final Batcher<Request> batcher;

    CommandBatcher(
            EventLoop loop, Function<List<Command>, CompletableFuture<List<Optional<Rejection>>>> batchExecutor) {
        this.loop = loop;
        this.batchExecutor = batchExecutor;
        this.batcher = new Batcher<>(loop, 0, MAX_BATCH_BYTES, this::executeBatch);
    }

    @Override
    public CompletableFuture<Optional<Rejection>> executeCommand(Command command) {
        Request request = new Request(command, new CompletableFuture<>());
        batcher.addItem(request, CommandCodec.encodeCommand(command).getSerializedSize());
        return request.result();
    }

    private void executeBatch(List<Request> batch) {
        loop.handleCompletion(
                batchExecutor.apply(batch.stream().map(Request::command).toList()),
                results -> {
                    for (int index = 0; index < batch.size(); index++) {
                        batch.get(index).result().complete(results.get(index));
                    }
                },
                error -> batch.forEach(request -> request.result().completeExceptionally(error)));
    }
}
