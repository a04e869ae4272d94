package io.mergeq.coordinator.ci;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.mergeq.coordinator.WriteGate;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.RunRecord;
import io.mergeq.git.GitException;
import io.mergeq.git.ci.BuildFence;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates the branch of each funded run at most once, and deletes it after the run has ended.
 *
 * <p>A push is first recorded in the queue with the next number, and then moves the fence to that number. After any error, and in a new
 * term, the fence is claimed again. It then shows whether the last recorded push took effect, even if somebody has deleted its branches. The
 * runs of a push that did not are released before the next is recorded, and their jobs get new runs. A push that did is confirmed in the
 * queue, because a restore of the remote moves the fence back.
 */
final class BranchPusher implements CiStep {
    private static final long GATE_POLL_INTERVAL_MS = 100;

    /** A deletion waits this long, and one interval of the {@link PushLimit}, for a creation whose push it can share. */
    private static final long DELETION_DELAY_MS = 2_000;

    private record Refusal(BuildId run, String message) {}

    private final CiQueue queue;
    private final BranchRemote remote;
    private final WriteGate gate;
    private final PushMonitor outages;
    private final PushLimit limit;
    private final int maxBranchCount;
    private final IntSupplier maxRunCount;
    private final LongSupplier clockMs;
    private final long startedAtMs;
    private final BranchInventory inventory;
    private final BranchPreparer preparer;
    private final RetryState pushes = new RetryState();
    private final RetryState deletions = new RetryState();
    private Runnable recordListener = () -> {};

    /** Null until the claim, and after an error. */
    private @Nullable BuildFence fence;

    /** The error of the last push, if that had only one branch. */
    private @Nullable Refusal refusal;

    /** Each failed push halves it, until a branch that the remote refuses is alone. */
    private int maxCreationCount;

    private long deletionAtMs = IDLE;

    /** Whether the last push had deletions. */
    private boolean hadDeletions;

    BranchPusher(
            CiQueue queue,
            BranchRemote remote,
            WriteGate gate,
            PushMonitor outages,
            PushLimit limit,
            int maxBranchCount,
            IntSupplier maxRunCount,
            LongSupplier clockMs) {
        this.queue = queue;
        this.remote = remote;
        this.gate = gate;
        this.outages = outages;
        this.limit = limit;
        this.maxBranchCount = maxBranchCount;
        this.maxRunCount = maxRunCount;
        this.maxCreationCount = maxBranchCount;
        this.clockMs = clockMs;
        this.startedAtMs = clockMs.getAsLong();
        this.inventory = new BranchInventory(queue, remote);
        this.preparer = new BranchPreparer(queue, remote, outages);
    }

    /** Sets what to call after branches have been recorded, which causes no event of the queue. */
    void setRecordListener(Runnable listener) {
        recordListener = listener;
    }

    /** Returns whether the remote has a branch that this queue must delete, now or after its run. Thread-safe. */
    boolean hasBranches() {
        return inventory.hasOwnBranches();
    }

    Optional<String> findProblem() {
        long nowMs = clockMs.getAsLong();
        return pushes.findProblem(nowMs)
                .map(error -> "no run can start on the team's CI: " + error)
                .or(() -> deletions
                        .findProblem(nowMs)
                        .map(error -> "the branches " + CiBranch.NAME_PREFIX
                                + "* of ended runs cannot be deleted, as during an outage or if a rule protects them: "
                                + error));
    }

    @Override
    public long runStep() {
        long nowMs = clockMs.getAsLong();
        if (pushes.getRetryAtMs() > nowMs) {
            return pushes.getRetryAtMs() - nowMs;
        }
        CiQueueState state = CiQueueState.readState(queue);
        inventory.observeQueueCount(state.queueCount());
        boolean needsRemote = !state.runs().isEmpty() || state.hasChanges();
        if (!needsRemote) {
            outages.recordIdle();
        }
        if (!state.usesTeamCi() && state.ledger().adoption() != CiLedger.Adoption.DONE) {
            return IDLE;
        } else if (!gate.isOpen()) {
            if (needsRemote) {
                outages.recordAttempt();
            }
            return GATE_POLL_INTERVAL_MS;
        } else if (outages.isBlocked() || !inventory.isListed()) {
            // During an outage no run waits, so only a claim shows whether the remote accepts pushes again.
            fence = null;
        }
        try {
            return fence == null ? claimIfNeeded(state, nowMs) : updateBranches(state, fence, nowMs);
        } catch (GitException e) {
            pushes.recordFailure(String.valueOf(e.getMessage()), clockMs.getAsLong());
            return 0;
        }
    }

