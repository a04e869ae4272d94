package io.mergeq.coordinator.landing;

import com.google.common.collect.Lists;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.LandingRange;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitException;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.IntentRemote;
import io.mergeq.git.landing.RemoteHistory;
import io.mergeq.git.landing.RemoteRefs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells three causes of an unexpected tip apart. After a push, the fence keeps its position. After a rollback, it has an earlier one. After
 * a read from a replica that lags, the server that takes pushes has other refs. See journal/remote-rollback.md.
 */
record RollbackDetector(LandingQueue queue, LandingRepository repository) {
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
        Fence fence = remote.readFence(refs.fence());
        String newBranch = isFastForward ? null : findNewBranch(state, refs, fence);
        // An operator may repair the refs one by one, so the return of the fence alone ends no rollback.
        boolean isRolledBack = newBranch != null
                || (rollback != null
                        && (!isFastForward || rollback.remoteCommit().equals(tip)))
                || isFenceBehindLog(state, fence, oldCommit, tip, isFastForward);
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

    private void openRollback(String oldCommit, String tip, @Nullable String newBranch) throws GitException {
        RemoteHistory history = repository.getHistory();
        if (!history.tryFetchCommit(oldCommit) || !history.sharesHistory(tip, oldCommit)) {
            repository.requireSameRepository(oldCommit, tip);
        }
        List<ChangeOutcome> lostLandings = Lists.reverse(history.findLostLandings(
                oldCommit,
                tip,
                () -> queue.streamLandedChanges().map(FinalChange::outcome).iterator()));
        MainlineRollback rollback = new MainlineRollback(
                tip,
                newBranch,
                createRanges(lostLandings),
                lostLandings.stream()
                        .limit(MAX_NAMED_CHANGES)
                        .map(landing -> landing.spec().id())
                        .toList(),
                null);
        if (queue.executeCommand(new MainlineCommand.SetRollback(oldCommit, rollback))) {
            LOGGER.warn(
                    "The remote has moved back from {} to {}, and lacks {} landed changes: {}",
                    oldCommit,
                    tip,
                    lostLandings.size(),
                    rollback.lostChanges());
        }
    }

    /** {@code landings} are in the order of the mainline. */
    private static List<LandingRange> createRanges(List<ChangeOutcome> landings) {
        List<LandingRange> ranges = new ArrayList<>();
        for (ChangeOutcome landing : landings) {
            long index = ((Verdict.Landed) landing.verdict()).mainlineIndex();
            boolean isAdjacent =
                    !ranges.isEmpty() && ranges.get(ranges.size() - 1).endIndex() == index;
            ranges.add(new LandingRange(
                    isAdjacent ? ranges.remove(ranges.size() - 1).startIndex() : index, index + 1));
        }
        return ranges;
    }
}
