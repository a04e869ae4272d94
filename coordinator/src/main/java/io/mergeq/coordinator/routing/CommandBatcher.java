package io.mergeq.coordinator.routing;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.storage.EncodedCommand;
import io.mergeq.replication.ReplicatedLog;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;

/**
 * Groups the commands of all tasks that are due into one batch, without a delay. A batch is sent without waiting for
 * earlier ones.
 */
public final class CommandBatcher implements CommandExecutor {
    private static final int MAX_BATCH_BYTES = 512 << 10;

    /** Reserves space in the entry for its envelope and the tag and length of each command. */
    private static final int MAX_REQUEST_BYTES = ReplicatedLog.MAX_ENTRY_BYTES - (64 << 10);

    private record Request(List<EncodedCommand> commands, CompletableFuture<List<Optional<Rejection>>> result) {}

    private final EventLoop loop;
    private final IntSupplier rulesVersion;
    private final Function<List<EncodedCommand>, CompletableFuture<List<Optional<Rejection>>>> batchExecutor;
    private final Batcher<Request> batcher;
    private volatile CompletableFuture<?> latestResult = CompletableFuture.allOf();

    public CommandBatcher(
            EventLoop loop,
            IntSupplier rulesVersion,
            Function<List<EncodedCommand>, CompletableFuture<List<Optional<Rejection>>>> batchExecutor) {
        this.loop = loop;
        this.rulesVersion = rulesVersion;
        this.batchExecutor = batchExecutor;
        this.batcher = new Batcher<>(loop, 0, MAX_BATCH_BYTES, this::executeBatch);
    }

    /** Returns the error of every request to a queue whose {@code rulesVersion} no leader has made writable yet. */
    public static Optional<ServiceUnavailableException> findUpgradeError(int rulesVersion) {
        return rulesVersion >= RulesVersion.MIN_WRITABLE
                ? Optional.empty()
                : Optional.of(
                        new ServiceUnavailableException(
                                ServiceUnavailableException.Reason.UNAVAILABLE,
                                "no leader has raised rules_version from " + rulesVersion + " to "
                                        + RulesVersion.MIN_WRITABLE
                                        + " yet; if a coordinator runs release 0.4 or earlier, stop it, upgrade it and start it"));
    }

    @Override
    public CompletableFuture<Optional<Rejection>> executeCommand(Command command) {
        return executeCommand(new EncodedCommand(command));
    }

    public CompletableFuture<Optional<Rejection>> executeCommand(EncodedCommand command) {
        return executeCommands(List.of(command)).thenApply(rejections -> rejections.get(0));
    }

    /** Commits {@code commands} consecutively in one batch, and returns the rejection, if any, of each. */
    public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<EncodedCommand> commands) {
        Optional<ServiceUnavailableException> upgradeError = findUpgradeError(rulesVersion.getAsInt());
        if (upgradeError.isPresent()) {
            return CompletableFuture.failedFuture(upgradeError.get());
        }
        for (EncodedCommand command : commands) {
            // An older coordinator stops at a command that it cannot decode, so such a command must not reach the log.
            Rejection unsupported = CommandVersions.findRejection(command.getCommand(), rulesVersion.getAsInt());
            if (unsupported != null) {
                return CompletableFuture.failedFuture(new ServiceUnavailableException(
                        ServiceUnavailableException.Reason.UNAVAILABLE, unsupported.message()));
            }
        }
        long byteCount =
                commands.stream().mapToLong(EncodedCommand::getByteCount).sum();
        if (byteCount > MAX_REQUEST_BYTES) {
            return CompletableFuture.failedFuture(new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the request needs " + byteCount + " bytes in the replicated log; the limit is "
                            + MAX_REQUEST_BYTES));
        }
        Request request = new Request(commands, new CompletableFuture<>());
        batcher.addItem(request, byteCount);
        latestResult = request.result();
        return request.result();
    }

    /** Returns a future that completes, in either way, with the latest request. A leader applies its batches in order. */
    public CompletableFuture<?> getLatestResult() {
        return latestResult;
    }

    private void executeBatch(List<Request> batch) {
        loop.handleCompletion(
                batchExecutor.apply(batch.stream()
                        .flatMap(request -> request.commands().stream())
                        .toList()),
                results -> {
                    int startIndex = 0;
                    for (Request request : batch) {
                        int endIndex = startIndex + request.commands().size();
                        request.result().complete(results.subList(startIndex, endIndex));
                        startIndex = endIndex;
                    }
                },
                error -> batch.forEach(request -> request.result().completeExceptionally(error)));
    }
}
