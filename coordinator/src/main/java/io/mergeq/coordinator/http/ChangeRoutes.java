package io.mergeq.coordinator.http;

import com.google.common.collect.Streams;
import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.CancellationRequest;
import io.mergeq.api.ChangeDetail;
import io.mergeq.codehost.reconciler.QueueEntry;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.pullrequests.PullRequestService;
import io.mergeq.coordinator.pullrequests.QueueEntries;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.queues.QueueServices;
import io.mergeq.coordinator.reporting.ChangeExplainer;
import io.mergeq.coordinator.reporting.ChangeMapper;
import io.mergeq.coordinator.reporting.ChangeReader;
import io.mergeq.coordinator.reporting.QueueReporters;
import io.mergeq.coordinator.submission.ChangeBatches;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and explains one change, and cancels changes. */
record ChangeRoutes(
        QueueAccess access,
        QueueDirectory queues,
        ReadExecutor reads,
        EventWatcher watcher,
        QueueCache<QueueReporters> reporters) {
    void registerRoutes(ApiRouter router) {
        var explanations = reads.batchGroupedReads("explain", ChangeExplainer::explainChanges);
        router.addRead(
                "/v1/changes/{id}",
                call -> readAfterWait(
                        call,
                        (queue, id) -> ChangeReader.ofReadCopy(queue.service(), ChangeMapper.COMPLETE)
                                .readChange(id)),
                "wait_ms");
        router.addRead(
                "/v1/changes/{id}/explanation",
                call -> readAfterWait(
                        call,
                        (queue, id) -> explanations
                                .apply(reporters.getValue(queue).explainer(), id)
                                .thenApply(found -> found.orElseThrow(() -> ChangeReader.createNotFoundError(id)))),
                "wait_ms");
        router.addPost("/v1/changes/{id}/cancel", this::cancelChange);
        router.addPost("/v1/change-cancellations", this::cancelChanges);
    }

    private <T> Object readAfterWait(ApiCall call, BiFunction<QueueAccess.Grant, ChangeId, T> reader) {
        ChangeId id = call.getChangeId();
        Duration wait = call.getWait();
        QueueAccess.Grant queue = access.openQueueOf(call, id, Level.READ);
        Supplier<T> read = () -> access.runInQueueOf(call, id, queue, current -> reader.apply(current, id));
        return wait.isZero() ? read.get() : new LongPoll(() -> awaitVerdict(queue.service(), id, wait), read::get);
    }

    private CompletableFuture<Void> awaitVerdict(QueueService service, ChangeId id, Duration timeout) {
        return service.readCopy((queue, submissions) -> queue.findUndecidedChange(id) != null)
                .thenCompose(isUndecided ->
                        isUndecided ? watcher.awaitVerdict(id, timeout) : CompletableFuture.completedFuture(null));
    }

    private ChangeDetail cancelChange(ApiCall call) {
        ChangeId id = call.getChangeId();
        call.requireNoFields();
        return access.runInQueueOf(call, id, access.openQueueOf(call, id, Level.READ), queue -> {
            if (!queue.isRemoved()) {
                Commands.commitCommand(
                        queue.service(),
                        createCancellations(call, queue, List.of(id)).get(0));
            } else if (!(access.findVerdictInRemovedQueue(call, id).orElseThrow() instanceof Verdict.Cancelled)) {
                throw QueueAccess.createFinalError(id);
            }
            ChangeDetail change = ChangeReader.ofStateThread(queue.service()).readChange(id);
            return change.withLabelPending(
                    !findLabelledChanges(queue, List.of(id)).isEmpty());
        });
    }

    private CancellationRequest.Response cancelChanges(ApiCall call) {
        List<ChangeId> ids = call.readBody(CancellationRequest.class).changes().stream()
                .map(ChangeId::new)
                .toList();
        Map<ChangeId, ApiError> errors = new HashMap<>();
        Map<QueueAccess.Grant, List<ChangeId>> idsByQueue =
                access.groupChanges(call, ids, (id, error) -> errors.put(id, error.getError()));
        idsByQueue.forEach((queue, queueIds) -> {
            for (List<ChangeId> batch : ChangeBatches.divideChanges(queue.service(), queueIds)) {
                Streams.forEachPair(
                        batch.stream(),
                        queue.service().executeCommands(createCancellations(call, queue, batch)).join().stream(),
                        (id, rejection) -> rejection.ifPresent(cause ->
                                errors.put(id, Commands.convertRejection(cause).getError())));
            }
        });
        for (ChangeId id : List.copyOf(errors.keySet())) {
            access.findVerdictInRemovedQueue(call, id).ifPresent(verdict -> {
                if (verdict instanceof Verdict.Cancelled) {
                    errors.remove(id);
                } else {
                    errors.put(id, QueueAccess.createFinalError(id).getError());
                }
            });
        }
        Set<ChangeId> labelledIds = new HashSet<>();
        idsByQueue.forEach((queue, queueIds) -> labelledIds.addAll(findLabelledChanges(
                queue, queueIds.stream().filter(id -> !errors.containsKey(id)).toList())));
        return new CancellationRequest.Response(ids.stream()
                .map(id -> new CancellationRequest.Result(
                        id.value(), errors.get(id), labelledIds.contains(id) ? true : null))
                .toList());
    }

    /** See {@link PullRequestService#findLabelledChanges}. The cancellations have taken effect, so no error of the services may fail the request. */
    private List<ChangeId> findLabelledChanges(QueueAccess.Grant queue, List<ChangeId> cancelledIds) {
        if (queue.isRemoved() || queues.listCodeHosts().isEmpty()) {
            return List.of();
        }
        List<QueueEntry> entries = new QueueEntries(queue.service()).findFinalEntries(cancelledIds);
        try {
            return entries.isEmpty()
                    ? List.of()
                    : queues.findServices(queue.getName())
                            .flatMap(QueueServices::getPullRequests)
                            .map(pullRequests -> pullRequests.findLabelledChanges(entries))
                            .orElse(List.of());
        } catch (ApiException | ServiceUnavailableException e) {
            return entries.stream().map(QueueEntry::id).toList();
        }
    }

    private static List<Command> createCancellations(ApiCall call, QueueAccess.Grant queue, List<ChangeId> ids) {
        Set<ChangeId> authorizedIds = queue.isAdministrator()
                ? Set.copyOf(ids)
                : selectOwnPullRequests(queue.service(), ids, call.getUserName());
        return ids.stream()
                .<Command>map(id -> new Command.CancelChange(id, call.getUserName(), authorizedIds.contains(id)))
                .toList();
    }

    /** The state machine knows only the submitter, who is the user that added the label. */
    private static Set<ChangeId> selectOwnPullRequests(QueueService service, List<ChangeId> ids, String userName) {
        return service
                .readSubmissions(view -> ids.stream()
                        .flatMap(id -> Stream.ofNullable(view.findSubmission(id)))
                        .toList())
                .join()
                .stream()
                .filter(submission -> Optional.ofNullable(ChangeMapper.findBranch(submission))
                        .filter(branch -> userName.equals(branch.pullRequestAuthor()))
                        .isPresent())
                .map(submission -> submission.spec().id())
                .collect(Collectors.toSet());
    }
}
