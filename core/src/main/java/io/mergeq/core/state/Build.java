package io.mergeq.core.state;

import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.ReportedFailure;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.SequenceSet;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.TestResults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A live view of a build: a {@link BuildSubject}, the assumptions under which it is tested, and the {@link Run}s that do so. Only
 * the state machine mutates it.
 */
public final class Build {
    public static final Comparator<Build> FUNDING_ORDER =
            Comparator.comparingLong(build -> build.getId().value());

    /** A dependency is narrow if the head has this many times its targets. */
    private static final int NARROW_SIZE_RATIO = 64;

    /** The runs that hold slots, in order of their start. */
    @Internal
    public final List<Run> runs = new ArrayList<>(1);

    private final BuildSubject subject;
    private final SequenceSet included;

    /** The dependencies that a path assumes not to land. A probe does not list them. */
    private SequenceSet omitted;

    private BuildRecord record;

    /** Caches the union of the targets of the members. */
    private @Nullable List<String> groupTargets;

    @Internal
    public Build(BuildSubject subject, SequenceSet included, SequenceSet omitted, BuildRecord record) {
        this.subject = subject;
        this.included = included;
        this.omitted = omitted;
        this.record = record;
    }

    /** Creates a build whose subject has no dependencies: the mainline, or changes outside the graph. */
    @Internal
    public Build(BuildSubject subject, BuildRecord record) {
        this(subject, SequenceSet.EMPTY, SequenceSet.EMPTY, record);
    }

    public BuildId getId() {
        return record.spec().id();
    }

    /** Returns whether the subject is the mainline alone. */
    public boolean isCheck() {
        return subject instanceof BuildSubject.Mainline;
    }

    /** Returns whether {@link Command.FundGroup} has funded this build. {@link GroupLedger} then lists it, and its members do not. */
    public boolean isGroup() {
        return !record.spec().members().isEmpty();
    }

    /** Returns the members in queue order. A check has none. */
    public List<PendingChange> getMembers() {
        return subject.members();
    }

    /** Returns the last member, or throws an {@link IllegalStateException} for a check. */
    public PendingChange getHead() {
        List<PendingChange> members = subject.members();
        if (members.isEmpty()) {
            throw new IllegalStateException("build " + getId() + " checks the mainline, and has no head");
        }
        return members.get(members.size() - 1);
    }

    /** See {@link BuildSubject#getTargets}. */
    public List<String> getTargets() {
        if (!isGroup()) {
            return subject.getTargets();
        }
        // The targets of a change can only be widened to all.
        for (PendingChange member : subject.members()) {
            if (member.getSpec().affectsAllTargets()) {
                return member.getSpec().targets();
            }
        }
        if (groupTargets == null) {
            groupTargets = subject.getTargets();
        }
        return groupTargets;
    }

    /** Returns those of {@link #getTargets} that no run skips. */
    public List<String> listExecutedTargets() {
        return TargetSet.computeDifference(getTargets(), getSpec().listReusedTargets());
    }

    /** Returns those of {@link #getTargets} that the run of {@code job} gets. */
    public List<String> listExecutedTargets(@Nullable String job) {
        return TargetSet.computeDifference(getTargets(), getSpec().listReusedTargets(job));
    }

    public boolean affectsAllTargets() {
        return getTargets().get(0).equals(ChangeSpec.ALL_TARGETS);
    }

    /** Like {@link ChangeSpec#affectsTarget}, for {@link #getTargets}. */
    public boolean affectsTarget(String target) {
        List<String> targets = getTargets();
        return targets.get(0).equals(ChangeSpec.ALL_TARGETS)
                || target.equals(ChangeSpec.ALL_TARGETS)
                || Collections.binarySearch(targets, target) >= 0;
    }

    /** Returns whether {@code target} is literally an element of {@link #getTargets}. */
    public boolean listsTarget(String target) {
        return Collections.binarySearch(getTargets(), target) >= 0;
    }

