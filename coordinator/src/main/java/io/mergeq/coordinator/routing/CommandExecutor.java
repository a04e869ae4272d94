package io.mergeq.coordinator.routing;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Commits commands. A future completes on the event loop, with the rejection if there is one. */
public interface CommandExecutor {
    CompletableFuture<Optional<Rejection>> executeCommand(Command command);
}
