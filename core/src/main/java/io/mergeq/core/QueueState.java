package io.mergeq.core;

import static io.mergeq.core.command.Rejection.Reason.CHANGE_FINAL;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_CHANGE;

import io.mergeq.core.attribution.AttributionState;
import io.mergeq.core.attribution.AttributionView;
import io.mergeq.core.attribution.FailureConfirmation;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.mainline.MainlineState;
import io.mergeq.core.mainline.MainlineView;
import io.mergeq.core.queue.ChangeHistory;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.ControlState;
import io.mergeq.core.queue.DependencyGraph;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.SubmissionLog;
import io.mergeq.core.queue.TargetQueue;
import io.mergeq.core.queue.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The mutable replicated state, shared by the managers of one state machine. */
@Internal
public final class QueueState implements QueueView {
    public final DependencyGraph graph = new DependencyGraph();
    public final SlotLedger ledger = new SlotLedger();
    public final SubmissionLog submissionLog = new SubmissionLog();
    public final AttributionState attribution = new AttributionState();
    public final MainlineState mainline = new MainlineState(attribution);

    public final Map<FinalState, Long> finalCounts = new EnumMap<>(FinalState.class);
    public final ChangeHistory history;

    /** The most recently closed sessions, oldest first. */
    public final Set<SessionId> closedSessions = new LinkedHashSet<>();

    /** The events of the command being applied. */
    public final List<QueueEvent> events = new ArrayList<>();

    private final Map<ChangeId, Submission> pendingSubmissions = new HashMap<>();
    private long pendingSubmissionBytes;
    private long pendingTargetCount;

    public ControlState controls = ControlState.EMPTY;
    public boolean initialized;
    public int rulesVersion;
    public long timeMs;
    public long nextSequence;
    public long nextBuildId = 1;
    public long lastConclusiveResultAtMs;

    QueueState(ChangeHistory history, int rulesVersion) {
        this.history = history;
        raiseRulesVersion(rulesVersion);
    }

    /** Throws an unchecked exception for unknown rules: a rejection would make this replica diverge from the others. */
    void raiseRulesVersion(int version) {
        if (version > RulesVersion.LATEST) {
            throw new IllegalStateException("the queue has rules_version " + version
                    + ", but this release supports at most " + RulesVersion.LATEST + "; upgrade this coordinator");
        }
        rulesVersion = Math.max(rulesVersion, version);
    }

    @Override
    public int getRulesVersion() {
        return rulesVersion;
    }

    @Override
    public long getTimeMs() {
        return timeMs;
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
    public SlotLedger getLedger() {
        return ledger;
    }

    @Override
    public long getLastBuildId() {
        return nextBuildId - 1;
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
        return change != null ? change : mainline.heldChanges.get(id);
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
            if (change != null && rulesVersion >= RulesVersion.V2) {
                change.landedReferrers.add(landed.spec().id());
            }
        }
    }

    @Override
    public AttributionView getAttribution() {
        return attribution;
    }

    @Override
    public FailureConfirmation getFailureConfirmation(PendingChange change) {
        return new FailureConfirmation(this, change);
    }

    public void addPendingSubmission(Submission submission) {
        pendingSubmissions.put(submission.spec().id(), submission);
        submissionLog.appendEdit(submission.spec().id(), submission);
        pendingSubmissionBytes += HeapSizes.estimateBytes(submission);
        pendingTargetCount += submission.spec().targets().size();
    }

    public Submission removePendingSubmission(ChangeId id) {
        Submission submission = Objects.requireNonNull(pendingSubmissions.remove(id));
        submissionLog.appendEdit(id, null);
        pendingSubmissionBytes -= HeapSizes.estimateBytes(submission);
        pendingTargetCount -= submission.spec().targets().size();
        return submission;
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
        FinalChange change = history.findChange(id);
        return change == null ? null : change.toSubmission();
    }

    /** Returns the verdict of change {@code id}, or null if the change is pending or unknown. */
    @Nullable
    @Override
    public Verdict findVerdict(ChangeId id) {
        FinalChange change = pendingSubmissions.containsKey(id) ? null : history.findChange(id);
        return change == null ? null : change.outcome().verdict();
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
}
