package io.mergeq.core.state;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.Internal;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The builds of one queue that {@link Command.FundGroup} has funded, while they are unfinished or can still land. They are in no list of
 * {@link PendingChange#getBuilds}, so no rule about the failure of a change can read them. Only the state machine mutates it.
 */
public final class GroupLedger {
    private final Map<BuildId, Build> groups = new TreeMap<>(Comparator.comparingLong(BuildId::value));
    private final Set<Build> passedGroups = new TreeSet<>(Build.FUNDING_ORDER);
    private final GroupIndex index = new GroupIndex();

    /** Returns the groups in funding order. */
    public Collection<Build> getGroups() {
        return Collections.unmodifiableCollection(groups.values());
    }

    /** Returns those of {@link #getGroups} that have passed. */
    public Collection<Build> getPassedGroups() {
        return Collections.unmodifiableCollection(passedGroups);
    }

    /** Returns, in funding order, at least the groups that have one of {@code changes} in their tree, or assume that it does not land. */
    @Internal
    public List<Build> listRelatedGroups(List<PendingChange> changes) {
        if (groups.isEmpty()) {
            return List.of();
        }
        Set<Build> related = new HashSet<>();
        changes.forEach(change -> related.addAll(change.groups));
        index.collectGroups(changes, related);
        return related.stream().sorted(Build.FUNDING_ORDER).toList();
    }

    public @Nullable Build findGroup(BuildId id) {
        return groups.get(id);
    }

    /** Returns the members of {@code group} that are in the graph, in the order in which they land. */
    public static List<PendingChange> listPendingMembers(Build group) {
        return group.getMembers().stream().filter(member -> !member.resolved).toList();
    }

    /**
     * Returns whether all pending members of {@code group} can land from it, in one push that first lands {@code earlierChanges}. It
     * does not consider a pause.
     */
    public boolean canLandAfter(Build group, Set<PendingChange> earlierChanges) {
        // Most passed groups wait for a dependency of their first member.
        if (!isValidPass(group)
                || (earlierChanges.isEmpty() && group.getMembers().get(0).hasDependencies())) {
            return false;
        }
        List<PendingChange> members = listPendingMembers(group);
        Set<PendingChange> precedingMembers = new HashSet<>();
        for (PendingChange member : members) {
            if (earlierChanges.contains(member)
                    || !member.allDependenciesMatch(other -> precedingMembers.contains(other)
                            || (earlierChanges.contains(other) && group.includesDependency(other)))
                    || member.isAwaitingCheck()
                    || member.findDeferredRejection() != null
                    || Containers.isNestedWithAny(member, earlierChanges)
                    || Containers.isNestedWithAny(member, precedingMembers)
                    || (member.getRequiredPassCount() > 1 && countEqualPasses(group) < member.getRequiredPassCount())) {
                return false;
            }
            precedingMembers.add(member);
        }
        return !members.isEmpty();
    }

    @Internal
    public void addGroup(Build group) {
        groups.put(group.getId(), group);
        index.addGroup(group);
        group.getMembers().forEach(member -> member.groups.add(group));
        if (isValidPass(group)) {
            passedGroups.add(group);
        }
    }

    /** Must follow the completion of {@code group}. */
    @Internal
    public void recordResult(Build group) {
        if (isValidPass(group) && groups.containsKey(group.getId())) {
            passedGroups.add(group);
        }
        removeIfSpent(group);
    }

    /** Removes {@code group} if it has finished and cannot land. */
    @Internal
    public void removeIfSpent(Build group) {
        if (group.getRecord().state() == BuildState.FINISHED
                && (!isValidPass(group) || listPendingMembers(group).isEmpty())) {
            groups.remove(group.getId());
            passedGroups.remove(group);
            index.removeGroup(group);
            group.getMembers().forEach(member -> member.groups.remove(group));
        }
    }

    private long countEqualPasses(Build group) {
        List<PendingChange> members = listPendingMembers(group);
        return members.get(0).groups.stream()
                .filter(other -> isValidPass(other)
                        && listPendingMembers(other).equals(members)
                        && members.stream()
                                .allMatch(member -> member.allDependenciesMatch(dependency ->
                                        members.contains(dependency) || other.includesDependency(dependency))))
                .count();
    }

    static boolean isValidPass(Build group) {
        return group.getRecord().result() == BuildResult.PASSED && group.isEligibleForLanding();
    }
}
