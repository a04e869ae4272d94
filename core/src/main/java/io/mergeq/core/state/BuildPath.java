package io.mergeq.core.state;

import static io.mergeq.core.command.Rejection.Reason.INVALID_PATH;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.Verdict;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The validated assumptions of a {@link Command.FundBuild}, in queue order.
 *
 * @param included the unresolved dependencies in the tree
 * @param omitted the other unresolved dependencies; empty for a probe
 */
@Internal
public record BuildPath(BuildKind kind, List<PendingChange> included, List<PendingChange> omitted) {
    public static final BuildPath MAINLINE_CHECK = new BuildPath(BuildKind.MAINLINE_CHECK, List.of(), List.of());

    /** Returns the path that repeats a matching failure of {@code head}. No dependency affects the failed target. */
    public static BuildPath createConfirmation(PendingChange head) {
        return new BuildPath(
                head.hasDependencies() ? BuildKind.PROBE : BuildKind.SPECULATIVE,
                head.getPendingAncestors(),
                List.of());
    }

    public static BuildPath resolveCommand(QueueState state, PendingChange head, Command.FundBuild command)
            throws CommandRejectedException {
        return command.kind() == BuildKind.PROBE
                ? resolveProbe(state, head, command)
                : resolvePath(state, head, command);
    }

    /** Returns whether {@code build}, a running build of the same head, has these assumptions. A probe matches no path. */
    public boolean matchesBuild(Build build) {
        return kind == BuildKind.PROBE
                ? build.getKind() == BuildKind.PROBE
                        && build.getIncludedDependencies().equals(included)
                : build.getKind() != BuildKind.PROBE && build.omitsExactly(omitted);
    }

    private static BuildPath resolveProbe(QueueState state, PendingChange head, Command.FundBuild command)
            throws CommandRejectedException {
        Set<PendingChange> included = new TreeSet<>(PendingChange.QUEUE_ORDER);
        included.addAll(head.getPendingAncestors());
        for (ChangeId id : command.includedDependencies()) {
            PendingChange change = state.graph.findChange(id);
            if (change == null ? !(state.findVerdict(id) instanceof Verdict.Landed) : !head.dependsOn(change)) {
                throw new CommandRejectedException(
                        INVALID_PATH, "probe of " + head + " includes " + id + ", which is no dependency");
            }
            while (change != null && head.dependsOn(change) && included.add(change)) {
                change = change.pendingParent;
            }
        }
        return new BuildPath(BuildKind.PROBE, List.copyOf(included), List.of());
    }

    private static BuildPath resolvePath(QueueState state, PendingChange head, Command.FundBuild command)
            throws CommandRejectedException {
        for (ChangeId id : command.assumesNotLanded()) {
            if (state.findVerdict(id) instanceof Verdict.Landed) {
                throw new CommandRejectedException(INVALID_PATH, "path of " + head + " omits landed change " + id);
            }
        }
        Set<ChangeId> omittedIds = new HashSet<>(command.assumesNotLanded());
        requireParentInPath(head, head, omittedIds);
        List<PendingChange> included = new ArrayList<>();
        List<PendingChange> omitted = new ArrayList<>();
        for (PendingChange dependency : head.getDependencies()) {
            if (omittedIds.contains(dependency.getId())) {
                omitted.add(dependency);
            } else {
                requireParentInPath(head, dependency, omittedIds);
                included.add(dependency);
            }
        }
        return new BuildPath(command.kind(), included, omitted);
    }

    private static void requireParentInPath(PendingChange head, PendingChange change, Set<ChangeId> omittedIds)
            throws CommandRejectedException {
        PendingChange parent = change.pendingParent;
        if (parent != null && omittedIds.contains(parent.getId())) {
            throw new CommandRejectedException(
                    INVALID_PATH, "path of " + head + " includes " + change + " without its parent " + parent);
        }
    }
}
