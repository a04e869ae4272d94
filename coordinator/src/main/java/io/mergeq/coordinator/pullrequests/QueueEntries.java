package io.mergeq.coordinator.pullrequests;

import com.google.common.collect.Lists;
import io.mergeq.codehost.reconciler.QueueEntry;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.tasks.Requests;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads and withdraws the changes of one queue that were made from pull requests. It needs none of that queue's services. */
public record QueueEntries(QueueService service) {
    Optional<QueueEntry> findEntry(ChangeId id) {
        return service.readSubmissions(view -> Optional.ofNullable(view.findSubmission(id)))
                .join()
                .flatMap(submission -> findFinalEntry(id).or(() -> createEntry(submission, null)));
    }

    /** Returns the entries of those of {@code ids} that are final pull requests. */
    public List<QueueEntry> findFinalEntries(List<ChangeId> ids) {
        // The local history then has every verdict that was committed before this call.
        service.readState(QueueView::getTimeMs).join();
        return ids.stream().flatMap(id -> findFinalEntry(id).stream()).toList();
    }

    public List<QueueEntry> listPendingEntries() {
        return service.readSubmissions(view -> view.readSubmissionLog(null)).join().requireSubmissions().stream()
                .flatMap(submission -> createEntry(submission, null).stream())
                .toList();
    }

    /** Cancels the pending entries so that their pull requests may enter again. A stack's child comes first, or it would fail. */
    public void withdrawEntries(String reason) {
        for (QueueEntry entry : Lists.reverse(listPendingEntries())) {
            Requests.awaitResult(service.executeCommand(new Command.CancelChange(
                    entry.id(), QueueEntry.WITHDRAWAL_ACTOR_PREFIX + reason, /* administrator= */ true)));
        }
    }

    /** Returns the entries among the {@code limit} most recently resolved changes that ended from {@code minTimeMs} on, oldest first. */
    public List<QueueEntry> listFinalEntries(int limit, long minTimeMs) {
        long firstSequence = service.readState(QueueView::getFirstSequence).join();
        return service.getHistory().getRecentOutcomes(limit).stream()
                .filter(outcome -> outcome.resolvedAtMs() >= minTimeMs && outcome.sequence() >= firstSequence)
                .flatMap(outcome -> findFinalEntry(outcome.spec().id()).stream())
                .toList();
    }

    private Optional<QueueEntry> findFinalEntry(ChangeId id) {
        return Optional.ofNullable(service.getHistory().findChange(id))
                .flatMap(change ->
                        createEntry(change.toSubmission(), change.outcome().verdict()));
    }

    static Optional<QueueEntry> createEntry(Submission submission, @Nullable Verdict verdict) {
        AcceptedBranch branch = AcceptedBranch.fromSubmission(submission);
        return Optional.ofNullable(branch.analysis().pullRequest())
                .map(origin -> new QueueEntry(
                        branch.getId(),
                        branch.change(),
                        branch.analysis().ownCommits(),
                        submission.spec().parent(),
                        origin,
                        verdict));
    }
}
