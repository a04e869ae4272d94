package io.mergeq.core.ledger;

import io.mergeq.core.Internal;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.SequenceSet;
import java.util.List;
import java.util.TreeSet;

/** A live view of a build. Only the state machine mutates it. */
public final class Build {
    private final PendingChange head;
    private final SequenceSet included;

    /** The dependencies that a path assumes not to land. A probe does not list them. */
    private SequenceSet omitted;

    private BuildRecord record;

    @Internal
    public Build(PendingChange head, SequenceSet included, SequenceSet omitted, BuildRecord record) {
        this.head = head;
        this.included = included;
        this.omitted = omitted;
        this.record = record;
    }

    /** Creates a build whose {@code head} is outside the graph. */
    @Internal
    public Build(PendingChange head, BuildRecord record) {
        this(head, SequenceSet.EMPTY, SequenceSet.EMPTY, record);
    }

    /** Creates the run of a required job. Its head is a placeholder, because a run can outlast its build and change. */
    @Internal
    public static Build createJobRun(BuildRecord record) {
        return new Build(PendingChange.createMainlineHead(List.of(ChangeSpec.ALL_TARGETS)), record);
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

    /** Returns whether this is the run of one required job of another build. */
    public boolean isJobRun() {
        return record.spec().parent() != null;
    }

    /** Returns whether the runs of required jobs hold this build's slots. */
    public boolean hasJobs() {
        return !record.jobs().isEmpty();
    }

    /** Returns whether the build's tree holds {@code dependency}, an unresolved dependency of the head. */
    public boolean includesDependency(PendingChange dependency) {
        return included.contains(dependency.getSequence());
    }

    /** Returns the unresolved dependencies in the build's tree, in queue order, without reading the omitted ones. */
    public List<PendingChange> getIncludedDependencies() {
        return listDependencies(included);
    }

    /** Returns the other unresolved dependencies in queue order. Only for a probe does this read the included ones. */
    public List<PendingChange> getOmittedDependencies() {
        return getKind() == BuildKind.PROBE
                ? head.getDependencies().stream()
                        .filter(dependency -> !includesDependency(dependency))
                        .toList()
                : listDependencies(omitted);
    }

    /** Returns whether {@link #getOmittedDependencies} of this path equals {@code dependencies}. Most mismatches build no list. */
    boolean omitsExactly(List<PendingChange> dependencies) {
        for (PendingChange dependency : dependencies) {
            if (!omitted.contains(dependency.getSequence())) {
                return false;
            }
        }
        return listDependencies(omitted).equals(dependencies);
    }

    /** Returns whether a pass of this build lands its head if its remaining assumptions hold. */
    public boolean isEligibleForLanding() {
        return getKind() != BuildKind.PROBE
                && !record.isContradicted()
                && record.cancelReason() != CancelReason.INVALIDATED;
    }

    /** Returns whether this running build has the path that confirms a failure of its head. */
    public boolean isConfirmation() {
        return BuildPath.createConfirmation(head).matchesBuild(this);
    }

    private List<PendingChange> listDependencies(SequenceSet sequences) {
        return head.graph == null ? List.of() : head.graph.listChangesAhead(head, sequences);
    }

    /** Records that a move made {@code sequences} dependencies of the head. */
    @Internal
    public void addDependencies(SequenceSet sequences) {
        if (getKind() != BuildKind.PROBE) {
            omitted = omitted.union(sequences.difference(included));
        }
    }

    /** Returns whether {@code other}, a build of the same head, made the same assumptions, none of them wrong so far. */
    public boolean hasSamePath(Build other) {
        return !record.isContradicted()
                && !other.record.isContradicted()
                && getOmittedDependencies().equals(other.getOmittedDependencies());
    }

    void recordCancelRequest(CancelReason reason) {
        record = new BuildRecord(
                record.spec(),
                reason,
                record.completion(),
                record.contradictedTargets(),
                record.jobUrl(),
                record.jobs());
    }

    /** Records the CI job of {@code session}, which holds this build. */
    void recordJob(WorkerSession session) {
        if (session.claim() != null) {
            record = new BuildRecord(
                    record.spec(),
                    record.cancelReason(),
                    record.completion(),
                    record.contradictedTargets(),
                    session.claim().url(),
                    record.jobs());
        }
    }

    void recordJobStatus(JobStatus status) {
        List<JobStatus> jobs = record.jobs().stream()
                .map(job -> job.name().equals(status.name()) ? status : job)
                .toList();
        record = new BuildRecord(
                record.spec(),
                record.cancelReason(),
                record.completion(),
                record.contradictedTargets(),
                record.jobUrl(),
                jobs);
    }

    void recordDecidingRun(BuildRecord run) {
        record = new BuildRecord(
                record.spec().withWorkerOf(run.spec()),
                record.cancelReason(),
                record.completion(),
                record.contradictedTargets(),
                run.jobUrl(),
                record.jobs());
    }

    void recordCompletion(BuildCompletion completion) {
        record = new BuildRecord(
                record.spec(),
                record.cancelReason(),
                completion,
                record.contradictedTargets(),
                record.jobUrl(),
                record.jobs());
    }

    void recordContradiction(List<String> targets) {
        if (targets.equals(record.contradictedTargets()) || targets.stream().allMatch(record::isContradictedOn)) {
            return;
        }
        TreeSet<String> union = new TreeSet<>(record.contradictedTargets());
        union.addAll(targets);
        record = new BuildRecord(
                record.spec(),
                record.cancelReason(),
                record.completion(),
                List.copyOf(union),
                record.jobUrl(),
                record.jobs());
    }
}
