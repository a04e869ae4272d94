package io.mergeq.core;

import io.mergeq.core.ledger.BuildCompletion;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.CancelReason;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/** A live view of a build. Only the state machine mutates it. */
public final class Build {
    private final PendingChange head;
    private final long[] includedSequences;
    private BuildRecord record;

    /** Creates a build whose tree holds the pending dependencies {@code included}, given in queue order. */
    Build(PendingChange head, List<PendingChange> included, BuildRecord record) {
        this.head = head;
        this.includedSequences =
                included.stream().mapToLong(PendingChange::getSequence).toArray();
        this.record = record;
    }

    public BuildId getId() {
        return record.spec().id();
    }

    public PendingChange getHead() {
        return head;
    }

    public BuildSpec getSpec() {
        return record.spec();
    }

    public BuildKind getKind() {
        return record.spec().kind();
    }

    public BuildRecord getRecord() {
        return record;
    }

    /** Returns whether the build's tree holds {@code dependency}, an unresolved dependency of the head. */
    public boolean includesDependency(PendingChange dependency) {
        return Arrays.binarySearch(includedSequences, dependency.getSequence()) >= 0;
    }

    /** Returns whether a pass of this build lands its head if its remaining assumptions hold. */
    public boolean isEligibleForLanding() {
        return getKind() != BuildKind.PROBE
                && !record.isContradicted()
                && record.cancelReason() != CancelReason.INVALIDATED;
    }

    /** Returns whether the build's tree holds exactly {@code expected}, a subsequence of the head's dependencies. */
    boolean includesExactly(List<PendingChange> expected) {
        int matchedCount = 0;
        for (PendingChange dependency : head.dependencies) {
            boolean isExpected =
                    matchedCount < expected.size() && expected.get(matchedCount).equals(dependency);
            if (isExpected != includesDependency(dependency)) {
                return false;
            }
            matchedCount += isExpected ? 1 : 0;
        }
        return true;
    }

    void recordCancelRequest(CancelReason reason) {
        record = new BuildRecord(record.spec(), reason, record.completion(), record.contradictedTargets());
    }

    void recordCompletion(BuildCompletion completion) {
        record = new BuildRecord(record.spec(), record.cancelReason(), completion, record.contradictedTargets());
    }

    void recordContradiction(List<String> targets) {
        if (targets.stream().allMatch(record::isContradictedOn)) {
            return;
        }
        TreeSet<String> union = new TreeSet<>(record.contradictedTargets());
        union.addAll(targets);
        record = new BuildRecord(record.spec(), record.cancelReason(), record.completion(), List.copyOf(union));
    }
}
