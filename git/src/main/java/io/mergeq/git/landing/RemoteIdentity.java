package io.mergeq.git.landing;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.util.List;

/** Tells a repository that moved or was rewritten from another repository, without comparing URLs. */
public final class RemoteIdentity {
    private RemoteIdentity() {}

    /** Throws unless {@code tip} shares history with {@code recordedCommit} in the mirror, or the remote has the fence. */
    public static void requireSameRepository(Mirror mirror, String fenceRef, String recordedCommit, String tip)
            throws GitException {
        if (!sharesHistory(mirror, recordedCommit, tip)
                && RemoteRefs.readRefs(mirror, fenceRef).fence().isEmpty()) {
            throw new GitException(
                    "repository.url names another repository: it shares no history with the recorded mainline "
                            + recordedCommit + " and has no " + fenceRef
                            + "; correct the URL, or push any commit to that ref if the history was replaced on purpose");
        }
    }

    /** Returns whether the history of {@code tip}, which the mirror has, contains {@code commit}. It fetches nothing. */
    public static boolean reachesCommit(Mirror mirror, String tip, String commit) throws GitException {
        return tip.equals(commit) || (mirror.containsCommits(List.of(commit)) && mirror.isAncestor(commit, tip));
    }

    public static boolean sharesHistory(Mirror mirror, String recordedCommit, String tip) throws GitException {
        return mirror.containsCommits(List.of(recordedCommit))
                && mirror.getGit()
                                .runUnchecked("", List.of("merge-base", recordedCommit, tip))
                                .exitStatus()
                        == 0;
    }
}
