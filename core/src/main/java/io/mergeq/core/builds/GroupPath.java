package io.mergeq.core.builds;

import static io.mergeq.core.command.CommandRejectedException.requireCondition;
import static io.mergeq.core.command.Rejection.Reason.INVALID_PATH;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildPath;
import io.mergeq.core.state.GroupRules;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The validated members and assumptions of a {@link Command.FundGroup}.
 *
 * @param members in queue order
 */
record GroupPath(List<PendingChange> members, BuildPath path) {

    static GroupPath resolveCommand(QueueState state, Command.FundGroup command) throws CommandRejectedException {
        Set<PendingChange> members = new TreeSet<>(PendingChange.QUEUE_ORDER);
        for (ChangeId id : command.members()) {
            members.add(
                    command.kind() == BuildKind.PROBE
                            ? state.requirePendingOrHeldChange(id)
                            : state.requirePendingChange(id));
        }
        requireCondition(
                !members.isEmpty() && members.size() == command.members().size(),
                INVALID_PATH,
                () -> "members must be distinct, and not empty");
        requireCondition(
                command.kind() != BuildKind.MAINLINE_CHECK,
                INVALID_PATH,
                () -> "a check of the mainline has no members");
        requireCondition(
                !state.ledger.hasLegacyWorker(),
                INVALID_PATH,
                () -> "a worker of an earlier release is connected, and cannot build a group");
        return new GroupPath(
                List.copyOf(members),
                command.kind() == BuildKind.PROBE
                        ? resolveProbe(state, members, command)
                        : resolvePath(state, members, command));
    }

    /** Returns whether {@code group}, which is running, has these members and assumptions. A probe matches no path. */
    boolean matchesGroup(QueueState state, Build group) {
        return (path.kind() == BuildKind.PROBE) == (group.getKind() == BuildKind.PROBE)
                && listUndecidedChanges(state, group.getMembers().stream().map(PendingChange::getId))
                        .equals(members)
                && listUndecidedChanges(state, group.getSpec().assumesLanded().listIds(state).stream())
                        .equals(path.included());
    }

    private static List<PendingChange> listUndecidedChanges(QueueState state, Stream<ChangeId> ids) {
        return ids.flatMap(id -> Stream.ofNullable(state.findUndecidedChange(id)))
                .sorted(PendingChange.QUEUE_ORDER)
                .toList();
    }

    private static BuildPath resolvePath(QueueState state, Set<PendingChange> members, Command.FundGroup command)
            throws CommandRejectedException {
        int maxSize = GroupRules.getMaxGroupSize(state);
        requireCondition(
                members.size() >= 2 && members.size() <= maxSize,
                INVALID_PATH,
                () -> "a group must have between 2 and max_group_size members, which is " + maxSize + ", got "
                        + members.size());
        Set<PendingChange> included = new TreeSet<>(PendingChange.QUEUE_ORDER);
        Set<PendingChange> omitted = new TreeSet<>(PendingChange.QUEUE_ORDER);
        for (PendingChange member : members) {
            BuildManager.requirePlannedChange(member);
            requireCondition(
                    GroupRules.canLandTogether(state, member, members),
                    INVALID_PATH,
                    () -> "change " + member + " cannot land in one push with these members");
            BuildPath memberPath = BuildPath.resolveCommand(
                    state, member, new Command.FundBuild(member.getId(), command.kind(), command.assumesNotLanded()));
            included.addAll(memberPath.included());
            omitted.addAll(memberPath.omitted());
        }
        requireCondition(
                Collections.disjoint(members, omitted), INVALID_PATH, () -> "a group must not omit one of its members");
        included.removeAll(members);
        for (PendingChange dependency : included) {
            // The members could not land before it, nor it before them.
            requireCondition(
                    members.stream().noneMatch(dependency::dependsOn),
                    INVALID_PATH,
                    () -> "change " + dependency + " lies between two members");
        }
        return new BuildPath(command.kind(), List.copyOf(included), List.copyOf(omitted));
    }

    private static BuildPath resolveProbe(QueueState state, Set<PendingChange> members, Command.FundGroup command)
            throws CommandRejectedException {
        List<PendingChange> roots = new ArrayList<>(members);
        for (ChangeId id : command.includedChanges()) {
            if (!(state.findVerdict(id) instanceof Verdict.Landed)) {
                roots.add(state.requirePendingOrHeldChange(id));
            }
        }
        Set<PendingChange> tree = new TreeSet<>(PendingChange.QUEUE_ORDER);
        for (PendingChange root : roots) {
            for (PendingChange change = root;
                    change != null && tree.add(change);
                    change = state.findUndecidedParent(change)) {
                HoldReason reason = change.getHoldReason();
                ChangeId id = change.getId();
                requireCondition(
                        reason == null || reason.allowsProbes(),
                        INVALID_PATH,
                        () -> "change " + id + " is held as " + reason + ", so it must not be built");
            }
        }
        tree.removeAll(members);
        return new BuildPath(BuildKind.PROBE, List.copyOf(tree), List.of());
    }
}
