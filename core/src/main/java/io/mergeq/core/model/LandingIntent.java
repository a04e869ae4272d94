package io.mergeq.core.model;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The decision to push changes. It is committed before the push, so that any later leader can learn its outcome.
 *
 * @param id a value that no other intent of any cluster has
 * @param baseCommit the tip that the push replaces
 * @param expectedFence the value of the remote's fencing ref that the push replaces, or empty if there is none
 * @param commitTimeS the committer time, with which the members' commits can be created again
 * @param position the {@linkplain MainlineView#getPosition position} that the new fence names, or 0 before rules version 5
 * @param branchRef the default branch that the new fence names, or empty if {@code position} is 0
 */
public record LandingIntent(
        String id,
        String baseCommit,
        String expectedFence,
        long commitTimeS,
        List<Member> members,
        long position,
        String branchRef) {
    /** A change, its commit on the mainline, and the group from which it lands unless it has a pass of its own. */
    public record Member(
            ChangeId change, String commit, @Nullable BuildId group) {
        public Member(ChangeId change, String commit) {
            this(change, commit, null);
        }
    }

    public LandingIntent {
        members = List.copyOf(members);
    }

    /** Creates an intent whose fence has no position. */
    public LandingIntent(String id, String baseCommit, String expectedFence, long commitTimeS, List<Member> members) {
        this(id, baseCommit, expectedFence, commitTimeS, members, 0, "");
    }

    /** Returns the tip after the push. */
    public String getTipCommit() {
        return members.get(members.size() - 1).commit();
    }

    /** Returns the group of each member that lands from one. */
    public Map<ChangeId, BuildId> getGroups() {
        return members.stream()
                .filter(member -> member.group() != null)
                .collect(Collectors.toMap(Member::change, Member::group));
    }

    public List<ChangeId> getChanges() {
        return members.stream().map(Member::change).toList();
    }
}
