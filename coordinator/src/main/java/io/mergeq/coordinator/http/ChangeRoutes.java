package io.mergeq.coordinator.http;

import io.mergeq.api.ChangeDetail;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.reporting.ChangeMapper;
import io.mergeq.coordinator.reporting.ChangeReader;
import io.mergeq.core.command.Command;
import io.mergeq.core.queue.ChangeId;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads, explains and cancels one change. */
record ChangeRoutes(QueueService service, ReadExecutor reads, EventWatcher watcher, ChangeExplainer explainer) {
    void registerRoutes(ApiRouter router) {
        ChangeReader reader = ChangeReader.ofReadCopy(service, ChangeMapper.COMPLETE);
        var explanations = reads.batchReads("explain", explainer::explainChanges);
        router.addRead("/v1/changes/{id}", call -> readAfterWait(call, reader::readChange), "wait_ms");
        router.addRead(
                "/v1/changes/{id}/explanation",
                call -> readAfterWait(
                        call,
                        id -> explanations
                                .apply(id)
                                .thenApply(found -> found.orElseThrow(() -> ChangeReader.createNotFoundError(id)))),
                "wait_ms");
        router.addPost("/v1/changes/{id}/cancel", this::cancelChange);
    }

    private <T> Object readAfterWait(ApiCall call, Function<ChangeId, T> reader) {
        ChangeId id = call.getChangeId();
        Duration wait = call.getWait();
        return wait.isZero() ? reader.apply(id) : new LongPoll(() -> awaitVerdict(id, wait), () -> reader.apply(id));
    }

    private CompletableFuture<Void> awaitVerdict(ChangeId id, Duration timeout) {
        return service.readCopy((queue, submissions) -> queue.findUndecidedChange(id) != null)
                .thenCompose(isUndecided ->
                        isUndecided ? watcher.awaitVerdict(id, timeout) : CompletableFuture.completedFuture(null));
    }

    private ChangeDetail cancelChange(ApiCall call) {
        ChangeId id = call.getChangeId();
        call.requireNoFields();
        boolean isAuthorized = call.isAdministrator() || isPullRequestAuthor(id, call.getUserName());
        Commands.commitCommand(service, new Command.CancelChange(id, call.getUserName(), isAuthorized));
        return ChangeReader.ofStateThread(service).readChange(id);
    }

    /** The state machine knows only the submitter, who is the user that added the label. */
    private boolean isPullRequestAuthor(ChangeId id, String userName) {
        return service.readSubmissions(view -> Optional.ofNullable(view.findSubmission(id)))
                .join()
                .map(ChangeMapper::findBranch)
                .filter(branch -> userName.equals(branch.pullRequestAuthor()))
                .isPresent();
    }
}
