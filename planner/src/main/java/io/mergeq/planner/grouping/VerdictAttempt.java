package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.planner.verdict.FailureAssessor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stay in the queue of a change that is expected to fail. A verdict needs two failed builds of that change alone, whose assumptions
 * hold on the failed target. Every path omits the change meanwhile, and it is held again if it passes or keeps a passed group waiting.
 */
final class VerdictAttempt {
    /** With this requirement, a pass neither lands the change nor keeps an intermittent defect from failing it. */
    static final int REQUIRED_PASS_COUNT = VerdictRules.MAX_REQUIRED_PASSES;

    /** In a smaller farm, no passes show that it worked during two concurrent failures, so the second must follow a check. */
    static final int MIN_CONCURRENT_CAPACITY = 48;

    /** In build durations. The missing builds also depend on the results of other changes, which is not worth tracking. */
    private static final double REVIEW_PERIOD = 0.12;

    private static final int INTERMITTENT_BUILD_COUNT = 6;

    private long nextReviewAtMs = Long.MIN_VALUE;
    private int reviewedBuildCount;

    /** Returns whether {@code change}, which is held, has no reason to wait for another change before its attempt. */
    static boolean canBegin(ModeledChange change) {
        ModeledChange parent = change.getParent();
        return !change.hasSoloProbe
                && (parent == null || (parent.isQueued && parent.attempt == null))
                && !hasHeldPredecessor(change);
    }

    /** Returns whether an earlier change that {@code change} may need is still being verified. No failure counts without that change. */
    static boolean hasHeldPredecessor(ModeledChange change) {
        for (ModeledChange other : change.neighbors) {
            if (other.isBuildable
                    && (!other.isQueued || (change.isQueued && other.rank > change.rank))
                    && other.precedes(change)
                    && isRelevant(change, other)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the builds that the verdict of {@code change} lacks. */
    List<Command> listMissingBuilds(ChangeModel model, FailureAssessor assessor, ModeledChange change, int capacity) {
        PendingChange pending = change.getPending();
        List<Build> runningBuilds = pending.getRunningBuilds();
        if (pending.isFailureDeferred()
                || ChangeRisks.awaitsDependencies(pending, capacity)
                || runningBuilds.size() >= 2
                || (capacity >= MIN_CONCURRENT_CAPACITY
                        && model.nowMs < nextReviewAtMs
                        && reviewedBuildCount == runningBuilds.size())) {
            return List.of();
        }
        List<ModeledChange> likelyChanges = new ArrayList<>();
        List<PendingChange> unlikelyChanges = new ArrayList<>();
        for (ModeledChange dependency : PathRisks.listDependencies(model, List.of(change))) {
            if (dependency.attempt == null && dependency.stackRisk < 0.5) {
                likelyChanges.add(dependency);
            } else {
                unlikelyChanges.add(dependency.getPending());
            }
        }
        int neededCount = assessor.createForecast(pending).countMissingFailures(unlikelyChanges);
        neededCount = Math.max(neededCount, !ChangeRisks.isCertainToFail(change) && !change.hasMergeFailure ? 1 : 0);
        neededCount = Math.min(
                neededCount,
                change.hasMergeFailure || (capacity < MIN_CONCURRENT_CAPACITY && !hasLaterCheck(model, runningBuilds))
                        ? 1
                        : 2);
        List<Command> commands = new ArrayList<>();
        List<ChangeId> includedIds = ModeledChange.listIds(likelyChanges.stream()
                .filter(other -> isRelevant(change, other))
                .toList());
        if (runningBuilds.isEmpty() && neededCount > 0) {
            commands.add(Command.FundBuild.createProbe(change.spec.id(), includedIds));
        }
        if (runningBuilds.size() + commands.size() < neededCount) {
            commands.add(createRepetition(pending, includedIds, unlikelyChanges));
        }
        if (change.hasPassedAttempt && commands.size() == 2) {
            addHedges(pending, unlikelyChanges, commands);
        }
        reviewedBuildCount = runningBuilds.size();
        nextReviewAtMs = commands.isEmpty() || !runningBuilds.isEmpty()
                ? model.nowMs + model.toMs(REVIEW_PERIOD)
                : Long.MIN_VALUE;
        return commands;
    }

    /** A change that has passed an attempt fails only some builds, so it needs more for two failures before it is held again. */
    private static void addHedges(PendingChange change, List<PendingChange> unlikelyChanges, List<Command> commands) {
        List<ChangeId> omittedIds =
                unlikelyChanges.stream().map(PendingChange::getId).toList();
        Command path = new Command.FundBuild(change.getId(), BuildKind.SPECULATIVE, omittedIds);
        if (!commands.contains(path)) {
            commands.add(path);
        }
        while (commands.size() < INTERMITTENT_BUILD_COUNT) {
            commands.add(new Command.FundBuild(change.getId(), BuildKind.HEDGE, omittedIds));
        }
    }

    /** Returns whether a check runs that was funded after the first of {@code runningBuilds}, and builds its targets. */
    private static boolean hasLaterCheck(ChangeModel model, List<Build> runningBuilds) {
        return !runningBuilds.isEmpty()
                && model.queue.getAttribution().getRunningChecks().stream()
                        .anyMatch(check -> check.build()
                                        .isAfter(runningBuilds.get(0).getId())
                                && runningBuilds.get(0).getTargets().stream().allMatch(check::coversTarget));
    }

    /** The state machine refuses two equal probes, so one of the two builds is a path. Both have the changes that are expected to land. */
    private static Command createRepetition(
            PendingChange change, List<ChangeId> includedIds, List<PendingChange> unlikelyChanges) {
        if (change.getRunningBuilds().stream().anyMatch(build -> build.getKind() != BuildKind.PROBE)) {
            return Command.FundBuild.createProbe(change.getId(), includedIds);
        }
        return new Command.FundBuild(
                change.getId(),
                BuildKind.SPECULATIVE,
                unlikelyChanges.stream().map(PendingChange::getId).toList());
    }

    /** Returns whether the outcome of {@code other} can matter to the failure of {@code change}. */
    private static boolean isRelevant(ModeledChange change, ModeledChange other) {
        ModeledTarget blamed =
                change.blamedCluster == null || change.hasMergeFailure ? null : change.blamedCluster.target;
        return blamed == null || affectsTarget(other, blamed) || affectsTarget(other, change.lastFailedTarget);
    }

    private static boolean affectsTarget(ModeledChange change, @Nullable ModeledTarget target) {
        return target != null && change.affectsTarget(target);
    }
}