    /** A leader without runs pushes nothing unless its predecessor has left a branch. */
    private long claimIfNeeded(CiQueueState state, long nowMs) throws GitException {
        boolean isAdopted = state.ledger().adoption() == CiLedger.Adoption.DONE;
        if (isAdopted && state.runs().isEmpty() && !outages.isBlocked()) {
            if (!inventory.isListed()) {
                outages.recordAttempt();
                inventory.listBranches(state);
                outages.recordProgress();
            }
            if (inventory.listEndedBranches(state).isEmpty()) {
                pushes.recordSuccess();
                deletions.recordSuccess();
                return IDLE;
            } else if (deletions.getRetryAtMs() > nowMs) {
                return deletions.getRetryAtMs() - nowMs;
            }
        }
        // The previous leader may have pushed until this term began.
        long predecessorDelayMs = state.ledger().pushCount() == 0 ? 0 : startedAtMs + limit.getIntervalMs() - nowMs;
        if (predecessorDelayMs > 0) {
            return predecessorDelayMs;
        } else if (!limit.tryAcquire(nowMs)) {
            return limit.getDelayMs(nowMs);
        }
        outages.recordAttempt();
        BuildFence claim = remote.claimFence(state.epoch(), state.ledger())
                .orElseThrow(
                        () -> new GitException(
                                "a later leader owns the fence of builds; if there is none, delete the ref build-fence below refs/mergeq/"));
        // A former leader may have recorded and pushed branches until the claim.
        CiQueueState claimedState = CiQueueState.readState(queue);
        List<CiBranch> branches = inventory.listBranches(claimedState);
        outages.recordProgress();
        if (claimedState.epoch() == state.epoch()
                && (claimedState.ledger().adoption() == CiLedger.Adoption.DONE
                        || queue.executeCommands(List.of(new Command.AdoptCiBranches(branches))))) {
            fence = claim;
            recordListener.run();
        }
        return 0;
    }

    private long updateBranches(CiQueueState state, BuildFence claim, long nowMs) throws GitException {
        if (claim.owner().epoch() != state.epoch()) {
            fence = null;
            return 0;
        }
        long confirmedNumber = Math.min(claim.pushNumber(), state.ledger().pushCount());
        if (confirmedNumber > state.ledger().confirmedPushNumber()) {
            queue.executeCommands(List.of(new Command.ConfirmCiPush(confirmedNumber)));
            return 0;
        }
        List<Command> releases = listReleases(state, claim);
        if (!releases.isEmpty()) {
            CiReports.commitReports(queue, releases);
            return 0;
        }
        List<RunRecord> waitingRuns = state.runs().stream()
                .filter(run -> run.ciBranch() == null && run.cancelReason() == null)
                .toList();
        List<BuildId> endedIds = inventory.listEndedBranches(state);
        deletionAtMs = endedIds.isEmpty()
                ? IDLE
                : Math.max(
                        deletions.getRetryAtMs(),
                        Math.min(deletionAtMs, nowMs + DELETION_DELAY_MS + limit.getIntervalMs()));
        // A refused run is replaced at once, so the absence of waiting runs does not end the error.
        if (waitingRuns.isEmpty()
                && (!state.hasChanges() || claim.pushNumber() >= state.ledger().pushCount())) {
            pushes.recordSuccess();
        }
        if (endedIds.isEmpty()) {
            deletions.recordSuccess();
        }
        long dueAtMs = Math.min(deletionAtMs, preparer.getDueAtMs(waitingRuns, nowMs));
        if (dueAtMs == IDLE) {
            return IDLE;
        } else if (dueAtMs > nowMs || limit.getDelayMs(nowMs) > 0) {
            return Math.max(dueAtMs - nowMs, limit.getDelayMs(nowMs));
        }
        // While deletions fail, they take turns with creations instead of sharing their pushes.
        boolean deletesAlone = deletions.isFailing() && deletionAtMs <= nowMs && !hadDeletions;
        long pushNumber = state.ledger().pushCount() + 1;
        List<CiBranch> branches = deletesAlone
                ? List.of()
                : preparer
                        .prepareBranches(waitingRuns, Math.min(maxCreationCount, maxRunCount.getAsInt()), nowMs)
                        .stream()
                        .map(branch -> branch.withPushNumber(pushNumber))
                        .toList();
        boolean deletes = branches.isEmpty() ? deletionAtMs <= nowMs : !deletions.isFailing();
        Set<BuildId> deletedIds =
                deletes ? ImmutableSet.copyOf(Iterables.limit(endedIds, maxBranchCount - branches.size())) : Set.of();
        if ((!branches.isEmpty() || !deletedIds.isEmpty())
                && limit.tryAcquire(clockMs.getAsLong())
                && recordBranches(branches)) {
            pushBranches(branches.isEmpty() ? claim : claim.withPushNumber(pushNumber), branches, deletedIds);
        }
        return 0;
    }

