package io.mergeq.coordinator.reporting;

import io.mergeq.api.ApiException;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.RollbackState;
import io.mergeq.core.state.SubmissionView;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** Reads one change from the queue or the history. Its methods block. */
public record ChangeReader(QueueService service, QueueSource source, ChangeMapper mapper) {
    /** Runs a reader on the thread of one copy of the queue. */
    interface QueueSource {
        <T> CompletableFuture<T> readQueue(BiFunction<QueueView, SubmissionView, T> reader);
    }

    /** Returns a linearizable reader that no client's read can delay. */
    public static ChangeReader ofStateThread(QueueService service) {
        return new ChangeReader(service, service::readQueue, ChangeMapper.COMPLETE);
    }

    /** Returns a reader with the guarantees of {@link QueueService#readCopy}. */
    public static ChangeReader ofReadCopy(QueueService service, ChangeMapper mapper) {
        return new ChangeReader(service, service::readCopy, mapper);
    }

    public static ApiException createNotFoundError(ChangeId id) {
        return new ApiException(ErrorCode.NOT_FOUND, "change " + id + " does not exist");
    }

    /** Returns the change {@code id}, or throws {@link ErrorCode#NOT_FOUND}. */
    public ChangeDetail readChange(ChangeId id) {
        // A change moves from the queue to the history and never back, so this order of lookups cannot miss it.
        return source.readQueue((queue, submissions) -> Optional.ofNullable(queue.findUndecidedChange(id))
                        .map(change -> mapper.toDetail(change, queue, submissions)))
                .join()
                .or(() -> findFinalChange(id))
                .orElseThrow(() -> createNotFoundError(id));
    }

    Optional<ChangeDetail> findFinalChange(ChangeId id) {
        return Optional.ofNullable(service.getHistory().findChange(id))
                .map(change -> mapper.toDetail(
                        change, readChargedBuilds(change.outcome()), readRollbacks(change), service.getHistory()));
    }

    private RollbackState readRollbacks(FinalChange change) {
        return change.outcome().verdict() instanceof Verdict.Landed landed && landed.commit() != null
                ? source.readQueue((queue, submissions) -> queue.getCluster()
                                .getRollbacksOf(change.queue(), change.outcome().sequence()))
                        .join()
                : RollbackState.EMPTY;
    }

    private Set<BuildId> readChargedBuilds(ChangeOutcome outcome) {
        List<BuildId> unfinishedBuilds = outcome.builds().stream()
                .filter(build -> build.completion() == null)
                .map(build -> build.spec().id())
                .toList();
        if (unfinishedBuilds.isEmpty()) {
            return Set.of();
        }
        return source.readQueue((queue, submissions) -> unfinishedBuilds.stream()
                        .filter(build -> queue.getLedger().findChargedBuild(build) != null)
                        .collect(Collectors.toSet()))
                .join();
    }
}
