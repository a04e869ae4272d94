package io.mergeq.core.builds;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeList;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.SequenceSet;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildSubject;
import io.mergeq.core.state.GroupLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Funds and refutes groups. A group assumes that its members and its included changes land, and that no other change which conflicts
 * with a member lands before that member. A probe assumes only that the changes in its tree land.
 */
@Internal
public final class GroupManager {
    private final QueueState state;
    private final BuildManager builds;

    GroupManager(QueueState state, BuildManager builds) {
        this.state = state;
        this.builds = builds;
    }

    public void initializeMaxSize(int maxGroupSize) throws CommandRejectedException {
        CommandRejectedException.requireCondition(
                maxGroupSize >= 1,
                Rejection.Reason.INVALID_ARGUMENT,
                () -> "max_group_size must be at least 1, got " + maxGroupSize);
        if (!state.hasStoredSettings()) {
            state.setSettings(state.getSettings().withMaxGroupSize(maxGroupSize));
        }
    }

    public void fundGroup(Command.FundGroup command) throws CommandRejectedException {
        GroupPath group = GroupPath.resolveCommand(state, command);
        List<Build> samePathBuilds = group.members().get(0).groups.stream()
                .filter(other -> other.getRecord().state() == BuildState.RUNNING && group.matchesGroup(state, other))
                .toList();
        builds.fundPath(new BuildSubject.Changes(group.members()), group.path(), samePathBuilds, /* isGroup= */ true);
    }

    /** Applies the outcome of {@code change}, which has left the graph. */
    public void applyOutcome(PendingChange change, boolean landed) {
        for (Build group : state.groups.listRelatedGroups(List.of(change))) {
            boolean isMember = change.groups.contains(group);
            if (landed ? !isMember && lacksLandedChange(group, change) : isMember || includesChange(group, change)) {
                refuteGroup(group, CancelReason.REFUTED);
            } else if (isMember
                    && group.getMembers().stream()
                            .allMatch(
                                    member -> member == change || state.findUndecidedChange(member.getId()) == null)) {
                builds.requestCancel(group, CancelReason.HEAD_RESOLVED);
                state.groups.removeIfSpent(group);
            }
        }
    }

    /** A member that does not merge is separated. The merge may depend on the other members, so that is no verdict. */
    void recordResult(Build group, BuildReport report) {
        state.groups.recordResult(group);
        MergeFailure failure = report.mergeFailure();
        PendingChange change = failure == null ? null : state.findUndecidedChange(failure.change());
        if (change != null && group.isEligibleForLanding() && group.getMembers().contains(change)) {
            separateChange(change, "it did not merge in build " + group.getId());
        }
    }

    /** See {@link MainlineCommand.SeparateChange}. An open intent has passed its checks, and still lands. */
    public void separateChange(PendingChange change, String reason) {
        if (change.separationReason == null) {
            change.separationReason = reason;
            state.events.add(new MainlineEvent.ChangeSeparated(change.getId(), reason));
            change.groups.stream()
                    .filter(group -> group.getKind() != BuildKind.PROBE)
                    .toList()
                    .forEach(group -> refuteGroup(group, CancelReason.INVALIDATED));
        }
    }

    /** Discards the groups of {@code change}, whose builds no longer count, and refutes the paths that include it. */
    void invalidateGroups(PendingChange change) {
        List.copyOf(change.groups).forEach(group -> refuteGroup(group, CancelReason.INVALIDATED));
        refutePathsWith(List.of(change));
    }

    /** Discards the groups that would land more members than the queue's settings now allow. */
    public void invalidateOversizedGroups() {
        state.groups.getGroups().stream()
                .filter(group -> group.getKind() != BuildKind.PROBE
                        && GroupLedger.listPendingMembers(group).size()
                                > state.getSettings().maxGroupSize())
                .toList()
                .forEach(group -> refuteGroup(group, CancelReason.INVALIDATED));
    }

    public void invalidateAllGroups() {
        List.copyOf(state.groups.getGroups()).forEach(group -> refuteGroup(group, CancelReason.INVALIDATED));
    }

    /** Refutes the groups, except probes, whose tree has one of {@code changes}. A move may have reversed one of their edges. */
    public void refutePathsWith(List<PendingChange> changes) {
        List<Build> groups = state.groups.listRelatedGroups(changes);
        if (groups.isEmpty()) {
            return;
        }
        Set<PendingChange> changeSet = new HashSet<>(changes);
        SequenceSet sequences = PendingChange.collectSequences(changes);
        for (Build group : groups) {
            if (group.getKind() != BuildKind.PROBE
                    && !group.getRecord().isContradicted()
                    && (group.includesAnyDependency(sequences)
                            || group.getMembers().stream().anyMatch(changeSet::contains))) {
                refuteGroup(group, CancelReason.REFUTED);
            }
        }
    }

    /** Returns the oldest group whose members can land now, or null. */
    public @Nullable Build findLandableGroup() {
        for (Build group : state.groups.getPassedGroups()) {
            if (state.groups.canLandAfter(group, Set.of())
                    && GroupLedger.listPendingMembers(group).stream().noneMatch(state::isLandingPausedFor)) {
                return group;
            }
        }
        return null;
    }

    /** A second call has no effect, because which refuted groups {@link GroupLedger#listRelatedGroups} returns differs between replicas. */
    private void refuteGroup(Build group, CancelReason reason) {
        if (group.getRecord().isContradicted()) {
            return;
        }
        group.recordContradiction(group.getTargets());
        builds.requestCancel(group, reason);
        state.groups.removeIfSpent(group);
    }

    /** A probe lists ids, because a release gives a held change another sequence. */
    private static boolean includesChange(Build group, PendingChange change) {
        return group.getSpec().assumesLanded() instanceof ChangeList.Ids list
                ? list.ids().contains(change.getId())
                : group.includesDependency(change);
    }

    /** Returns whether the landing of {@code change}, which is no member, makes the mainline differ from the tree of {@code group}. */
    private static boolean lacksLandedChange(Build group, PendingChange change) {
        if (group.getKind() == BuildKind.PROBE || includesChange(group, change)) {
            return false;
        }
        for (String target : change.getSpec().targets()) {
            if (group.affectsTarget(target)
                    && group.getMembers().stream()
                            .anyMatch(member ->
                                    !member.resolved && member.getSpec().affectsTarget(target))) {
                return true;
            }
        }
        return false;
    }
}
