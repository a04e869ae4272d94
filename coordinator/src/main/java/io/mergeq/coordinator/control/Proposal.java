package io.mergeq.coordinator.control;

import io.mergeq.core.command.Rejection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The proposer's context of one log entry: it receives the rejection, if any, of each of the entry's commands. */
public record Proposal(CompletableFuture<List<Optional<Rejection>>> results) {}
