package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.BranchDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads one change from the queue or the history. An unknown id throws {@link ErrorCode#NOT_FOUND}. */
public record ChangeReader(QueueService service, boolean hasRepository) {
    public ChangeDetail readChange(ChangeId id) {
        ChangeDetail change = readChangeState(id);
        if (!hasRepository) {
            return change;
        }
        AcceptedBranch branch = AcceptedBranch.fromSubmission(
                service.readSubmissions(view -> Objects.requireNonNull(view.findSubmission(id)))
                        .join());
        return change.withBranch(new BranchDetail(
                branch.change().branch(),
                branch.change().commit(),
                branch.analysis().allTargetsReason()));
    }

    private ChangeDetail readChangeState(ChangeId id) {
        // A change moves from the queue to the history and never back, so this order of lookups cannot miss it.
        return service.readState(queue -> Optional.ofNullable(queue.findUndecidedChange(id))
                        .map(change -> ChangeMapper.toDetail(change, queue)))
                .join()
                .or(() -> Optional.ofNullable(service.getHistory().findChange(id))
                        .map(change -> ChangeMapper.toDetail(
                                change.outcome(), readChargedBuilds(change.outcome()), service.getHistory())))
                .orElseThrow(() -> new ApiException(ErrorCode.NOT_FOUND, "change " + id + " does not exist"));
    }

    private Set<BuildId> readChargedBuilds(ChangeOutcome outcome) {
        List<BuildId> unfinishedBuilds = outcome.builds().stream()
                .filter(build -> build.completion() == null)
                .map(build -> build.spec().id())
                .toList();
        if (unfinishedBuilds.isEmpty()) {
            return Set.of();
        }
        return service.readState(queue -> unfinishedBuilds.stream()
                        .filter(build -> queue.getLedger().findChargedBuild(build) != null)
                        .collect(Collectors.toSet()))
                .join();
    }
}
