package io.mergeq.core.mainline;

import io.mergeq.core.queue.ChangeId;
import java.util.List;

/**
 * The decision to push changes. It is committed before the push, so that any later leader can learn its outcome.
 *
 * @param id a value that no other intent of any cluster has
 * @param baseCommit the tip that the push replaces
 * @param expectedFence the value of the remote's fencing ref that the push replaces, or empty if there is none
 * @param commitTimeS the committer time, with which the members' commits can be created again
 */
public record LandingIntent(
        String id, String baseCommit, String expectedFence, long commitTimeS, List<Member> members) {
    /** A change and its commit on the mainline. */
    public record Member(ChangeId change, String commit) {}

    public LandingIntent {
        members = List.copyOf(members);
    }

    /** Returns the tip after the push. */
    public String getTipCommit() {
        return members.get(members.size() - 1).commit();
    }

    public List<ChangeId> getChanges() {
        return members.stream().map(Member::change).toList();
    }
}
