package io.mergeq.git.landing;

import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.util.List;
import java.util.Optional;

/**
 * Decides intents on the remote. Landing and abandonment both move the fencing ref by compare-and-swap from the
 * intent's expected value, so exactly one of them takes effect, however many leaders try and however late. A server that
 * fails can keep either ref of an atomic push without the other, so only the push's reply or the mainline shows a landing.
 */
public final class IntentPusher {
    private static final IntentOutcome LANDED = new IntentOutcome(IntentOutcome.Kind.LANDED, "");

    private static final IntentOutcome LOST = new IntentOutcome(IntentOutcome.Kind.LOST, "");
    /** A direct push can make one read outdated. A replica that lags makes all outdated. */
    private static final int MAX_READ_COUNT = 2;

    private final IntentRemote remote;

    public IntentPusher(Mirror mirror, LandingOptions options) {
        this(new GitIntentRemote(mirror, options));
    }

    public IntentPusher(IntentRemote remote) {
        this.remote = remote;
    }

    /**
     * Pushes {@code intent}, whose members are {@code changes}, and abandons it if that fails.
     *
     * @throws GitException if the outcome is still unknown; the call may be repeated
     */
    public IntentOutcome finishIntent(LandingIntent intent, List<Submission> changes) throws GitException {
        RemoteRefs refs = remote.readRefsWithOptionalMainline();
        // The push compares the tip and the fence too, but only a listing shows a switch of the default branch.
        if (!refs.fence().equals(intent.expectedFence())
                || !refs.tip().equals(intent.baseCommit())
                || (!intent.branchRef().isEmpty() && !intent.branchRef().equals(refs.branchRef()))) {
            return abandonIntent(intent, "the remote changed");
        }
        try {
            if (!remote.reproduceCommits(intent, changes)) {
                return abandonIntent(intent, "its commits could not be reproduced");
            }
        } catch (GitException | RuntimeException e) {
            // The error may lie in one member, which only a new intent can leave out.
            return abandonIntent(intent, "its commits could not be reproduced: " + e.getMessage());
        }
        Optional<IntentRemote.FailedPush> failure = remote.pushLanding(intent, refs.branchRef());
        if (failure.isEmpty()) {
            return LANDED;
        }
        RemoteRefs refsAfterPush = remote.readRefsWithOptionalMainline();
        if (!refsAfterPush.equals(refs)) {
            return abandonIntent(intent, "the remote changed");
        }
        return fenceIntent(intent, refsAfterPush, failure.get().findCause());
    }

    /** Abandons {@code intent} unless it has already landed. */
    public IntentOutcome abandonIntent(LandingIntent intent, String reason) throws GitException {
        return fenceIntent(
                intent, remote.readRefsWithOptionalMainline(), new IntentOutcome(IntentOutcome.Kind.ABANDONED, reason));
    }

    public RemoteRefs readRefs() throws GitException {
        return remote.readRefs();
    }

    private IntentOutcome fenceIntent(LandingIntent intent, RemoteRefs refs, IntentOutcome abandonment)
            throws GitException {
        boolean isAbandonedNow = refs.fence().equals(intent.expectedFence());
        if (isAbandonedNow) {
            remote.pushAbandonment(intent);
        }
        // The fence has moved, so the mainline that the remote has from now on is final for this intent.
        for (int count = 0; count < MAX_READ_COUNT; count++) {
            RemoteRefs current = count == 0 ? refs : remote.readRefsWithOptionalMainline();
            if (!current.tip().equals(intent.baseCommit()) && remote.containsCommit(current, intent.getTipCommit())) {
                return LANDED;
            }
            boolean hasFenceMoved = isAbandonedNow
                    || (!current.fence().equals(intent.expectedFence()) && !remote.isFenceOutdated(current));
            if (hasFenceMoved && !remote.isTipOutdated(current)) {
                return !isAbandonedNow && remote.isLandingFence(intent, current.fence()) ? LOST : abandonment;
            }
        }
        throw new GitException("a read of the remote returned outdated refs, so the outcome of a landing is unknown");
    }
}
