package io.mergeq.coordinator.landing;

import io.mergeq.core.RulesVersion;
import io.mergeq.core.queue.FinalState;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.RemoteIdentity;
import io.mergeq.git.landing.RemoteRefs;
import java.time.InstantSource;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides by the {@link FenceOwner}. A later epoch of a cluster takes the fence from an earlier one. Another cluster's fence is
 * taken only by a queue that has never landed a change, because that queue replaces a deleted one. Only the lander's thread may claim it.
 */
public final class FenceGuard implements LandingGuard {
    private final LandingQueue queue;
    private final Mirror mirror;
    private final LandingOptions options;
    private final String lineage;
    private long claimedEpoch;

    private record QueueState(
            long epoch,
            @Nullable String commit,
            boolean hasChanges,
            boolean hasLanded,
            boolean isUpgraded,
            boolean hasIntent) {
        /** A claim could hide the landing of an intent that has no owner, which a leader of release 0.4 may still open. */
        boolean allowsClaim() {
            return isUpgraded && !hasIntent;
        }
    }

    public FenceGuard(LandingQueue queue, Mirror mirror, LandingOptions options, String lineage) {
        this.queue = queue;
        this.mirror = mirror;
        this.options = options;
        this.lineage = lineage;
    }

    @Override
    public boolean excludePredecessor(long epoch, InstantSource clock) throws GitException {
        if (epoch == claimedEpoch) {
            return true;
        }
        QueueState state = readState();
        String oldCommit = state.commit();
        if (state.allowsClaim()) {
            RemoteRefs refs = RemoteRefs.readRefs(mirror, options.fenceRef());
            Optional<FenceOwner> owner = checkOwner(state, refs.fence());
            FenceOwner self = new FenceOwner(lineage, state.epoch());
            if (!owner.equals(Optional.of(self))) {
                // A claim in another repository would make it pass for this cluster's.
                if (oldCommit != null && !isOwnLineage(owner)) {
                    String tip = mirror.fetchMainline();
                    checkMove(oldCommit, tip);
                    if (state.hasChanges()) {
                        RemoteIdentity.requireSameRepository(mirror, options.fenceRef(), oldCommit, tip);
                    }
                }
                recordRemovedLandings(owner, refs.fence());
                self.claimFence(mirror, options, refs, clock.instant().getEpochSecond());
            }
            claimedEpoch = state.epoch();
        }
        return epoch == claimedEpoch;
    }

    @Override
    public void recordRemovedLandings() throws GitException {
        String fence = RemoteRefs.readRefs(mirror, options.fenceRef()).fence();
        recordRemovedLandings(checkOwner(readState(), fence), fence);
    }

    /** The fetch follows the read of {@code fence}, so the tip lacks a commit of that fence only after a force-push. */
    private void recordRemovedLandings(Optional<FenceOwner> owner, String fence) throws GitException {
        Optional<String> oldTip = isOwnLineage(owner) ? FenceOwner.readMainline(mirror, fence) : Optional.empty();
        if (oldTip.isPresent()) {
            new MoveRecords(mirror).recordRemovedCommits(oldTip.get(), mirror.fetchMainline());
        }
    }

    @Override
    public void checkMove(String oldCommit, String tip) throws GitException {
        QueueState state = readState();
        Optional<FenceOwner> owner = checkOwner(
                state, RemoteRefs.readRefs(mirror, options.fenceRef()).fence());
        if (owner.isPresent()
                && !isOwnLineage(owner)
                && state.hasChanges()
                && !RemoteIdentity.sharesHistory(mirror, oldCommit, tip)) {
            throw createForeignOwnerError();
        }
    }

    @Override
    public String createIntentId(String uniqueId, String expectedFence) throws GitException {
        QueueState state = readState();
        checkOwner(state, expectedFence);
        return new FenceOwner(lineage, state.epoch()).createIntentId(uniqueId, state.isUpgraded());
    }

    private Optional<FenceOwner> checkOwner(QueueState state, String fence) throws GitException {
        Optional<FenceOwner> owner = FenceOwner.readOwner(mirror, fence);
        if (isOwnLineage(owner) && owner.orElseThrow().epoch() > state.epoch()) {
            throw new GitException("this cluster has been replaced: a recovered or restored copy of it owns "
                    + options.fenceRef() + "; stop this cluster, or stop that one and push any commit to that ref");
        }
        if (owner.isPresent() && !isOwnLineage(owner) && state.hasLanded()) {
            throw createForeignOwnerError();
        }
        return owner;
    }

    private boolean isOwnLineage(Optional<FenceOwner> owner) {
        return owner.map(FenceOwner::lineage).equals(Optional.of(lineage));
    }

    private GitException createForeignOwnerError() {
        return new GitException(
                "repository.url names another repository, or another cluster lands in this one: that cluster owns "
                        + options.fenceRef()
                        + "; correct the URL, or stop that cluster and push any commit to that ref");
    }

    private QueueState readState() {
        return queue.readState((view, submissions) -> new QueueState(
                view.getControls().epoch(),
                view.getMainline().getCommit(),
                view.getNextSequence() > 0,
                view.getFinalCount(FinalState.LANDED) > 0,
                view.getRulesVersion() >= RulesVersion.V4,
                view.getMainline().getIntent() != null));
    }
}
