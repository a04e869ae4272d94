package io.mergeq.core;

import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Derives the {@link BuildRequest} of a running build. */
final class BuildRequestFactory {
    private final QueueState state;

    BuildRequestFactory(QueueState state) {
        this.state = state;
    }

    BuildRequest createRequest(Build build) {
        BuildSpec spec = build.getSpec();
        Map<Long, BuildRequest.TreeChange> changesBySequence = new TreeMap<>();
        for (ChangeId id : spec.assumesLanded().listIds(state)) {
            addWithAncestors(id, spec, changesBySequence);
        }
        if (spec.kind() != BuildKind.MAINLINE_CHECK) {
            addWithAncestors(spec.head(), spec, changesBySequence);
        }
        Set<ChangeId> landedReferences = changesBySequence.values().stream()
                .flatMap(change -> change.payload().references().stream())
                .filter(id -> wasLandedAtFunding(id, spec))
                .collect(Collectors.toSet());
        return new BuildRequest(
                spec.id(),
                spec.kind(),
                spec.ordinal(),
                build.getHead().getSpec().targets(),
                List.copyOf(changesBySequence.values()),
                landedReferences,
                spec.mainlineCommit());
    }

    private void addWithAncestors(
            ChangeId change, BuildSpec build, Map<Long, BuildRequest.TreeChange> changesBySequence) {
        ChangeId id = change;
        while (id != null && !wasLandedAtFunding(id, build)) {
            Submission submission = Objects.requireNonNull(state.findSubmission(id));
            if (changesBySequence.put(getSequence(id), submission.toTreeChange()) != null) {
                return;
            }
            id = submission.spec().parent();
        }
    }

    private long getSequence(ChangeId id) {
        PendingChange change = state.graph.findChange(id);
        return change != null
                ? change.getSequence()
                : Objects.requireNonNull(state.history.findChange(id)).outcome().sequence();
    }

    private boolean wasLandedAtFunding(ChangeId id, BuildSpec build) {
        return state.findVerdict(id) instanceof Verdict.Landed landed
                && landed.mainlineIndex() < build.mainlineLength();
    }
}
