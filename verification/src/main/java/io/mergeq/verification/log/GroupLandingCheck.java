package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.ChangeSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The part of P2 for groups: all pending members land in one transition, and on their targets the mainline then equals the tested tree.
 * It compares trees, whereas the state machine tracks assumptions.
 */
final class GroupLandingCheck {
    private final LogState state;

    /** The members that must still land from {@link #landingBuildId} in the current transition. */
    private final Set<String> remainingMemberIds = new LinkedHashSet<>();

    private String landingBuildId = "";
    private double landingTimeS;

    GroupLandingCheck(LogState state) {
        this.state = state;
    }

    void observeEvent(LogEvent event) {
        boolean endsLanding = event instanceof LogEvent.ChangeLanded landed
                ? !landed.build().equals(landingBuildId)
                : event instanceof LogEvent.BuildFunded || event instanceof LogEvent.ChangeAccepted;
        if (endsLanding || state.nowS != landingTimeS) {
            requireCompleteLanding();
        }
    }

    /** Checks a group that is no probe. */
    void checkFunding(LoggedBuild group) {
        long previousRank = -1;
        for (LoggedChange member : group.members) {
            requireTrue(
                    member.isPending() && member.rank > previousRank,
                    "the members of build %s are not in the queue, in its order",
                    group);
            previousRank = member.rank;
        }
    }

    void checkLanding(LoggedChange change, LoggedBuild group) {
        if (remainingMemberIds.isEmpty()) {
            List<LoggedChange> members =
                    group.members.stream().filter(member -> !member.isLanded()).toList();
            members.forEach(member -> requireTrue(
                    member.passedGroups.contains(group), "build %s no longer counts for its member %s", group, member));
            requireTestedTree(group, members);
            members.forEach(member -> remainingMemberIds.add(member.id));
            landingBuildId = group.id;
            landingTimeS = state.nowS;
        }
        Set<LoggedChange> dependencies = state.findPendingDependencies(change);
        requireTrue(dependencies.isEmpty(), "change %s lands ahead of its dependencies %s", change, dependencies);
        remainingMemberIds.remove(change.id);
    }

    void requireCompleteLanding() {
        requireTrue(
                remainingMemberIds.isEmpty(),
                "only part of build %s has landed, without %s",
                landingBuildId,
                remainingMemberIds);
    }

    private void requireTestedTree(LoggedBuild group, List<LoggedChange> members) {
        List<LoggedChange> mainline =
                new ArrayList<>(state.landedChanges.subList(group.mainlineLength, state.landedChanges.size()));
        mainline.addAll(members);
        boolean affectsAllTargets =
                members.stream().anyMatch(member -> member.targets.contains(ChangeSpec.ALL_TARGETS));
        Set<String> targets = new LinkedHashSet<>();
        (affectsAllTargets ? Stream.concat(mainline.stream(), group.tree.stream()) : members.stream())
                .forEach(change -> targets.addAll(change.targets));
        Map<String, List<LoggedChange>> landedChanges = indexByTarget(mainline, targets);
        indexByTarget(group.tree, targets)
                .forEach((target, testedChanges) -> requireTrue(
                        testedChanges.equals(landedChanges.get(target)),
                        "build %s tested %s on target %s, but the mainline gains %s",
                        group,
                        testedChanges,
                        target,
                        String.valueOf(landedChanges.get(target))));
    }

    /** The key {@code *} stands for the targets that no change names. */
    private static Map<String, List<LoggedChange>> indexByTarget(List<LoggedChange> changes, Set<String> targets) {
        Map<String, List<LoggedChange>> changesByTarget = new HashMap<>();
        targets.forEach(target -> changesByTarget.put(target, new ArrayList<>()));
        for (LoggedChange change : changes) {
            for (String target : change.targets.contains(ChangeSpec.ALL_TARGETS) ? targets : change.targets) {
                List<LoggedChange> targetChanges = changesByTarget.get(target);
                if (targetChanges != null) {
                    targetChanges.add(change);
                }
            }
        }
        return changesByTarget;
    }
}
