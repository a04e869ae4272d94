package io.mergeq.core.state;

import static io.mergeq.core.command.Rejection.Reason.CHANGE_FINAL;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_CHANGE;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.EventBuffer;
import io.mergeq.core.model.ChangeHistory;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.ControlState;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.PassReuse;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The mutable replicated state of one queue, shared by that queue's managers. */
@Internal
public final class QueueState implements QueueView {
    public final DependencyGraph graph = new DependencyGraph();
    public final ClusterState cluster;
    public final SlotLedger ledger;
    public final GroupLedger groups = new GroupLedger();
    public final SubmissionLog submissionLog = new SubmissionLog();
    public final AttributionState attribution = new AttributionState();
    public final MainlineState mainline = new MainlineState(attribution);

    public final Map<FinalState, Long> finalCounts = new EnumMap<>(FinalState.class);
    public final ChangeHistory history;

    /** The events of the command being applied. */
    public final EventBuffer.Writer events;

    /** The final changes of this name with a lower sequence belong to a queue that was removed. */
    public final long firstSequence;

    private final QueueName name;

    private final Map<ChangeId, Submission> pendingSubmissions = new HashMap<>();
    private final Map<String, Integer> pendingCountsByAuthor = new HashMap<>();
    private long pendingSubmissionBytes;
    private long pendingTargetCount;

    public ControlState controls = ControlState.EMPTY;

    /** Whether the current transition has replaced the build command, and has not yet discarded its results. */
    public boolean buildResultsStale;

    /** Whether the current transition has modified the {@link PassReuse}, and has not yet voided the passes. */
    public boolean passesStale;

    public long nextSequence;
    public long lastConclusiveResultAtMs;
    private QueueSettings settings = QueueSettings.INITIAL;
    private boolean hasStoredSettings;

    QueueState(ClusterState cluster, QueueName name, long firstSequence) {
        this.cluster = cluster;
        this.name = name;
        this.firstSequence = firstSequence;
        this.history = cluster.history;
        this.ledger = new SlotLedger(cluster.ledger, name);
        this.events = cluster.eventBuffer.createWriter(name);
    }

    @Override
    public long getFirstSequence() {
        return firstSequence;
    }

    @Override
    public QueueName getName() {
        return name;
    }

    @Override
    public QueueSettings getSettings() {
        return settings;
    }

    @Override
    public boolean hasStoredSettings() {
        return hasStoredSettings;
    }

    public void setSettings(QueueSettings newSettings) {
        hasStoredSettings = true;
        settings = newSettings;
        ledger.setSettings(newSettings);
    }

    /** Reserves {@code count} consecutive sequences, and returns the first. */
    public long allocateSequences(int count) {
        cluster.nextSequence += count;
        nextSequence = cluster.nextSequence;
        return nextSequence - count;
    }

    @Override
    public ClusterView getCluster() {
        return cluster;
    }

    @Override
    public long getNextSequence() {
        return nextSequence;
    }

    @Override
    public ControlState getControls() {
        return controls;
    }

    @Override
    public Collection<PendingChange> getPendingChanges() {
        return graph.getChanges();
    }

    @Override
    public List<PendingChange> listChangesByAuthor(String author) {
        Stream<PendingChange> heldChanges = getMainline().getHeldChanges().stream()
                .filter(change -> change.getSpec().author().equals(author));
        return Stream.concat(heldChanges, graph.getChangesByAuthor(author).stream())
                .sorted(PendingChange.QUEUE_ORDER)
                .toList();
    }

    @Override
    public Collection<PendingChange> listChangesByTarget(String target) {
        if (target.equals(ChangeSpec.ALL_TARGETS)) {
            return getPendingAndHeldChanges();
        }
        List<PendingChange> heldChanges = getMainline().getHeldChanges().stream()
                .filter(change -> change.getSpec().affectsTarget(target))
                .toList();
        return Stream.of(heldChanges, graph.getTargetQueue(target), graph.getTargetQueue(ChangeSpec.ALL_TARGETS))
                .flatMap(List::stream)
                .sorted(PendingChange.QUEUE_ORDER)
                .toList();
    }

    @Override
    public TargetQueue getTargetQueue(String target) {
        return graph.getTargetQueue(target);
    }

    @Override
    public @Nullable PendingChange findPendingChange(ChangeId id) {
        return graph.findChange(id);
    }

    @Override
    public GroupLedger getGroups() {
        return groups;
    }

    @Override
    public List<PendingChange> getBuiltChanges() {
        return graph.getBuiltChanges();
    }

    @Override
    public List<PendingChange> listDisplacedChanges() {
        return graph.displacements.listDisplacedChangesInGraph();
    }

    @Override
    public long getGraphStepCount() {
        return graph.getStepCount();
    }

    /** Returns the stack parent of {@code change} while that is pending or held. */
    public @Nullable PendingChange findUndecidedParent(PendingChange change) {
        ChangeId parent = change.getSpec().parent();
        return parent == null ? null : findUndecidedChange(parent);
    }

    @Override
    public SlotLedger getLedger() {
        return ledger;
    }

    @Override
    public long getFinalCount(FinalState state) {
        return finalCounts.getOrDefault(state, 0L);
    }

    @Override
    public MainlineView getMainline() {
        return mainline;
    }

    @Override
    public @Nullable PendingChange findUndecidedChange(ChangeId id) {
        PendingChange change = graph.findChange(id);
        return change != null ? change : mainline.heldChanges.findChange(id);
    }

