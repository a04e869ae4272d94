package io.mergeq.coordinator;

import io.mergeq.coordinator.pullrequests.PullRequestService;
import io.mergeq.coordinator.submission.BranchService;
import java.util.Optional;

/**
 * The services of a coordinator that has a repository.
 *
 * @param pullRequests empty without a code host
 */
public record RepositoryServices(BranchService branches, Optional<PullRequestService> pullRequests) {}
