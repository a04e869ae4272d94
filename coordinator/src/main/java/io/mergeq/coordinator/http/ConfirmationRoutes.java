package io.mergeq.coordinator.http;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.api.ApiException;
import io.mergeq.api.ConfirmationRequest;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.queues.QueueServices;
import io.mergeq.coordinator.reporting.ChangeReader;
import io.mergeq.coordinator.submission.ChangeConfirmer;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitException;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.submission.MovedBranches;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Confirms the changes that a restore or a recovery has held. */
record ConfirmationRoutes(QueueAccess access, QueueDirectory queues) {
    private static final int MAX_NAMED_CHANGES = 100;

    void registerRoutes(ApiRouter router) {
        router.addPost("/v1/change-confirmations", this::confirmChanges, "queue");
    }

    static ChangeConfirmer createConfirmer(QueueAccess.Grant queue, ApiCall call) {
        return new ChangeConfirmer(queue.service(), call.getUserName(), queue.isAdministrator());
    }

    private ConfirmationRequest.Response confirmChanges(ApiCall call) {
        List<String> requestedIds = call.readBody(ConfirmationRequest.class).changes();
        List<ChangeId> confirmedIds = new ArrayList<>();
        Set<ChangeId> skippedIds = new LinkedHashSet<>();
        if (requestedIds == null) {
            for (QueueAccess.Grant queue : access.openQueues(call, Level.READ)) {
                ChangeConfirmer confirmer = createConfirmer(queue, call);
                List<Submission> changes = confirmer.listUnconfirmedChanges();
                skippedIds.addAll(findMovedBranches(queue, changes));
                confirmedIds.addAll(confirmer.confirmChanges(changes.stream()
                        .map(change -> change.spec().id())
                        .filter(id -> !skippedIds.contains(id))
                        .toList()));
            }
        } else {
            var idsByQueue = access.groupChanges(call, Lists.transform(requestedIds, ChangeId::new), (id, error) -> {
                if (!(access.findVerdictInRemovedQueue(call, id).orElse(null) instanceof Verdict.Landed)) {
                    throw error;
                }
            });
            idsByQueue.forEach((queue, ids) -> checkChanges(ids, createConfirmer(queue, call)));
            idsByQueue.forEach((queue, ids) ->
                    confirmedIds.addAll(createConfirmer(queue, call).confirmChanges(ids)));
        }
        // A client of release 0.6 would report success, because it ignores the field skipped.
        if (!skippedIds.isEmpty() && call.isFromOldClient()) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "confirmed " + confirmedIds.size() + " changes, but " + skippedIds.size()
                            + " stay held because their branches have moved,"
                            + " are deleted or cannot be read; confirm or cancel them by id: "
                            + Iterables.limit(skippedIds, MAX_NAMED_CHANGES));
        }
        return new ConfirmationRequest.Response(
                Lists.transform(confirmedIds, ChangeId::value),
                skippedIds.isEmpty()
                        ? null
                        : skippedIds.stream().map(ChangeId::value).toList());
    }

    /**
     * A lost submission of the same branch may have replaced such a change. It cannot be repeated if it has landed and the branch has moved on,
     * so nothing else cancels the change again. A repository that does not answer leaves the same doubt.
     */
    private List<ChangeId> findMovedBranches(QueueAccess.Grant queue, List<Submission> changes) {
        try {
            Optional<QueueServices> services =
                    changes.isEmpty() ? Optional.empty() : queues.findServices(queue.getName());
            return services.isEmpty()
                    ? List.of()
                    : MovedBranches.findChanges(services.get().getMirror(), AcceptedBranch.fromSubmissions(changes));
        } catch (GitException | ApiException e) {
            return Lists.transform(changes, change -> change.spec().id());
        }
    }

    /** Throws if one of {@code ids} cannot land or belongs to another user. */
    private static void checkChanges(List<ChangeId> ids, ChangeConfirmer confirmer) {
        confirmer
                .service()
                .readQueue((queue, submissions) -> {
                    for (ChangeId id : ids) {
                        Submission submission = submissions.findSubmission(id);
                        if (submission == null) {
                            throw ChangeReader.createNotFoundError(id);
                        }
                        if (!confirmer.administrator()
                                && !submission.submitter().equals(confirmer.actor())) {
                            throw new ApiException(
                                    ErrorCode.PERMISSION_DENIED,
                                    "only the submitter of change " + id + " or an administrator may confirm it");
                        }
                        Verdict verdict = queue.findVerdict(id);
                        if (verdict != null && verdict.state() != FinalState.LANDED) {
                            throw new ApiException(
                                    ErrorCode.CHANGE_FINAL,
                                    "change " + id + " has failed or was cancelled; submit it with a new id");
                        }
                    }
                    return ids;
                })
                .join();
    }
}