    @Override
    public long estimatePendingBytes() {
        return pendingSubmissionBytes + graph.estimateIndexBytes();
    }

    @Override
    public ChangeId getChangeId(long sequence) {
        PendingChange change = graph.findChange(sequence);
        return change != null ? change.getId() : history.getChangeId(sequence);
    }

    public void addToGraph(PendingChange change) {
        graph.addChange(change);
        history.addSequence(change.getSequence(), change.getId());
    }

    /** Lets the builds of each undecided change that {@code landed} references see the payload of {@code landed}. */
    public void recordLandedReferrer(Submission landed) {
        for (ChangeId id : landed.payload().references()) {
            PendingChange change = findUndecidedChange(id);
            if (change != null && getRules().buildRules().recordsLandedReferrers()) {
                change.landedReferrers.add(landed.spec().id());
            }
        }
    }

    @Override
    public AttributionView getAttribution() {
        return attribution;
    }

    @Override
    public @Nullable LegacyFailureView findLegacyFailureView() {
        return getRules().evidenceRules().findLegacyFailureView(this);
    }

    @Override
    public List<PendingChange> listDisplacedPredecessors(PendingChange change) {
        return DisplacedChanges.listPredecessors(this, change);
    }

    @Override
    public @Nullable ChangeSpec findSpec(ChangeId id) {
        Submission submission = findSubmission(id);
        return submission == null ? null : submission.spec();
    }

    public void addPendingSubmission(Submission submission) {
        pendingSubmissions.put(submission.spec().id(), submission);
        cluster.queuesByChange.put(submission.spec().id(), this);
        pendingCountsByAuthor.merge(submission.spec().author(), 1, Integer::sum);
        submissionLog.appendEdit(submission.spec().id(), submission);
        pendingSubmissionBytes += HeapSizes.estimateBytes(submission);
        pendingTargetCount += submission.spec().targets().size();
    }

    public Submission removePendingSubmission(ChangeId id) {
        Submission submission = Objects.requireNonNull(pendingSubmissions.remove(id));
        cluster.queuesByChange.remove(id);
        pendingCountsByAuthor.computeIfPresent(
                submission.spec().author(), (author, count) -> count == 1 ? null : count - 1);
        submissionLog.appendEdit(id, null);
        pendingSubmissionBytes -= HeapSizes.estimateBytes(submission);
        pendingTargetCount -= submission.spec().targets().size();
        return submission;
    }

    /** Returns the number of pending and held changes of {@code author}. */
    public int countChangesByAuthor(String author) {
        return pendingCountsByAuthor.getOrDefault(author, 0);
    }

    /** Returns the sum of the numbers of targets of the pending and held changes. */
    public long getPendingTargetCount() {
        return pendingTargetCount;
    }

    public Map<ChangeId, Submission> getPendingSubmissions() {
        return Collections.unmodifiableMap(pendingSubmissions);
    }

    @Nullable
    public Submission findSubmission(ChangeId id) {
        Submission submission = pendingSubmissions.get(id);
        if (submission != null) {
            return submission;
        }
        FinalChange change = findFinalChange(id);
        return change == null ? null : change.toSubmission();
    }

    /** Returns the verdict of change {@code id}, or null if the change is pending or unknown. */
    @Nullable
    @Override
    public Verdict findVerdict(ChangeId id) {
        FinalChange change = pendingSubmissions.containsKey(id) ? null : findFinalChange(id);
        return change == null ? null : change.outcome().verdict();
    }

    @Override
    public long getResolvedAtMs(ChangeId id) {
        return Objects.requireNonNull(history.findChange(id)).outcome().resolvedAtMs();
    }

    @Override
    public boolean hasChangeDisplacedByMainline() {
        return graph.displacements.hasBlockingChange();
    }

    /** Returns a change that is in the graph. */
    public PendingChange requirePendingChange(ChangeId id) throws CommandRejectedException {
        PendingChange change = requirePendingOrHeldChange(id);
        if (change.holdReason != null) {
            throw new CommandRejectedException(Rejection.Reason.INVALID_ARGUMENT, "change " + id + " is held");
        }
        return change;
    }

    /** Returns a pending or held change that may still receive any verdict. */
    public PendingChange requireUndecidedChange(ChangeId id) throws CommandRejectedException {
        if (mainline.isLanding(id)) {
            throw new CommandRejectedException(
                    Rejection.Reason.CHANGE_LANDING, "change " + id + " is being pushed to the mainline");
        }
        return requirePendingOrHeldChange(id);
    }

    public PendingChange requirePendingOrHeldChange(ChangeId id) throws CommandRejectedException {
        PendingChange change = findUndecidedChange(id);
        if (change != null) {
            return change;
        }
        Verdict verdict = findVerdict(id);
        if (verdict == null) {
            throw new CommandRejectedException(UNKNOWN_CHANGE, "change " + id + " does not exist");
        }
        String stateName = verdict.state().name().toLowerCase(Locale.ROOT);
        throw new CommandRejectedException(CHANGE_FINAL, "change " + id + " is in the final state " + stateName);
    }

    private @Nullable FinalChange findFinalChange(ChangeId id) {
        FinalChange change = history.findChange(id);
        return change != null && change.queue().equals(name) && change.outcome().sequence() >= firstSequence
                ? change
                : null;
    }
}