    /** Returns the runs that hold slots for this unfinished build. */
    public List<Run> getRuns() {
        return Collections.unmodifiableList(runs);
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

    /** Returns whether the result of {@code run}, one of this build's, counts. That of a job which is repeated does not. */
    @Internal
    public boolean isCurrentRun(Run run) {
        return !run.hasJob()
                || record.jobs().stream().anyMatch(job -> run.getId().equals(job.run()));
    }

    /** Returns whether the build consists of required jobs, instead of the worker's own command. */
    public boolean hasJobs() {
        return !record.jobs().isEmpty();
    }

    /** Returns whether the build's tree holds {@code dependency}, an unresolved dependency of the head. */
    public boolean includesDependency(PendingChange dependency) {
        return included.contains(dependency.getSequence());
    }

    /** Like {@link #includesDependency}, for any of {@code sequences}. */
    @Internal
    public boolean includesAnyDependency(SequenceSet sequences) {
        return included.intersects(sequences);
    }

    SequenceSet getIncludedSequences() {
        return included;
    }

    SequenceSet getOmittedSequences() {
        return omitted;
    }

    /** Returns the targets of this build of one change, which is not invalidated, that {@code dependency} affects and no outcome has contradicted. */
    List<String> listValidTargets(PendingChange dependency) {
        ChangeSpec head = getHead().getSpec();
        List<String> contradicted = record.contradictedTargets();
        if (contradicted.size() == head.targets().size()) {
            return List.of();
        } else if (head.affectsAllTargets() || dependency.getSpec().affectsAllTargets()) {
            return removeTargets(head.targets(), contradicted);
        }
        List<String> otherTargets = dependency.getSpec().targets();
        // The first way reads every target of the head, but compares fewer after each departure of a wide dependency.
        return NARROW_SIZE_RATIO * otherTargets.size() > head.targets().size()
                ? TargetSet.computeIntersection(removeTargets(head.targets(), contradicted), otherTargets)
                : TargetSet.computeDifference(
                        TargetSet.computeIntersection(head.targets(), otherTargets), contradicted);
    }

    /** {@code removedTargets} must be a subsequence of {@code targets}. */
    private static List<String> removeTargets(List<String> targets, List<String> removedTargets) {
        List<String> remaining = new ArrayList<>();
        int removedCount = 0;
        for (String target : targets) {
            if (removedCount < removedTargets.size() && target.equals(removedTargets.get(removedCount))) {
                removedCount++;
            } else {
                remaining.add(target);
            }
        }
        return remaining;
    }

    /** Returns the unresolved dependencies in the build's tree, in queue order, without reading the omitted ones. */
    public List<PendingChange> getIncludedDependencies() {
        return listDependencies(included);
    }

    /** Returns the other unresolved dependencies in queue order. Only for a probe does this read the included ones. */
    public List<PendingChange> getOmittedDependencies() {
        return getKind() == BuildKind.PROBE
                ? getHead().getDependencies().stream()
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
        return BuildPath.createConfirmation(getHead()).matchesBuild(this);
    }

    private List<PendingChange> listDependencies(SequenceSet sequences) {
        DependencyGraph graph = isCheck() ? null : getHead().graph;
        return graph == null ? List.of() : graph.listChangesAhead(getHead(), sequences);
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

    @Internal
    public void recordCancelRequest(CancelReason reason) {
        record = record.withCancelReason(reason);
    }

    @Internal
    public void recordJobStatus(JobStatus status) {
        record = record.withJobs(record.jobs().stream()
                .map(job -> job.name().equals(status.name()) ? status : job)
                .toList());
    }

    /** Names the worker and the CI job of {@code run}: the only run, or the one that decided the result. */
    @Internal
    public void recordExecutor(RunRecord run) {
        record = record.withExecutorOf(run);
    }

    @Internal
    public void recordCompletion(BuildCompletion completion) {
        record = record.withCompletion(completion);
    }

    /** Returns false if the same job has reported that test already, or the build has reached the limit of reported failures. */
    @Internal
    public boolean addReportedFailure(ReportedFailure failure) {
        List<ReportedFailure> failures = new ArrayList<>(record.reportedFailures());
        if (failures.size() >= TestResults.MAX_FAILED_TEST_COUNT
                || failures.stream()
                        .anyMatch(other -> other.test().isSameTest(failure.test())
                                && Objects.equals(other.job(), failure.job()))) {
            return false;
        }
        failures.add(failure);
        record = record.withReportedFailures(failures);
        return true;
    }

    @Internal
    public void removeReportedFailures(@Nullable String job) {
        if (!record.reportedFailures().isEmpty()) {
            record = record.withReportedFailures(record.reportedFailures().stream()
                    .filter(failure -> !Objects.equals(failure.job(), job))
                    .toList());
        }
    }

    /** Returns the sorted union of the contradicted targets and {@link #listValidTargets}. */
    @Internal
    public List<String> computeContradictedTargets(PendingChange dependency) {
        List<String> targets = listValidTargets(dependency);
        if (targets.isEmpty()) {
            return record.contradictedTargets();
        }
        List<String> union = new ArrayList<>(record.contradictedTargets());
        union.addAll(targets);
        // This merges the two sorted runs.
        Collections.sort(union);
        return List.copyOf(union);
    }

    /** Replaces the contradicted targets by {@code targets}, a sorted superset. */
    @Internal
    public void recordContradiction(List<String> targets) {
        if (targets.size() > record.contradictedTargets().size()) {
            record = record.withContradictedTargets(targets);
        }
    }

    /** Applies {@code mutation}, and moves this build to the list of its head that fits its new state. */
    @Internal
    public void updateState(Runnable mutation) {
        List<PendingChange> owners = isGroup() ? List.of() : subject.members();
        owners.forEach(member -> member.removeBuild(this));
        mutation.run();
        owners.forEach(member -> member.addBuild(this));
    }
}
