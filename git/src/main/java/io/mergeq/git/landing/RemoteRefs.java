package io.mergeq.git.landing;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import java.util.List;
import java.util.Objects;

/**
 * The refs of the remote that a landing updates.
 *
 * @param branchRef the full name of the mainline
 * @param fence the value of the fencing ref, or empty if it does not exist
 */
public record RemoteRefs(String branchRef, String tip, String fence) {
    public static final String FENCE_REF = "refs/mergeq/fence";

    /** The {@code tip} of a mainline that does not exist. */
    public static final String NO_COMMIT = "0".repeat(40);

    /** Throws if the mainline does not exist, or is a symbolic ref. */
    public static RemoteRefs readRefs(Mirror mirror, String fenceRef) throws GitException {
        RefListing listing = readListing(mirror, fenceRef);
        QueueRefs refs = mirror.getRefs();
        return listing.findRefs(refs, fenceRef)
                .orElseThrow(() -> new GitException(listing.findSymbolicTarget(refs.branch())
                        .map(target -> "the remote's branch " + refs.branch() + " is a symbolic ref to " + target
                                + "; cancel the queue's changes and remove the queue, and use a queue of " + target)
                        .orElse(describeAbsentMainline(refs))));
    }

    /** For the callers that only end work, or only need the fence. {@code branchRef} is empty if HEAD names no existing branch. */
    public static RemoteRefs readRefsWithOptionalMainline(Mirror mirror, String fenceRef) throws GitException {
        RefListing listing = readListing(mirror, fenceRef);
        QueueRefs refs = mirror.getRefs();
        return new RemoteRefs(
                refs.branch().isEmpty() ? Objects.toString(listing.defaultBranchRef(), "") : refs.getRemoteRef(),
                listing.commitsByRef().getOrDefault(refs.getRemoteRef(), NO_COMMIT),
                listing.commitsByRef().getOrDefault(fenceRef, ""));
    }

    public boolean hasMainline() {
        return !tip.equals(NO_COMMIT);
    }

    private static RefListing readListing(Mirror mirror, String fenceRef) throws GitException {
        mirror.repairIfDamaged();
        return RefListing.readListing(mirror, List.of(mirror.getRefs().getRemoteRef(), fenceRef));
    }

    public static String describeAbsentMainline(QueueRefs refs) {
        return refs.branch().isEmpty()
                ? "the remote has no default branch: its HEAD names no existing branch"
                : "the remote has no branch " + refs.branch()
                        + "; push it again, also at an older commit, or cancel the queue's changes and remove the queue";
    }
}
