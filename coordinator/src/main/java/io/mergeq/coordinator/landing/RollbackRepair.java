package io.mergeq.coordinator.landing;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.git.GitException;
import io.mergeq.git.landing.IntentRemote;
import io.mergeq.git.landing.RemoteHistory;
import io.mergeq.git.landing.RemoteRefs;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Pushes the commits that the remote has lost, once an operator has asked for it. Every coordinator tries, because a new leader may
 * never have fetched them. The push moves the fence by compare-and-swap, so a late one has no effect.
 */
record RollbackRepair(LandingRepository repository, LandingGuard guard, Supplier<String> intentIds) {
    /** Returns whether this coordinator has pushed the recorded tip onto the fetched {@code tip}. Throws if that is refused. */
    boolean tryPushLostCommits(LandingState state, String tip, long timeS) throws GitException {
        MainlineRollback rollback = state.rollback();
        String lostCommit = state.commit();
        RemoteHistory history = repository.getHistory();
        if (rollback == null
                || lostCommit == null
                || rollback.action() != MainlineRollback.Action.PUSH
                || !rollback.remoteCommit().equals(tip)
                || !history.tryFetchCommit(lostCommit)) {
            return false;
        }
        IntentRemote remote = repository.findFencedRemote().orElseThrow();
        RemoteRefs refs = remote.readRefs();
        if (!refs.tip().equals(tip)) {
            return false;
        }
        String id = guard.createIntentId(intentIds.get(), refs.fence());
        if (!history.reachesCommit(/* tip= */ lostCommit, /* commit= */ tip)) {
            throw new GitException("the push of " + lostCommit
                    + " would not be a fast-forward, because the remote has other commits. It is now in "
                    + history.publishCommit(lostCommit) + ": merge that ref into " + refs.branchRef()
                    + " or force-push it there, and then delete it");
        }
        List<LandingIntent.Member> members = List.of(new LandingIntent.Member(ChangeId.MAINLINE, lostCommit));
        Optional<IntentRemote.FailedPush> failure = remote.pushLanding(
                new LandingIntent(id, tip, refs.fence(), timeS, members, state.position(), refs.branchRef()),
                refs.branchRef());
        // Another coordinator may have been faster, or only the reply was lost.
        if (failure.isPresent() && remote.readRefs().equals(refs)) {
            throw new GitException("the push of the lost commits failed: "
                    + failure.get().findCause().message());
        }
        return failure.isEmpty();
    }
}
