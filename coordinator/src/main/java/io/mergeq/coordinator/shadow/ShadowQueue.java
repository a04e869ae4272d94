package io.mergeq.coordinator.shadow;

import io.mergeq.coordinator.QueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.PendingChange;
import io.mergeq.git.GitException;
import io.mergeq.git.submission.MainlineMerge;
import io.mergeq.git.targets.TargetAnalyzer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The replicated queue, as {@link MergeFollower} uses it. Methods block, and throw an unchecked exception without a quorum. */
record ShadowQueue(QueueService service, TargetAnalyzer analyzer, int maxTargetCount) {
    /** @param pendingAttempts all pending and held changes, including those that are no merges */
    record State(
            @Nullable String mainlineCommit,
            @Nullable MainlineBreakage breakage,
            Map<ChangeId, Attempt> pendingAttempts) {}

    State readState() {
        return service.readQueue((queue, submissions) -> new State(
                        queue.getMainline().getCommit(),
                        queue.getMainline().getBreakage(),
                        queue.getPendingAndHeldChanges().stream()
                                .collect(Collectors.toMap(
                                        PendingChange::getId,
                                        change -> Attempt.fromPendingChange(
                                                change,
                                                Objects.requireNonNull(submissions.findSubmission(change.getId())),
                                                queue.getMainline().getBreakage() != null)))))
                .join();
    }

    /** Returns the attempts to build {@code merge}, oldest first. */
    List<Attempt> listAttempts(State state, MainlineMerge merge) {
        List<Attempt> attempts = new ArrayList<>();
        while (true) {
            ChangeId id = MainlineMerge.createId(merge.commit(), attempts.size() + 1);
            Optional<Attempt> attempt = Optional.ofNullable(
                            state.pendingAttempts().get(id))
                    .or(() -> Optional.ofNullable(service.getHistory().findChange(id))
                            .map(Attempt::fromFinalChange));
            if (attempt.isEmpty()) {
                return attempts;
            }
            attempts.add(attempt.get());
        }
    }

    /** Adds attempt {@code number} of {@code merge} to the end of the queue. Returns empty if the queue has changed meanwhile. */
    Optional<Attempt> submitAttempt(MainlineMerge merge, int number, List<Submission> earlierChanges)
            throws GitException {
        Submission submission = merge.createSubmission(
                MainlineMerge.createId(merge.commit(), number), analyzer, earlierChanges, maxTargetCount);
        BranchSubmission branch = service.readState(queue -> new BranchSubmission(
                        submission,
                        queue.getNextSequence(),
                        Objects.requireNonNull(queue.getMainline().getCommit()),
                        /* expiresAtMs= */ Long.MAX_VALUE,
                        /* supersedes= */ null,
                        /* administrator= */ true,
                        /* failure= */ null,
                        /* conflictKeys= */ List.of(),
                        /* containers= */ List.of(),
                        /* containedChanges= */ List.of(),
                        List.of()))
                .join();
        // The host has merged each change by itself, in an order that a group could not follow.
        Optional<Rejection> rejection = service.executeCommands(List.of(
                        new Command.SubmitBranch(branch),
                        new MainlineCommand.SeparateChange(submission.spec().id(), "shadow mode forms no groups")))
                .join()
                .get(0);
        if (rejection.isEmpty()) {
            return Optional.of(new Attempt(submission, branch.expectedSequence(), false, false, false, null));
        }
        if (rejection.get().reason() != Rejection.Reason.STALE_ANALYSIS) {
            throw new GitException("the queue refuses the merge " + merge.commit() + ": "
                    + rejection.get().message());
        }
        return Optional.empty();
    }

    /** Does nothing if {@code attempt} has become final. */
    void cancelAttempt(Attempt attempt, String actor) {
        service.executeCommand(new Command.CancelChange(attempt.getSpec().id(), actor, /* administrator= */ true))
                .join();
    }
}
