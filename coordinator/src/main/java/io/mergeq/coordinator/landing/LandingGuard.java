package io.mergeq.coordinator.landing;

import io.mergeq.git.GitException;
import io.mergeq.git.landing.Fence;
import java.time.InstantSource;

/** Keeps a lander off a remote that another cluster owns. Calls block, and throw while the lander must not continue. */
public interface LandingGuard {
    LandingGuard NONE = new LandingGuard() {};

    /** Excludes the predecessor of a recovered or restored cluster. Returns whether {@code epoch}, which is 0 without one, has done so. */
    default boolean excludePredecessor(long epoch, InstantSource clock) throws GitException {
        return false;
    }

    /** Records the commits that a force-push has removed since the latest push of the fence, which a restored queue may never have seen. */
    default void recordRemovedLandings() throws GitException {}

    /** Returns whether the queue names a branch that the remote does not have. */
    default boolean isBranchDeleted() throws GitException {
        return false;
    }

    /** Returns the position of the fence if any epoch of this cluster wrote it, and otherwise 0. */
    default long readFencePosition() throws GitException {
        return 0;
    }

    /** Returns {@code fence} without its position, tip and branch if those belong to the log of another queue. */
    default Fence omitOtherLog(Fence fence) {
        return fence;
    }

    /** Checks the remote before the queue follows its mainline from {@code oldCommit} to {@code tip}. */
    default void checkMove(String oldCommit, String tip) throws GitException {}

    /** Checks {@code expectedFence}, and returns the id of an intent that replaces it. */
    default String createIntentId(String uniqueId, String expectedFence) throws GitException {
        return uniqueId;
    }
}
