package io.mergeq.coordinator.submission;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.landing.MainlineRecorder;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.GitException;
import io.mergeq.git.submission.OtherQueues;
import io.mergeq.git.submission.SubmissionQueue;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link QueueService} to the blocking interface of branch submission. */
record ReplicatedSubmissionQueue(QueueService service, MainlineRecorder recorder) implements SubmissionQueue {
    @Override
    public @Nullable FinalChange findFinalChange(ChangeId id) {
        return service.getHistory().findChange(id);
    }

    @Override
    public boolean isOfRemovedQueue(FinalChange change) {
        return service.getHistory().findRemovedQueue(change) != null;
    }

    @Override
    public @Nullable ChangeId findAlias(ChangeId id) {
        return service.getHistory().findAlias(id);
    }

    @Override
    public List<FinalChange> listRecentFinalChanges(int limit) {
        return service.getHistory().getRecentOutcomes(limit).stream()
                .flatMap(outcome ->
                        Stream.ofNullable(findFinalChange(outcome.spec().id())))
                .toList();
    }

    @Override
    public Stream<FinalChange> streamLandedChanges() {
        return service.getHistory().streamLandedChanges();
    }

    @Override
    public Optional<LandingIntent> findIntent(String tipCommit) {
        try {
            return IntentSearch.findIntent(service.getHistory(), service.getQueueName(), tipCommit);
        } catch (CursorExpiredException e) {
            return Optional.empty();
        }
    }

    @Override
    public SubmissionLog.Read readSubmissionLog(SubmissionLog.@Nullable Entry knownEntry) {
        return service.readSubmissions(view -> view.readSubmissionLog(knownEntry))
                .join();
    }

    @Override
    public void recordMainline() throws GitException {
        recorder.recordRemoteTip();
    }

    @Override
    public OtherQueues readOtherQueues() {
        return OtherQueuesReader.readOtherQueues(service);
    }

    @Override
    public boolean hasOpenRollback() {
        return service.readState(queue -> queue.getMainline().getRollbacks().openRollback() != null)
                .join();
    }

    @Override
    public Set<ChangeId> listRewriteConflicts() {
        return recorder.listRewriteConflicts();
    }

    /** A revert becomes urgent in the entry that accepts it, so that no crash separates the two. */
    @Override
    public Optional<Rejection> executeCommand(Command command) {
        if (command instanceof Command.SubmitBranch submit && RevertService.isRevert(submit.branch())) {
            Submission revert = submit.branch().submission();
            Command urgency = new Control.SetChangeUrgent(revert.spec().id(), true, revert.submitter());
            return service.executeCommands(List.of(command, urgency)).join().get(0);
        }
        return service.executeCommand(command).join();
    }
}
