package io.mergeq.coordinator.landing;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.LandableUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a {@link LandableUnit}. The lander selects, omits, bisects and retries only whole units, because no build has tested a part
 * of one.
 */
record LandingUnit(List<Submission> changes, @Nullable BuildId group) {
    static LandingUnit of(Submission change) {
        return new LandingUnit(List.of(change), null);
    }

    static LandingUnit copyUnit(LandableUnit unit, Function<ChangeId, Submission> submissionsById) {
        return new LandingUnit(
                unit.changes().stream()
                        .map(change -> submissionsById.apply(change.getId()))
                        .toList(),
                unit.group());
    }

    static List<LandingUnit> splitIntent(LandingIntent intent, Function<ChangeId, Submission> submissionsById) {
        List<LandingUnit> units = new ArrayList<>();
        List<Submission> changes = new ArrayList<>();
        List<LandingIntent.Member> members = intent.members();
        for (int index = 0; index < members.size(); index++) {
            BuildId group = members.get(index).group();
            changes.add(submissionsById.apply(members.get(index).change()));
            if (group == null
                    || index == members.size() - 1
                    || !group.equals(members.get(index + 1).group())) {
                units.add(new LandingUnit(List.copyOf(changes), group));
                changes.clear();
            }
        }
        return units;
    }

    static List<Submission> listChanges(List<LandingUnit> units) {
        return units.stream().flatMap(unit -> unit.changes.stream()).toList();
    }

    static List<ChangeId> listIds(List<LandingUnit> units) {
        return units.stream().map(LandingUnit::getId).toList();
    }

    /** Returns the group of each change that has one. */
    static Map<ChangeId, BuildId> indexGroups(List<LandingUnit> units) {
        Map<ChangeId, BuildId> groups = new HashMap<>();
        for (LandingUnit unit : units) {
            BuildId group = unit.group;
            if (group != null) {
                unit.listChangeIds().forEach(id -> groups.put(id, group));
            }
        }
        return groups;
    }

    /** Returns the id of the first change, which stands for the unit. */
    ChangeId getId() {
        return changes.get(0).spec().id();
    }

    List<ChangeId> listChangeIds() {
        return changes.stream().map(change -> change.spec().id()).toList();
    }
}
