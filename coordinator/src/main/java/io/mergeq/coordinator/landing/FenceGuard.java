package io.mergeq.coordinator.landing;

import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.GitIntentRemote;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.landing.RemoteIdentity;
import io.mergeq.git.landing.RemoteRefs;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Decides by the {@link FenceStatus}. A later epoch of a cluster takes the fence from an earlier one. Another cluster's fence is
 * never taken: an operator first replaces it. Only the lander's thread may claim it.
 */
public final class FenceGuard implements LandingGuard {
    private final LandingQueue queue;
    private final Mirror mirror;
    private final LandingOptions options;
    private final String lineage;
    private final Optional<StaleStateCheck> clusterCheck;
    private final ReplacementCheck replacements;
    private final AtomicReference<@Nullable String> claimRequest = new AtomicReference<>();
    private long claimedEpoch;
    private boolean isStateChecked;
    private volatile boolean hasCheckedOtherFences;

    private record QueueState(
            long epoch,
            boolean isEpochRecorded,
            long position,
            @Nullable String commit,
            boolean hasChanges,
            boolean hasLanded,
            boolean hasIntent,
            int rulesVersion) {}

    public FenceGuard(LandingQueue queue, Mirror mirror, LandingOptions options, String lineage) {
        this(queue, mirror, options, lineage, Optional.empty(), new ReplacementCheck(Runnable::run));
    }

    /** A further queue has the default queue's check as {@code clusterCheck}, because only that fence covers the controls. */
    public FenceGuard(
            LandingQueue queue,
            Mirror mirror,
            LandingOptions options,
            String lineage,
            Optional<StaleStateCheck> clusterCheck,
            ReplacementCheck replacements) {
        this.replacements = replacements;
        this.clusterCheck = clusterCheck;
        this.queue = queue;
        this.mirror = mirror;
        this.options = options;
        this.lineage = lineage;
    }

    @Override
    public boolean excludePredecessor(long epoch, InstantSource clock) throws GitException {
        try {
            // The lander has just read the state.
            clusterCheck.ifPresent(check -> check.requireCurrentState(() -> true));
        } catch (ServiceUnavailableException e) {
            throw new GitException("in the cluster's own repository, " + e.getMessage());
        }
        if (!isStateChecked) {
            FenceStatus status = classifyFence(readFence());
            // Submissions wait for a new queue's first commit, so a foreign fence stops it only after that.
            boolean hasCommit = readState().commit() != null;
            if (status.isNewerThanState() || (status == FenceStatus.FOREIGN && hasCommit)) {
                requireAllowedStatus(status);
            }
            isStateChecked = status != FenceStatus.FOREIGN;
        }
        String unprovenFence = claimRequest.get();
        if (epoch == claimedEpoch && unprovenFence == null) {
            return true;
        }
        // The state is read last, so that it has the intent of every fence up to this one.
        RemoteRefs refs = readRefsForClaim();
        QueueState state = readState();
        // A claim could hide the landing of an open intent.
        if (!state.hasIntent()) {
            if (refs.fence().equals(unprovenFence)
                    || (state.epoch() != claimedEpoch && classifyFence(refs.fence()) != FenceStatus.OWN)) {
                claimFence(state, refs, clock);
            }
            claimedEpoch = state.epoch();
            claimRequest.compareAndSet(unprovenFence, null);
        }
        return epoch == claimedEpoch;
    }

    /** Takes the fence for a restored queue. Its open intent does not matter, because a landed commit names its change. */
    public void claimBeforeStart(InstantSource clock) throws GitException {
        claimFence(readState(), readRefsForClaim(), clock);
    }

    /** The work of a deleted branch must still end. A remote without a default branch is rather an empty one behind a wrong URL. */
    private RemoteRefs readRefsForClaim() throws GitException {
        return mirror.getRefs().branch().isEmpty()
                ? RemoteRefs.readRefs(mirror, options.fenceRef())
                : RemoteRefs.readRefsWithOptionalMainline(mirror, options.fenceRef());
    }

