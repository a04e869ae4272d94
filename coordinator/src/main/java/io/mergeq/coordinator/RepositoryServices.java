package io.mergeq.coordinator;

import io.mergeq.coordinator.pullrequests.PullRequestService;
import io.mergeq.coordinator.submission.BranchService;
import io.mergeq.core.queue.ChangeId;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The services of a coordinator that has a repository.
 *
 * @param pullRequests empty without a code host
 * @param cancellationCheck throws while a change must not be cancelled
 */
public record RepositoryServices(
        BranchService branches, Optional<PullRequestService> pullRequests, Consumer<ChangeId> cancellationCheck) {}
