package io.mergeq.git.landing;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import java.util.List;

/**
 * The refs of the remote that a landing updates.
 *
 * @param branchRef the full name of the mainline
 * @param fence the value of the fencing ref, or empty if it does not exist
 */
public record RemoteRefs(String branchRef, String tip, String fence) {
    public static final String FENCE_REF = "refs/mergeq/fence";

    public static RemoteRefs readRefs(Mirror mirror, String fenceRef) throws GitException {
        mirror.repairIfDamaged();
        QueueRefs refs = mirror.getRefs();
        return RefListing.readListing(mirror, List.of(refs.getRemoteRef(), fenceRef))
                .findRefs(refs, fenceRef)
                .orElseThrow(() -> new GitException(describeAbsentMainline(refs)));
    }

    public static String describeAbsentMainline(QueueRefs refs) {
        return refs.branch().isEmpty()
                ? "the remote has no default branch: its HEAD names no existing branch"
                : "the remote has no branch " + refs.branch()
                        + "; push it again, also at an older commit, or cancel the queue's changes and remove the queue";
    }
}
