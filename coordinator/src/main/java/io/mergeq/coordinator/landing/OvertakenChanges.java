package io.mergeq.coordinator.landing;

import com.google.common.collect.Sets;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the changes whose targets a landing would make incomplete. A change that was accepted before a new edge of the
 * build graph normally lands before it, but a move or a hold can reverse that order.
 */
final class OvertakenChanges {
    private OvertakenChanges() {}

    /** Returns the changes whose targets or builds would be incomplete once {@code landableChanges} land ahead of them, in order. */
    static Set<ChangeId> findChanges(LandingQueue queue, List<Submission> landableChanges) {
        Set<ChangeId> landedIds = new HashSet<>();
        Set<ChangeId> overtakenIds = new LinkedHashSet<>();
        for (AcceptedBranch change : AcceptedBranch.fromSubmissions(landableChanges)) {
            landedIds.add(change.getId());
            if (change.analysis().graphEdit().addsDependency()) {
                overtakenIds.addAll(Sets.difference(
                        queue.readState((view, submissions) -> findAffectedChanges(view, change)), landedIds));
            }
        }
        return overtakenIds;
    }

    private static Set<ChangeId> findAffectedChanges(QueueView view, AcceptedBranch branch) {
        PendingChange change = view.findUndecidedChange(branch.getId());
        return view.getPendingAndHeldChanges().stream()
                .filter(other -> change != null && PendingChange.ACCEPTANCE_ORDER.compare(other, change) < 0)
                .map(PendingChange::getSpec)
                .filter(spec -> !spec.affectsAllTargets() && isAffected(spec, branch))
                .map(ChangeSpec::id)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /**
     * A change at the start of a new edge was not built with the changes at its end. It shares a target with {@code branch}. One
     * at the end lacks the edge's target.
     */
    private static boolean isAffected(ChangeSpec change, AcceptedBranch branch) {
        return !change.getSharedTargets(branch.spec()).isEmpty()
                || branch.analysis().graphEdit().newInputs().stream()
                        .flatMap(target -> target.dependencies().stream())
                        .anyMatch(change::listsTarget);
    }
}