    @Override
    public boolean isBranchDeleted() throws GitException {
        RemoteRefs refs = readRefsForClaim();
        return !refs.hasMainline() && !new GitIntentRemote(mirror, options).isTipOutdated(refs);
    }

    private void claimFence(QueueState state, RemoteRefs refs, InstantSource clock) throws GitException {
        Fence fence = checkFence(state, refs.fence());
        requireNoForeignFence(state);
        String oldCommit = state.commit();
        // A claim in another repository would make it pass for this cluster's.
        if (oldCommit != null && refs.hasMainline() && !isOwnLineage(fence)) {
            String tip = mirror.fetchMainline();
            checkMove(oldCommit, tip);
            if (state.hasChanges()) {
                RemoteIdentity.requireSameRepository(mirror, options.fenceRef(), oldCommit, tip);
            }
        }
        if (refs.hasMainline()) {
            recordRemovedLandings(fence);
        }
        new FenceOwner(lineage, state.epoch())
                .claimFence(mirror, options, refs, clock.instant().getEpochSecond());
    }

    /** Makes the lander's next step replace the fence with one of this epoch, if its value is still {@code fence}. */
    void requestClaim(String fence) {
        claimRequest.set(fence);
    }

    String getFenceRef() {
        return options.fenceRef();
    }

    /** Returns the value of the fence on the remote, or an empty string. It outlasts the queue's branch. */
    String readFence() throws GitException {
        return RemoteRefs.readRefsWithOptionalMainline(mirror, options.fenceRef())
                .fence();
    }

    /** Like {@link #readFence}, but this epoch's own fence needs no branch. The pull requests of a deleted branch must still be answered. */
    String readFenceForGate() throws GitException {
        RemoteRefs refs = RemoteRefs.readRefsWithOptionalMainline(mirror, options.fenceRef());
        if (!refs.hasMainline() && classifyFence(refs.fence()) != FenceStatus.OWN) {
            throw new GitException(RemoteRefs.describeAbsentMainline(mirror.getRefs()));
        }
        return refs.fence();
    }

    /** Compares {@code fence} with the current state. */
    FenceStatus classifyFence(String fence) throws GitException {
        return classifyFence(readState(), Fence.readFence(mirror, fence));
    }

    /** Returns whether this epoch has no predecessor, or has excluded it and has recorded its landings. */
    boolean isEpochRecorded() {
        return readState().isEpochRecorded();
    }

    @Override
    public void recordRemovedLandings() throws GitException {
        String fence = readFence();
        recordRemovedLandings(checkFence(readState(), fence));
    }

    /** The fetch follows the read of {@code fence}, so the tip lacks a commit of that fence only after a force-push. */
    private void recordRemovedLandings(Fence fence) throws GitException {
        if (isOwnLineage(fence) && fence.tip() != null && !fence.tip().equals(RemoteRefs.NO_COMMIT)) {
            new MoveRecords(mirror).recordRemovedCommits(fence.tip(), mirror.fetchMainline());
        }
    }

    @Override
    public long readFencePosition() throws GitException {
        String commit = readFence();
        Fence fence = checkFence(readState(), commit);
        return isOwnLineage(fence) ? fence.position() : 0;
    }

    @Override
    public Fence omitOtherLog(Fence fence) {
        return isOwnLineage(fence) ? fence : new Fence(fence.commit(), fence.owner(), null, 0, null);
    }

    @Override
    public void checkMove(String oldCommit, String tip) throws GitException {
        String commit = readFence();
        QueueState state = readState();
        Fence fence = checkFence(state, commit);
        if (fence.owner() != null
                && !isOwnLineage(fence)
                && state.hasChanges()
                && !RemoteIdentity.sharesHistory(mirror, oldCommit, tip)) {
            requireAllowedStatus(FenceStatus.FOREIGN);
        }
    }

