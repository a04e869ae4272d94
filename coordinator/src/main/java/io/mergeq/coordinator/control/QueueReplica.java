package io.mergeq.coordinator.control;

import io.mergeq.coordinator.clock.QueueClock;
import io.mergeq.coordinator.lease.SuspicionTimers;
import io.mergeq.coordinator.planning.PlannerReplica;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.coordinator.storage.StoreFollower;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.loop.EventLoop;
import io.mergeq.planner.Policy;
import io.mergeq.protocol.storage.CommandBatch;
import io.mergeq.protocol.storage.CommandBatchCodec;
import io.mergeq.replication.CommittedEntry;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The consumer of the log: it applies committed entries to the store, the planner and the queue clock. It exists before
 * the log, which may call it before a {@link Controller} is attached.
 */
public final class QueueReplica {
    /** What reacts to the replica. */
    interface Listener {
        default void observeEvent(QueueEvent event) {}

        default void observeHistoryGrowth() {}

        default void observeLeadershipChange() {}

        default void observeDigest(long index, long digest) {}
    }

    private final EventLoop loop;
    private final QueueStore store;
    private final QueueClock clock;
    private final PlannerReplica planner;
    /** The planner's is first, so that the planner is never behind what a reader has seen. */
    private final List<StoreFollower> followers = new ArrayList<>();

    private final SuspicionTimers suspicionTimers;
    private final CompletableFuture<Long> readySequence = new CompletableFuture<>();
    private final OversizedStacks oversizedStacks = OversizedStacks.fromRuntime();
    private final StateDigests digests = new StateDigests();
    private final StateVerification verification = new StateVerification(this::getRulesVersion);
    private final CommandMetrics commandMetrics = new CommandMetrics();
    private final EventSequences eventSequences = new EventSequences();
    private Listener listener = new Listener() {};
    private volatile LongPredicate epochCheck = epoch -> true;
    private @Nullable Long leaderTerm;
    private @Nullable ReadReplica readReplica;

    /** Creates the replica of an empty {@code store}. {@code plannerLoop} may be the same as {@code loop}. */
    public QueueReplica(
            EventLoop loop, EventLoop plannerLoop, InstantSource wallClock, QueueStore store, Policy policy) {
        this.loop = loop;
        this.store = store;
        this.clock = new QueueClock(loop, wallClock);
        this.suspicionTimers = new SuspicionTimers(loop);
        this.planner = new PlannerReplica(plannerLoop, store, policy);
        followers.add(planner.getFollower());
    }

    /** Keeps a copy of the queue for {@link io.mergeq.coordinator.QueueService#readCopy}. Call it before the log starts. */
    public void startReadReplica(EventLoop readLoop) {
        readReplica = ReadReplica.create(readLoop, store);
        followers.add(readReplica.follower());
    }

    /** Sets what decides, for an epoch's number, whether the builds of its predecessor have ended once their leases have. It must not block. */
    public void setEpochCheck(LongPredicate check) {
        epochCheck = check;
    }

    boolean mayEndPreviousEpoch() {
        return epochCheck.test(store.getView().getCluster().getEpoch());
    }

    /** Holds every answer until the replayed state is verified. Call it before the log starts. */
    public void startReplay() {
        verification.startReplay();
    }

    public void applyEntries(List<CommittedEntry<Proposal>> entries) {
        for (CommittedEntry<Proposal> committed : entries) {
            CommandBatch entry = oversizedStacks.checkEntry(
                    CommandBatchCodec.decodeEntry(committed.data().toByteArray()),
                    store.getView().getRulesVersion());
            verification.startEntry(committed.index());
            clock.observeTime(entry.timeMs());
            suspicionTimers.observeEntry(committed.index(), committed.term(), entry.suspicionBlocksRenewal());
            long previousTimeMs = store.getView().getTimeMs();
            List<Transition> transitions =
                    store.applyEntry(entry, commandMetrics.timeCommands(entry.commands(), this::observeTransition));
            if (StateDigests.isDigestDue(previousTimeMs, store.getView().getTimeMs())
                    || StateDigests.containsRequest(entry.commands())) {
                scheduleDigest(committed.index());
            }
            followers.forEach(
                    follower -> follower.applyEntry(entry, committed.data().size()));
            Proposal proposal = committed.context();
            if (proposal != null) {
                proposal.results()
                        .complete(transitions.stream()
                                .map(transition -> Optional.ofNullable(transition.rejection()))
                                .toList());
            }
        }
        listener.observeHistoryGrowth();
    }

    public void loadSnapshot(Path directory) {
        store.loadSnapshot(directory);
        eventSequences.recordSnapshot(store.getHistory().getLastEventSequence());
        clock.observeTime(store.getView().getTimeMs());
        suspicionTimers.restartTimers();
        followers.forEach(StoreFollower::copyStore);
        listener.observeHistoryGrowth();
    }

    /** Records that every entry from before this process started is applied. Only the first call has an effect. */
    public void finishReplay() {
        verification.finishReplay();
        readySequence.complete(store.getHistory().getLastEventSequence());
    }

    CompletableFuture<Long> awaitReadySequence() {
        return readySequence.copy();
    }

    /** Sets the term in which this node leads, once all earlier entries are applied, or null when it stops leading. */
    public void setLeaderTerm(@Nullable Long term) {
        leaderTerm = term;
        listener.observeLeadershipChange();
    }

    void setListener(Listener listener) {
        this.listener = listener;
        listener.observeLeadershipChange();
    }

    @Nullable
    Long getLeaderTerm() {
        return leaderTerm;
    }

    int getRulesVersion() {
        return store.getView().getRulesVersion();
    }

    EventSequences getEventSequences() {
        return eventSequences;
    }

    StateDigests getDigests() {
        return digests;
    }

    StateVerification getVerification() {
        return verification;
    }

    CommandMetrics getCommandMetrics() {
        return commandMetrics;
    }

    QueueStore getStore() {
        return store;
    }

    QueueClock getClock() {
        return clock;
    }

    SuspicionTimers getSuspicionTimers() {
        return suspicionTimers;
    }

    ReadReplica getReadReplica() {
        return Objects.requireNonNull(readReplica);
    }

    public PlannerReplica getPlanner() {
        return planner;
    }

    /** Hashes on the readers' thread if there is one, because all coordinators would otherwise stall at the same entry. */
    private void scheduleDigest(long index) {
        List<@Nullable Object> values = StateDigests.captureValues(store);
        (readReplica == null ? loop : readReplica.loop()).execute(() -> {
            long digest = digests.recordDigest(index, values);
            loop.execute(() -> listener.observeDigest(index, digest));
        });
    }

    private void observeTransition(Transition transition) {

        eventSequences.recordTransition(transition, store.getHistory().getLastEventSequence());
        transition.events().forEach(suspicionTimers::observeEvent);
        transition.events().forEach(listener::observeEvent);
    }
}
