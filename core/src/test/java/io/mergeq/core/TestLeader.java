package io.mergeq.core;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.FailureDecision;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.MatchingFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import java.util.stream.Stream;

/** Decides the deferred failures of a {@link TestQueue}. */
public interface TestLeader {
    List<Command> planRound();

    default void observeTransition(Transition transition) {}

    /**
     * Returns a leader that requires no evidence beyond what the state machine does, and holds a change for every displaced
     * predecessor on its failed target.
     */
    static TestLeader createDefault(QueueView queue) {
        return () -> queue.getPendingChanges().stream()
                .filter(PendingChange::isFailureDeferred)
                .flatMap(change -> Stream.ofNullable(findCommand(queue, change)))
                .limit(1)
                .toList();
    }

    /** Returns the default leader's command for the deferred failure of {@code change}, or null. */
    static Command findCommand(QueueView queue, PendingChange change) {
        if (queue.findLegacyFailureView() != null) {
            return queue.getRulesVersion() < RulesVersion.V3
                    ? null
                    : queue.findLegacyFailureView().getConfirmation(change).findDueCommand();
        } else if (queue.getMainline().getIntent() != null && change.isPrioritized()) {
            return null;
        }
        MatchingFailure failure = VerdictRules.findRepeatedFailure(change, TestQueue.MAX_MATCHING_FAILURES);
        if (failure == null && change.findDeferredRejection() == null) {
            return new AttributionCommand.DecideFailure(change.getId(), new FailureDecision.Resume());
        }
        List<ChangeId> missingIds = queue.listDisplacedPredecessors(change).stream()
                .filter(other -> failure == null
                        || failure.target() == null
                        || other.getSpec().affectsTarget(failure.target()))
                .map(PendingChange::getId)
                .toList();
        if (!missingIds.isEmpty()) {
            return new AttributionCommand.DecideFailure(
                    change.getId(), new FailureDecision.AwaitPrerequisites(missingIds));
        } else if (failure == null) {
            return new AttributionCommand.DecideFailure(change.getId(), new FailureDecision.ApplyRejection());
        }
        return queue.getAttribution()
                        .hasMainlineFaultOn(BuildFailure.of(failure.build()).getTargets())
                ? null
                : new AttributionCommand.DecideFailure(
                        change.getId(),
                        new FailureDecision.Confirm(failure.build().getId(), List.of(), List.of(), null));
    }
}
