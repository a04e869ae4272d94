package io.mergeq.coordinator.landing;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.GitException;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.IntentRemote;
import io.mergeq.git.landing.RemoteRefs;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next value of the fence, and keeps the fence at the log's position while nothing lands. It replaces a fence only if the
 * same read shows the recorded tip, because a new position on a remote that has moved back would hide that move. Not thread-safe.
 */
final class FenceWriter {
    private static final int MAX_ABANDONED_FENCE_COUNT = 100;

    private final LandingQueue queue;
    private final LandingRepository repository;
    private final LandingGuard guard;
    private final Supplier<String> intentIds;
    private final Runnable pushListener;

    /** The position at which this process has last compared the fence with the log. */
    private volatile long checkedPosition = -1;

    /** The values of the fence with which the late push of an abandoned intent would succeed. */
    private final Queue<String> abandonedFences =
            Queues.synchronizedQueue(EvictingQueue.create(MAX_ABANDONED_FENCE_COUNT));

    /** {@code pushListener} runs after each push of the fence alone. */
    FenceWriter(
            LandingQueue queue,
            LandingRepository repository,
            LandingGuard guard,
            Supplier<String> intentIds,
            Runnable pushListener) {
        this.pushListener = pushListener;
        this.queue = queue;
        this.repository = repository;
        this.guard = guard;
        this.intentIds = intentIds;
    }

    /** Lists the refs, and returns them if the remote, the queue and this coordinator's mirror all have the same tip. */
    @Nullable
    RemoteRefs readRefsIfUnmoved(LandingState state) throws GitException {
        IntentRemote remote = repository.findFencedRemote().orElse(null);
        if (remote == null || state.commit() == null || !repository.isMainlineFetched(state.commit())) {
            return null;
        }
        RemoteRefs refs = remote.readRefs();
        return refs.tip().equals(state.commit()) ? refs : null;
    }

    /**
     * Returns an intent that lands {@code members} on {@code tip}, or nothing if the mainline has moved since the fetch.
     *
     * @param listing the read that has shown {@code tip}, or null if a fetch has. The push checks that it is still current
     */
    Optional<LandingIntent> createIntent(
            LandingState state,
            String tip,
            @Nullable RemoteRefs listing,
            long commitTimeS,
            List<LandingIntent.Member> members)
            throws GitException {
        IntentRemote remote = repository.findFencedRemote().orElse(null);
        if (remote == null) {
            return Optional.of(new LandingIntent(intentIds.get(), tip, "", commitTimeS, members));
        }
        repository.requireAtomicPushes();
        RemoteRefs refs = listing != null ? listing : remote.readRefs();
        if (!refs.tip().equals(tip)) {
            return Optional.empty();
        }
        if (queue.readState((view, submissions) -> isBranchOfOtherQueue(view, refs.branchRef()))) {
            throw new GitException("the remote's default branch is now " + refs.branchRef()
                    + ", which has its own queue; switch back, or remove that queue");
        }
        String id = guard.createIntentId(intentIds.get(), refs.fence());
        return Optional.of(
                state.supportsPositions()
                        ? new LandingIntent(
                                id, tip, refs.fence(), commitTimeS, members, state.position() + 1, refs.branchRef())
                        : new LandingIntent(id, tip, refs.fence(), commitTimeS, members));
    }

    /** A queue that follows HEAD and one that names the same branch have different fences. */
    private static boolean isBranchOfOtherQueue(QueueView view, String branchRef) {
        QueueSettings own = view.getSettings();
        if (!own.branch().isEmpty()) {
            return false;
        }
        QueueSettings named = own.withMainline(own.repository(), branchRef.replaceFirst(QueueRefs.BRANCH_PREFIX, ""));
        return view.getCluster().getQueues().stream()
                .anyMatch(other -> other.getSettings().hasSameMainline(named));
    }

    /** Returns whether the fence may lack the log's position. The landings of an earlier release have left one without any. */
    boolean isDue(LandingState state) {
        return state.supportsPositions()
                && state.position() != checkedPosition
                && (state.position() > 0 ? state.hasChanges() : state.hasLanded())
                && repository.findFencedRemote().isPresent();
    }

    /** Takes one step toward a fence that names the log's position and its recorded {@code tip}. Returns false if none is due. */
    boolean advanceFence(LandingState state, String tip, long timeS) throws GitException {
        if (!isDue(state)) {
            return false;
        }
        if (state.position() == 0) {
            return queue.executeCommand(new MainlineCommand.RequestFence());
        }
        IntentRemote remote = repository.findFencedRemote().orElseThrow();
        RemoteRefs refs = remote.readRefs();
        if (!refs.tip().equals(tip)) {
            return false;
        }
        String id = guard.createIntentId(intentIds.get(), refs.fence());
        Fence fence = remote.readFence(refs.fence());
        FenceOwner owner = fence.owner();
        // Only a landing takes the fence from another cluster.
        if (owner == null || owner.isLineageOf(id)) {
            if (fence.position() < state.position()) {
                remote.pushAbandonment(
                        new LandingIntent(id, tip, refs.fence(), timeS, List.of(), state.position(), refs.branchRef()));
                pushListener.run();
            }
            if (state.fencePosition() < state.position()
                    && !queue.executeCommand(
                            new MainlineCommand.RecordFence(state.fenceEpoch(), tip, state.position()))) {
                return true;
            }
        }
        checkedPosition = state.position();
        return false;
    }

    void recordAbandonment(LandingIntent intent) {
        abandonedFences.add(intent.expectedFence());
    }

    /** Makes a new fence due, and returns true, if the remote has moved back to one that an abandoned intent expects. Any thread may call it. */
    boolean observeFence(String fence) {
        boolean isOutdated = abandonedFences.contains(fence);
        if (isOutdated) {
            checkedPosition = -1;
        }
        return isOutdated;
    }

    /** Spares {@link #advanceFence} a read after the push of {@code intent}. */
    void recordLanding(LandingIntent intent) {
        if (intent.position() > 0) {
            checkedPosition = intent.position();
        }
    }
}