    /** Returns the commands for the runs that have not been pushed, and never will be. */
    private List<Command> listReleases(CiQueueState state, BuildFence claim) {
        List<Command> commands = new ArrayList<>();
        for (RunRecord run : state.runs()) {
            BuildId id = run.spec().id();
            CiBranch branch = run.ciBranch();
            if (branch == null && inventory.containsBranch(id)) {
                commands.addAll(CiReports.createRelease(run, "the name of its branch is taken"));
            } else if (branch != null
                    && branch.pushNumber() > claim.pushNumber()
                    && !inventory.containsCommit(branch)
                    && run.ciStart() == null) {
                commands.addAll(
                        refusal != null && refusal.run.equals(id)
                                ? List.of(CiReports.createFinish(
                                        run, CiReports.createReport(BuildResult.LOST, refusal.message)))
                                : CiReports.createRelease(run, "its push did not take effect"));
            }
        }
        return commands;
    }

    private boolean recordBranches(List<CiBranch> branches) {
        if (branches.isEmpty()) {
            return true;
        }
        // If the reply is lost, the next step finds recorded branches beyond the fence, and releases their runs.
        boolean isRecorded = queue.executeCommands(List.of(new Command.RecordCiBranches(branches)));
        recordListener.run();
        return isRecorded;
    }

    private void pushBranches(BuildFence claim, List<CiBranch> branches, Set<BuildId> deletedIds) {
        Map<BuildId, String> commits = new LinkedHashMap<>();
        branches.forEach(branch -> commits.put(branch.id(), branch.commit()));
        fence = null;
        refusal = null;
        hadDeletions = !deletedIds.isEmpty();
        outages.recordAttempt();
        try {
            fence = remote.updateBranches(claim, commits, deletedIds);
        } catch (GitException e) {
            String error = String.valueOf(e.getMessage());
            if (!deletedIds.isEmpty()) {
                deletions.recordFailure(error, clockMs.getAsLong());
            } else {
                pushes.recordFailure(error, clockMs.getAsLong());
                refusal = branches.size() == 1 ? new Refusal(branches.get(0).id(), error) : null;
                maxCreationCount = Math.max(1, branches.size() / 2);
            }
            return;
        }
        outages.recordProgress();
        inventory.recordPush(commits, deletedIds);
        if (!branches.isEmpty()) {
            pushes.recordSuccess();
            maxCreationCount = Math.min(maxBranchCount, maxCreationCount + 1 + maxCreationCount / 2);
        }
        if (!deletedIds.isEmpty()) {
            deletions.recordSuccess();
            deletionAtMs = IDLE;
        }
    }
}
