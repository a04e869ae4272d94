package io.mergeq.git;

import io.mergeq.git.landing.PushRefusal;
import java.util.List;

/** Deletes a branch of the remote by compare-and-swap. */
public record BranchRemover(Mirror mirror) {
    /** Deletes {@code branch} if it is at {@code commit}, and returns false if it has moved or the remote declines. */
    public boolean deleteBranch(String branch, String commit) throws GitException {
        String ref = "refs/heads/" + branch;
        // The push reads no standard input, and the JVM's locale may be unable to encode the name in an argument.
        GitResult push = mirror.getRemoteGit()
                .withCommandPrefix(List.of("xargs", "-0"))
                .runUnchecked(
                        "--force-with-lease=" + ref + ":" + commit + "\0:" + ref + "\0",
                        List.of("push", "--porcelain", "--no-verify", Mirror.REMOTE));
        if (push.exitStatus() != 0 && PushRefusal.findRejection(push).isEmpty()) {
            throw push.toException();
        }
        return push.exitStatus() == 0;
    }
}