    @Override
    public String createIntentId(String uniqueId, String expectedFence) throws GitException {
        QueueState state = readState();
        checkFence(state, expectedFence);
        requireNoForeignFence(state);
        requireNoRefusal(replacements.findReplacement(this, /* readsDefaultFence= */ true));
        return new FenceOwner(lineage, state.epoch())
                .createIntentId(state.rulesVersion() >= RulesVersion.V5 ? Fence.SKIP_CI_PREFIX + uniqueId : uniqueId);
    }

    /** Returns the cause and the remedy if the fence of another queue has shown that this cluster was replaced. */
    Optional<String> findReplacement() {
        return replacements.findReplacement(this, /* readsDefaultFence= */ false);
    }

    /** Describes this queue's fence for the other queues, after it has shown {@link FenceStatus#LATER_EPOCH}. */
    String describeReplacement() {
        return "in the repository of queue " + queue.readState((view, submissions) -> view.getName()) + ", "
                + FenceStatus.LATER_EPOCH.describeRefusal(options.fenceRef()).orElseThrow();
    }

    private Fence checkFence(QueueState state, String commit) throws GitException {
        Fence fence = Fence.readFence(mirror, commit);
        requireAllowedStatus(classifyFence(state, fence));
        return fence;
    }

    /** {@code state} must have been read after {@code fence}, whose position was committed before its push. */
    private FenceStatus classifyFence(QueueState state, Fence fence) {
        FenceOwner owner = fence.owner();
        String clusterLineage = QueueLineage.getClusterLineage(lineage);
        boolean isOwnCluster = owner != null && QueueLineage.isOfCluster(owner, clusterLineage);
        boolean isReplaced = owner != null && isOwnCluster && owner.epoch() > state.epoch();
        replacements.recordFence(this, isReplaced);
        if (owner == null) {
            return FenceStatus.AVAILABLE;
        } else if (!isOwnCluster) {
            return FenceStatus.FOREIGN;
        } else if (isReplaced) {
            return FenceStatus.LATER_EPOCH;
        }
        if (!isOwnLineage(fence)) {
            // Otherwise the queue was removed, or a restore has lost it.
            return queue.readState((view, submissions) ->
                                    QueueLineage.findQueue(view.getCluster(), clusterLineage, owner.lineage()))
                            .isPresent()
                    ? FenceStatus.OTHER_QUEUE
                    : FenceStatus.AVAILABLE;
        }
        if (owner.epoch() < state.epoch()) {
            return FenceStatus.AVAILABLE;
        }
        // The claim of a new epoch keeps its predecessor's position, which the log adopts when it records that claim.
        return state.isEpochRecorded() && fence.position() > state.position()
                ? FenceStatus.LATER_POSITION
                : FenceStatus.OWN;
    }

    private void requireAllowedStatus(FenceStatus status) throws GitException {
        requireNoRefusal(status.describeRefusal(options.fenceRef()));
    }

    /** Another cluster may use another ref for the same branch. Once this queue has landed there, that cluster is the one to stop. */
    private void requireNoForeignFence(QueueState state) throws GitException {
        if (!state.hasLanded() && !hasCheckedOtherFences) {
            requireNoRefusal(ForeignFences.findRefusal(mirror, QueueLineage.getClusterLineage(lineage)));
            hasCheckedOtherFences = true;
        }
    }

    private static void requireNoRefusal(Optional<String> refusal) throws GitException {
        if (refusal.isPresent()) {
            throw new GitException(refusal.get());
        }
    }

    private boolean isOwnLineage(Fence fence) {
        return fence.owner() != null && fence.owner().lineage().equals(lineage);
    }

    private QueueState readState() {
        return queue.readState((view, submissions) -> new QueueState(
                view.getCluster().getEpoch(),
                view.getControls().fenceEpoch() == view.getCluster().getEpoch(),
                view.getMainline().getPosition(),
                view.getMainline().getCommit(),
                view.getNextSequence() > 0,
                view.getFinalCount(FinalState.LANDED) > 0,
                view.getMainline().getIntent() != null,
                view.getRulesVersion()));
    }
}
