package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import io.mergeq.api.mapping.TransitionConverter;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import java.util.List;

/** P5: a refuted build is cancelled in the same transition. Without faults it stops, and a stopped build's slot returns. */
record RefutationInvariant(Observations observed, TransitionConverter sequenceIndex) implements Invariant {
    /** Covers an election, a worker's failover and a build's cancel delay. */
    private static final long TIMEOUT_MS = 15_000;

    RefutationInvariant(Observations observed) {
        this(observed, new TransitionConverter());
    }

    @Override
    public void checkTransition(Transition transition) {
        sequenceIndex.convertTransition(transition);
        for (BuildId id : observed.chargedBuilds) {
            verify(
                    observed.cancelTimesMs.containsKey(id) || !isRefuted(observed.getBuild(id)),
                    "P5: refuted %s is not cancelled",
                    id);
        }
    }

    @Override
    public void checkCommittedEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFinished finished) {
            Execution execution = observed.executions.get(finished.build().id());
            // The slot of a lost build may have to wait for the lease to expire.
            if (execution != null && finished.report().result() != BuildResult.LOST) {
                verify(
                        !observed.hasTimedOut(execution.endAtMs, TIMEOUT_MS),
                        "P5: the slot of %s returned late",
                        execution);
                long cancelTimeMs =
                        observed.cancelTimesMs.getOrDefault(finished.build().id(), observed.nowMs);
                verify(!observed.hasTimedOut(cancelTimeMs, TIMEOUT_MS), "P5: cancelled %s stopped late", execution);
            }
        }
    }

    private boolean isRefuted(BuildSpec build) {
        List<ChangeId> groupMembers = build.members().isEmpty() ? List.of() : build.listMemberIds();
        return groupMembers.stream().anyMatch(this::isFinalWithoutLanding)
                || (build.kind() != BuildKind.PROBE
                        && (build.assumesNotLanded().listIds(sequenceIndex).stream()
                                        .anyMatch(id -> observed.mainline.contains(id)
                                                && (groupMembers.isEmpty() || precedesMember(id, groupMembers)))
                                || build.assumesLanded().listIds(sequenceIndex).stream()
                                        .anyMatch(this::isFinalWithoutLanding)));
    }

    private boolean isFinalWithoutLanding(ChangeId id) {
        return observed.verdicts.containsKey(id) && !observed.mainline.contains(id);
    }

    /** Returns whether the landed change {@code id} conflicts with one of {@code members} that has not landed. */
    private boolean precedesMember(ChangeId id, List<ChangeId> members) {
        return members.stream()
                .anyMatch(member -> !observed.mainline.contains(member)
                        && !observed.acceptedChanges
                                .get(member)
                                .getSharedTargets(observed.acceptedChanges.get(id))
                                .isEmpty());
    }
}
