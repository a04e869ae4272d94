package io.mergeq.coordinator.landing;

import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.LandingRange;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitException;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.IntentRemote;
import io.mergeq.git.landing.RemoteHistory;
import io.mergeq.git.landing.RemoteRefs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells three causes of an unexpected tip apart. After a push, the fence keeps its position. After a rollback, it has an earlier one. After
 * a read from a replica that lags, the server that takes pushes has other refs. See journal/remote-rollback.md.
 */
record RollbackDetector(LandingQueue queue, LandingRepository repository, LandingGuard guard) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);
    private static final int MAX_NAMED_CHANGES = 100;

    /** What a fetched tip means for the queue. */
    enum Result {
        /** The queue may follow it. */
        CURRENT,
        OUTDATED_READ,
        ROLLED_BACK
    }

    /** Compares the fetched {@code tip} with {@code oldCommit}, the tip in {@code state}. It opens or ends a rollback accordingly. */
    Result checkTip(LandingState state, String oldCommit, String tip) throws GitException {
        IntentRemote remote = repository.findFencedRemote().orElse(null);
        MainlineRollback rollback = state.rollback();
        boolean isFastForward = repository.getHistory().reachesCommit(tip, oldCommit);
        if (remote == null
                || (isFastForward && rollback == null && (tip.equals(oldCommit) || state.fencePosition() == 0))) {
            return Result.CURRENT;
        }
        RemoteRefs refs = remote.readRefs();
        Fence fence = guard.omitOtherLog(remote.readFence(refs.fence()));
        String newBranch = isFastForward ? null : findNewBranch(state, refs, fence);
        // An operator may repair the refs one by one, so the return of the fence alone ends no rollback.
        boolean isRolledBack = newBranch != null
                || (rollback != null
                        && (!isFastForward || rollback.remoteCommit().equals(tip)))
                || isFenceBehindLog(state, fence, oldCommit, tip, isFastForward)
                || (isFastForward && hasAbandonedLanding(state, fence, oldCommit, tip));
        if (!isRolledBack && isFastForward && rollback == null) {
            return Result.CURRENT;
        }
        boolean isKnown = isRolledBack
                && rollback != null
                && rollback.remoteCommit().equals(tip)
                && Objects.equals(rollback.newBranch(), newBranch);
        if (isKnown && Objects.requireNonNull(rollback).action() != MainlineRollback.Action.ACCEPT_LOSS) {
            return Result.ROLLED_BACK;
        }
        if (!refs.tip().equals(tip) || remote.isTipOutdated(refs) || remote.isFenceOutdated(refs)) {
            return Result.OUTDATED_READ;
        }
        if (isKnown) {
            return Result.CURRENT;
        }
        if (isRolledBack) {
            openRollback(oldCommit, tip, newBranch);
            return Result.ROLLED_BACK;
        }
        if (rollback != null && queue.executeCommand(new MainlineCommand.SetRollback(oldCommit, null))) {
            LOGGER.info("The remote has returned to {}", tip);
        }
        return Result.CURRENT;
    }

    private static @Nullable String findNewBranch(LandingState state, RemoteRefs refs, Fence fence) {
        return state.fencePosition() > 0
                        && fence.branchRef() != null
                        && !fence.branchRef().equals(refs.branchRef())
                ? refs.branchRef()
                : null;
    }

    /** Returns whether {@code fence} and the mainline both lack a move that the log has. A fence that has moved back alone loses nothing. */
    private boolean isFenceBehindLog(
            LandingState state, Fence fence, String oldCommit, String tip, boolean isFastForward) throws GitException {
        if (fence.position() >= state.fencePosition()) {
            // After a rollback, a deposed leader can abandon an intent that has landed. Its fence has the log's
            // position, but
            // another tip. So has the unrecorded claim of a new epoch after a force-push, which is no rollback.
            return !isFastForward
                    && state.fenceEpoch() == state.epoch()
                    && state.position() > 0
                    && fence.position() == state.position()
                    && fence.tip() != null
                    && !oldCommit.equals(fence.tip());
        }
        RemoteHistory history = repository.getHistory();
        if (isFastForward) {
            // The remote has regained what a force-push removed.
            String earlierTip = fence.tip();
            return fence.position() > 0
                    && earlierTip != null
                    && history.reachesCommit(tip, earlierTip)
                    && !history.reachesCommit(oldCommit, earlierTip);
        }
        // An operator confirms a replaced history by pushing any commit to the fence.
        boolean isOperatorFence = fence.owner() == null && !fence.commit().isEmpty();
        return !isOperatorFence || (history.tryFetchCommit(oldCommit) && history.sharesHistory(tip, oldCommit));
    }

    /**
     * Returns whether the move to {@code tip} has the commits of an intent that the log has abandoned. The push of a paused leader
     * succeeds if the remote has lost that abandonment. Its fence has a position that the log has too, but a tip that the log lacks.
     */
    private boolean hasAbandonedLanding(LandingState state, Fence fence, String oldCommit, String tip)
            throws GitException {
        String fenceTip = fence.tip();
        RemoteHistory history = repository.getHistory();
        return fenceTip != null
                && state.fenceEpoch() == state.epoch()
                && fence.position() > 0
                && (fence.position() == state.position()
                        || (fence.position() > state.fencePosition() && fence.position() < state.position()))
                && !fenceTip.equals(oldCommit)
                && history.reachesCommit(tip, fenceTip)
                && !history.reachesCommit(oldCommit, fenceTip);
    }

    private void openRollback(String oldCommit, String tip, @Nullable String newBranch) throws GitException {
        RemoteHistory history = repository.getHistory();
        // A new leader may never have fetched oldCommit, and a replica from before the first landing has no fence.
        if ((!history.tryFetchCommit(oldCommit) || !history.sharesHistory(tip, oldCommit))
                && !history.containsAnyBase(tip, queue.streamLandedChanges())) {
            repository.requireSameRepository(oldCommit, tip);
        }
        MainlineRollback rollback = createRollback(tip, newBranch, findLostLandings(oldCommit, tip));
        if (queue.executeCommand(new MainlineCommand.SetRollback(oldCommit, rollback))) {
            LOGGER.warn(
                    "The remote has moved back from {} to {}, and lacks {} landed changes: {}",
                    oldCommit,
                    tip,
                    rollback.countLostChanges(),
                    rollback.lostChanges());
        }
    }

    /** Returns the command that follows the completion of the open {@code intent}, whose fence the remote had without its commits, unless they have arrived. */
    Optional<MainlineCommand> createRollbackOfIntent(LandingIntent intent, List<Submission> changes)
            throws GitException {
        IntentRemote remote = repository.findFencedRemote().orElseThrow();
        try {
            // The leader that created the commits may never return, and the repair needs them.
            remote.reproduceCommits(intent, changes);
        } catch (GitException e) {
            LOGGER.debug("Cannot reproduce the commits of intent {}", intent.id(), e);
        }
        RemoteRefs refs = remote.readRefsWithOptionalMainline();
        if (remote.containsCommit(refs, intent.getTipCommit())) {
            return Optional.empty();
        }
        SortedMap<Long, ChangeId> lostIds = new TreeMap<>();
        if (refs.hasMainline() && !remote.containsCommit(refs, intent.baseCommit())) {
            lostIds.putAll(findLostLandings(intent.baseCommit(), refs.tip()));
        }
        long index = queue.readState((view, submissions) -> view.getFinalCount(FinalState.LANDED));
        for (LandingIntent.Member member : intent.members()) {
            if (!remote.containsCommit(refs, member.commit())) {
                lostIds.put(index, member.change());
            }
            index++;
        }
        LOGGER.warn("The fence records intent {}, but the mainline at {} lacks its commits", intent.id(), refs.tip());
        return Optional.of(
                new MainlineCommand.SetRollback(intent.getTipCommit(), createRollback(refs.tip(), null, lostIds)));
    }

    /** Returns the changes that the move from {@code oldCommit} to {@code tip} loses, by their mainline indexes. */
    private SortedMap<Long, ChangeId> findLostLandings(String oldCommit, String tip) throws GitException {
        SortedMap<Long, ChangeId> lostIds = new TreeMap<>();
        repository
                .getHistory()
                .findLostLandings(
                        oldCommit,
                        tip,
                        () -> queue.streamLandedChanges()
                                .map(FinalChange::outcome)
                                .iterator())
                .forEach(landing -> lostIds.put(
                        ((Verdict.Landed) landing.verdict()).mainlineIndex(),
                        landing.spec().id()));
        return lostIds;
    }

    private static MainlineRollback createRollback(
            String tip, @Nullable String newBranch, SortedMap<Long, ChangeId> lostIds) {
        List<LandingRange> ranges = new ArrayList<>();
        for (long index : lostIds.keySet()) {
            boolean isAdjacent =
                    !ranges.isEmpty() && ranges.get(ranges.size() - 1).endIndex() == index;
            ranges.add(new LandingRange(
                    isAdjacent ? ranges.remove(ranges.size() - 1).startIndex() : index, index + 1));
        }
        return new MainlineRollback(
                tip,
                newBranch,
                ranges,
                lostIds.values().stream().limit(MAX_NAMED_CHANGES).toList(),
                null);
    }
}
