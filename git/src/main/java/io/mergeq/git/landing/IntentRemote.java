package io.mergeq.git.landing;

import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitException;
import java.util.List;
import java.util.Optional;

/** The operations on the remote from which {@link IntentPusher} decides an intent. A push that fails may still take effect. */
public interface IntentRemote {
    /** A push that was not confirmed. */
    interface FailedPush {
        /** Finds the cause, assuming that the remote has not changed. This may push. */
        IntentOutcome findCause() throws GitException;
    }

    /** Throws if the mainline does not exist. */
    RemoteRefs readRefs() throws GitException;

    /** Like {@link #readRefs}, but the tip of an absent mainline is {@link RemoteRefs#NO_COMMIT}. */
    RemoteRefs readRefsWithOptionalMainline() throws GitException;

    /** Returns whether the mainline in {@code refs} contains {@code commit}. It may fetch. */
    boolean containsCommit(RemoteRefs refs, String commit) throws GitException;

    /** Reads the value {@code commit} of the fence, which may be empty. */
    Fence readFence(String commit) throws GitException;

    /** Returns whether a push finds another fence than that of {@code refs}, which a replica that lags may have sent. It updates no ref, and throws if that push fails. */
    boolean isFenceOutdated(RemoteRefs refs) throws GitException;

    /** Like {@link #isFenceOutdated}, for the mainline. */
    boolean isTipOutdated(RemoteRefs refs) throws GitException;

    /** Creates the commits of {@code intent} if they are missing, and returns whether they exist. */
    boolean reproduceCommits(LandingIntent intent, List<Submission> changes) throws GitException;

    /** Moves {@code branchRef} and the fence together, if both have the values that {@code intent} expects. */
    Optional<FailedPush> pushLanding(LandingIntent intent, String branchRef) throws GitException;

    /** Moves only the fence, if it has the value that {@code intent} expects. Throws unless the push is confirmed. */
    void pushAbandonment(LandingIntent intent) throws GitException;

    /** Returns whether {@code fence} is the value that the landing of {@code intent} writes. */
    boolean isLandingFence(LandingIntent intent, String fence) throws GitException;
}
