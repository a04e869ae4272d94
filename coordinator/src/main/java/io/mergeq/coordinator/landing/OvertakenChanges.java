package io.mergeq.coordinator.landing;

import com.google.common.collect.Sets;
import io.mergeq.core.QueueView;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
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

    /** Returns the changes that would affect further targets once {@code landableChanges} land ahead of them, in order. */
    static Set<ChangeId> findChanges(LandingQueue queue, List<Submission> landableChanges) {
        Set<ChangeId> landedIds = new HashSet<>();
        Set<ChangeId> overtakenIds = new LinkedHashSet<>();
        for (AcceptedBranch change : AcceptedBranch.fromSubmissions(landableChanges)) {
            landedIds.add(change.getId());
            if (!change.analysis().graphEdit().newInputs().isEmpty()) {
                overtakenIds.addAll(Sets.difference(
                        queue.readState((view, submissions) -> findAffectedChanges(view, change)), landedIds));
            }
        }
        return overtakenIds;
    }

    private static Set<ChangeId> findAffectedChanges(QueueView view, AcceptedBranch branch) {
        PendingChange change = view.findUndecidedChange(branch.getId());
        return view.getPendingAndHeldChanges().stream()
                .filter(other -> change != null && other.getAcceptedAtMs() <= change.getAcceptedAtMs())
                .map(PendingChange::getSpec)
                .filter(spec -> branch.analysis().graphEdit().newInputs().stream()
                        .anyMatch(target -> !spec.affectsAllTargets()
                                && !spec.listsTarget(target.name())
                                && target.dependencies().stream().anyMatch(spec::listsTarget)))
                .map(ChangeSpec::id)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
