package io.mergeq.core.ledger;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.mainline.QueueMode;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Derives the {@link BuildRequest} of a running build. */
@Internal
public final class BuildRequestFactory {
    private final QueueState state;

    public BuildRequestFactory(QueueState state) {
        this.state = state;
    }

    public BuildRequest createRequest(Build slotHolder) {
        BuildId parent = slotHolder.getSpec().parent();
        Build build = parent == null ? slotHolder : Objects.requireNonNull(state.ledger.findChargedBuild(parent));
        BuildSpec spec = build.getSpec();
        List<BuildRequest.TreeChange> changes = listTreeChanges(spec);
        Set<ChangeId> landedReferences = changes.stream()
                .flatMap(change -> change.payload().references().stream())
                .filter(id -> wasLandedAtFunding(id, spec))
                .collect(Collectors.toSet());
        return new BuildRequest(
                slotHolder.getId(),
                spec.kind(),
                spec.ordinal(),
                build.getHead().getSpec().targets(),
                changes,
                landedReferences,
                spec.mainlineCommit(),
                listLandedReferrers(changes, spec),
                spec.fundedAtMs(),
                state.ledger.getJobs().findJob(slotHolder.getSpec().job()));
    }

    /** Puts the prioritized dependencies first and the head last. The other changes are in order of sequence. */
    private List<BuildRequest.TreeChange> listTreeChanges(BuildSpec build) {
        AttributionCheck check = state.attribution.runningChecks.get(build.id());
        if (check != null && state.mainline.getMode() == QueueMode.SIMULATED) {
            return List.of(Objects.requireNonNull(state.findSubmission(check.trigger()))
                    .toTreeChange());
        }
        List<BuildRequest.TreeChange> changes = new ArrayList<>();
        Set<ChangeId> visitedIds = new HashSet<>();
        for (List<ChangeId> segment : build.assumesLanded().listIdSegments(state)) {
            changes.addAll(listWithAncestors(segment, build, visitedIds));
        }
        if (build.kind() != BuildKind.MAINLINE_CHECK) {
            changes.addAll(listWithAncestors(List.of(build.head()), build, visitedIds));
        }
        return changes;
    }

    private Collection<BuildRequest.TreeChange> listWithAncestors(
            List<ChangeId> ids, BuildSpec build, Set<ChangeId> visitedIds) {
        Map<Long, BuildRequest.TreeChange> changesBySequence = new TreeMap<>();
        for (ChangeId descendant : ids) {
            ChangeId id = descendant;
            while (id != null && visitedIds.add(id)) {
                PendingChange change = state.graph.findChange(id);
                if (change == null && wasLandedAtFunding(id, build)) {
                    break;
                }
                Submission submission = Objects.requireNonNull(state.findSubmission(id));
                changesBySequence.put(
                        change != null ? change.getSequence() : getFinalSequence(id), submission.toTreeChange());
                id = submission.spec().parent();
            }
        }
        return changesBySequence.values();
    }

    private List<BuildRequest.TreeChange> listLandedReferrers(List<BuildRequest.TreeChange> changes, BuildSpec build) {
        Set<ChangeId> referrers = new LinkedHashSet<>();
        for (BuildRequest.TreeChange treeChange : changes) {
            PendingChange change = state.findUndecidedChange(treeChange.id());
            if (change != null) {
                referrers.addAll(change.landedReferrers);
            }
        }
        return referrers.stream()
                .filter(id -> wasLandedAtFunding(id, build))
                .map(id -> Objects.requireNonNull(state.findSubmission(id)).toTreeChange())
                .toList();
    }

    private long getFinalSequence(ChangeId id) {
        return Objects.requireNonNull(state.history.findChange(id)).outcome().sequence();
    }

    private boolean wasLandedAtFunding(ChangeId id, BuildSpec build) {
        return state.findVerdict(id) instanceof Verdict.Landed landed
                && landed.mainlineIndex() < build.mainlineLength();
    }
}
