package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.RevertRequest;
import io.mergeq.codehost.reconciler.RevertPullRequests;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.pullrequests.PullRequestService;
import io.mergeq.coordinator.queues.QueueDirectory;
import io.mergeq.coordinator.queues.QueueServices;
import io.mergeq.coordinator.submission.ChangeConfirmer;
import io.mergeq.coordinator.submission.RevertService;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Verdict;
import java.util.Optional;

/** Reverts landed changes. It needs an administrator, because a revert is urgent, and its pull request is not its requester's own. */
record RevertRoutes(QueueAccess access, QueueDirectory queues, BranchRoutes branches) {
    void registerRoutes(ApiRouter router) {
        router.addPost("/v1/changes/{id}/revert", this::revertChange);
    }

    private DeferredResponse revertChange(ApiCall call) {
        RevertRequest body = call.readBody(RevertRequest.class);
        ChangeId id = call.getChangeId();
        QueueAccess.Grant queue = access.openQueueOf(call, id, Level.ADMINISTER);
        RevertService.Request request = createRequest(call, body, queue);
        QueueServices services = queues.findServices(queue.getName()).orElseThrow();
        if (services.getConfig().codeHost().filter(CodeHostConfig::isShadow).isPresent()) {
            throw createRefusal(id, "is in a queue in shadow mode, which lands nothing; revert it on the code host");
        }
        RevertService reverts = services.getBranches().getReverts();
        Optional<RevertPullRequests> pullRequests = services.getPullRequests().map(PullRequestService::getReverts);
        ChangeConfirmer confirmer = ConfirmationRoutes.createConfirmer(queue, call);
        return branches.deferResponse(() -> pullRequests.isPresent()
                ? reverts.openPullRequest(request, pullRequests.get())
                        .thenApply(url -> new RevertRequest.Response(null, url))
                : reverts.submitRevert(request)
                        .thenApply(result -> new RevertRequest.Response(
                                BranchRoutes.createResponse(result, confirmer).id(), null)));
    }

    private static RevertService.Request createRequest(ApiCall call, RevertRequest body, QueueAccess.Grant queue) {
        ChangeId id = call.getChangeId();
        FinalChange change = queue.service().getHistory().findChange(id);
        if (change == null) {
            throw createRefusal(id, "has not landed; to withdraw it, run 'mergeq cancel'");
        } else if (change.outcome().verdict() instanceof Verdict.Failed failure
                && failure.reason() == FailureReason.EMPTY_DIFF) {
            // Its edits can be on the mainline: under another id, or under this one if a restore has lost the landing.
            throw createRefusal(
                    id,
                    "has no landing of its own on record, but its edits may be on the mainline (" + failure.message()
                            + "); revert the change that has them, or run 'git revert' on its commit and submit the result");
        } else if (!(change.outcome().verdict() instanceof Verdict.Landed landing)) {
            throw createRefusal(id, "did not land, so there is nothing to revert");
        } else if (landing.commit() == null) {
            throw createRefusal(id, "is simulated, and has no commit to revert");
        } else if (queue.isRemoved()) {
            throw createRefusal(
                    id,
                    "landed in queue " + change.queue() + ", which has been removed; revert commit " + landing.commit()
                            + " with git");
        } else {
            return new RevertService.Request(
                    new ChangeId(body.id()), change, landing.commit(), call.getUserName(), body.reason());
        }
    }

    private static ApiException createRefusal(ChangeId id, String problem) {
        return new ApiException(ErrorCode.REVERT_REFUSED, "change " + id + " " + problem);
    }
}
