package io.mergeq.core.builds;

import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.PassRecord;
import io.mergeq.core.model.PassReuse;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.StopReason;
import io.mergeq.core.model.TargetPass;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildPath;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.ReusablePasses;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Maintains the {@link PassRecord} of each change. Only builds of a single change supply passes, and only to builds of the same change.
 *
 * <p>No build stays able to land once a pass that it has reused is void. {@link BuildManager#invalidateBuilds} discards both at once, as
 * after a direct push, a force-push, a hold or a changed job. Every other cause calls it if such a build exists.
 */
@Internal
public final class PassManager {
    private final QueueState state;
    private final BuildManager builds;

    PassManager(QueueState state, BuildManager builds) {
        this.state = state;
        this.builds = builds;
    }

    /** Returns what a build of {@code path} that is funded now reuses. A probe gathers evidence, so it runs every target. */
    List<TargetPass> selectPasses(PendingChange head, BuildPath path) {
        ReusablePasses passes = path.kind() == BuildKind.PROBE ? null : ReusablePasses.findPasses(state, head);
        return passes == null ? List.of() : passes.selectPasses(path.omitted());
    }

    /** A change on all targets may alter what any target consists of, so a tree with one supplies no pass. */
    void recordFunding(Build build, BuildPath path) {
        PendingChange head = build.getHead();
        if (state.getRules().buildRules().reusesPasses()
                && ReusablePasses.admitsReuse(state, head.getSpec())
                && path.included().stream().noneMatch(change -> change.getSpec().affectsAllTargets())) {
            head.passRecord = head.passRecord.withSource(build.getId());
        }
    }

    /** Records what {@code run}, which counts for the unfinished {@code build}, has reported. */
    void recordReport(Build build, RunSpec run, BuildReport report) {
        if (!report.testResults().isReusable()
                || !run.hasSession()
                || !isSource(build)
                || state.attribution.quarantines.containsKey(run.getWorkerKey())) {
            return;
        }
        Set<String> executedTargets = new HashSet<>(build.listExecutedTargets(run.job()));
        // Otherwise a later build could skip the cause of the failure, and so override the exit status.
        boolean namesCause = report.result() == BuildResult.FAILED
                && report.stopReason() == StopReason.NONE
                && !report.failedTargets().isEmpty()
                && executedTargets.containsAll(report.failedTargets());
        report.failedTargets().forEach(executedTargets::remove);
        List<String> targets = report.testResults().passedTargets().stream()
                .filter(executedTargets::contains)
                .toList();
        if ((report.result() == BuildResult.PASSED || namesCause) && !targets.isEmpty()) {
            PendingChange head = build.getHead();
            head.passRecord = head.passRecord.withPass(new TargetPass(
                    build.getId(), run.job(), targets, report.testResults().commandDigest()));
        }
    }

    /** Must follow the completion of {@code build}. If the record is full, it drops the oldest source on which no landing can depend. */
    void recordCompletion(Build build) {
        if (!isSource(build)) {
            return;
        }
        PendingChange head = build.getHead();
        if (!head.conclusiveBuilds.contains(build)
                || head.passRecord.passes().stream()
                        .noneMatch(pass -> pass.build().equals(build.getId()))) {
            head.passRecord = head.passRecord.withoutSources(build.getId()::equals);
            return;
        }
        List<BuildId> finishedSources = head.conclusiveBuilds.stream()
                .map(Build::getId)
                .filter(head.passRecord.sources()::contains)
                .toList();
        if (finishedSources.size() > PassRecord.MAX_FINISHED_SOURCES) {
            Set<BuildId> usedSources = streamUsedSources(head).collect(Collectors.toSet());
            // No build has reused the last one yet.
            BuildId oldest = finishedSources.stream()
                    .filter(source -> !usedSources.contains(source))
                    .findFirst()
                    .orElseThrow();
            head.passRecord = head.passRecord.withoutSources(oldest::equals);
        }
    }

    /** Records that a change in the tree of {@code build} does not land before its head. Every build that has reused it is refuted too. */
    void recordAbsentChange(Build build) {
        if (state.getSettings().overrides().getPassReuse() != PassReuse.TRUSTED && isSource(build)) {
            PendingChange head = build.getHead();
            head.passRecord = head.passRecord.withoutSources(build.getId()::equals);
        }
    }

    /** Voids the passes of every tree that has {@code change}, which affects other targets or inputs than it was accepted with. */
    public void voidPassesWith(PendingChange change) {
        List<PendingChange> dependents = change.conflicts.listBuiltDependents();
        voidPasses(change, build -> true);
        dependents.forEach(dependent -> voidPasses(dependent, build -> build.includesDependency(change)));
    }

    /** Voids the passes of the changes that a breakage of the mainline affects. */
    public void voidBrokenPasses() {
        MainlineBreakage breakage = state.attribution.breakage;
        if (breakage != null) {
            voidPasses(build -> TargetSet.intersectsSorted(
                    breakage.targets(), build.getHead().listInputTargets()));
        }
    }

    /** Voids the passes of the builds that have a run with {@code workerKey}. */
    public void voidWorkerPasses(String workerKey) {
        voidPasses(build -> build.getSpec().getWorkerKey().equals(workerKey)
                || build.getRecord().jobs().stream()
                        .anyMatch(job -> job.workerName() != null
                                && WorkerSession.createWorkerKey(job.workerName(), job.name())
                                        .equals(workerKey)));
    }

    /** Must follow a modification of the queue's {@link PassReuse}. */
    public void applySetting() {
        state.passesStale = false;
        voidAllPasses();
    }

    public void voidAllPasses() {
        voidPasses(build -> true);
    }

    void voidPasses(Predicate<Build> filter) {
        List.copyOf(state.graph.getChanges()).forEach(head -> voidPasses(head, filter));
    }

    /** Voids the passes of those builds of {@code head} that match {@code filter}. */
    void voidPasses(PendingChange head, Predicate<Build> filter) {
        if (!head.passRecord.sources().isEmpty()) {
            Set<BuildId> voidBuilds = head.getBuilds().stream()
                    .filter(build -> isSource(build) && filter.test(build))
                    .map(Build::getId)
                    .collect(Collectors.toSet());
            head.passRecord = head.passRecord.withoutSources(voidBuilds::contains);
            invalidateIfPassIsVoid(head);
        }
    }

    /** The push of an open intent cannot be stopped, so this must be repeated for the members of one that is abandoned. */
    public void invalidateIfPassIsVoid(PendingChange head) {
        if (!state.mainline.isLanding(head.getId())
                && !streamUsedSources(head).allMatch(head.passRecord.sources()::contains)) {
            state.events.add(new MainlineEvent.BuildsInvalidated(head.getId()));
            builds.invalidateBuilds(head);
        }
    }

    /** Returns the sources of the builds that may still land {@code head}. */
    private static Stream<BuildId> streamUsedSources(PendingChange head) {
        return head.getBuilds().stream()
                .filter(Build::isEligibleForLanding)
                .map(Build::getRecord)
                .filter(PassManager::mayHavePassed)
                .flatMap(record -> record.spec().reusedPasses().stream())
                .map(TargetPass::build);
    }

    private static boolean mayHavePassed(BuildRecord build) {
        return build.result() == null || build.result() == BuildResult.PASSED;
    }

    /** The head of a cancelling build may be final, and a snapshot does not keep its record. */
    private static boolean isSource(Build build) {
        return !build.isCheck()
                && !build.getHead().resolved
                && build.getHead().passRecord.sources().contains(build.getId());
    }
}
