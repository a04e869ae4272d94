package io.mergeq.core.state;

import io.mergeq.core.model.BuildId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Changes that land in one push or not at all: a change with a pass of its own, or the pending members of {@code group}. */
public record LandableUnit(
        List<PendingChange> changes, @Nullable BuildId group) {
    /**
     * Returns the units that one push can land, in an order in which they can. It adds no unit after {@code changeLimit} changes. A
     * change's own pass takes precedence, and the rest of its group then lands in the next push.
     */
    public static List<LandableUnit> findUnits(QueueView queue, int changeLimit) {
        List<LandableUnit> units = new ArrayList<>();
        Set<PendingChange> earlierChanges = new HashSet<>();
        for (PendingChange change : queue.getBuiltChanges()) {
            if (earlierChanges.size() >= changeLimit) {
                break;
            }
            LandableUnit unit = findUnit(queue, change, earlierChanges);
            if (unit != null) {
                units.add(unit);
                earlierChanges.addAll(unit.changes);
            }
        }
        return units;
    }

    /** A group is found at its last pending member, which follows all of its dependencies. */
    private static @Nullable LandableUnit findUnit(
            QueueView queue, PendingChange change, Set<PendingChange> earlierChanges) {
        if (VerdictRules.canLandAfter(change, earlierChanges)) {
            return new LandableUnit(List.of(change), null);
        }
        for (Build group : change.groups) {
            if (GroupLedger.isValidPass(group)) {
                List<PendingChange> members = GroupLedger.listPendingMembers(group);
                if (members.get(members.size() - 1) == change
                        && queue.getGroups().canLandAfter(group, earlierChanges)) {
                    return new LandableUnit(members, group.getId());
                }
            }
        }
        return null;
    }
}
