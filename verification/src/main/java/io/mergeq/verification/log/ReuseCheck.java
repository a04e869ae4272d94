package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.PassReuseMode;
import io.mergeq.api.ReusedPass;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.WorkerSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A part of P2: each target that a build skips has a reported pass on the same changes, which stays valid until the landing. It compares
 * the trees themselves, and uses none of the state machine's bookkeeping.
 */
final class ReuseCheck {
    /** What one run has reported as passed. */
    private record Pass(LoggedBuild build, @Nullable String job, String workerKey, Set<String> targets) {}

    private final LogState state;
    private final boolean hasAllSettings;
    private final Map<LoggedChange, List<Pass>> passesByHead = new HashMap<>();

    /** For each build of a pending change, the index of the first event that voided its passes. */
    private final Map<LoggedChange, Map<String, Long>> voidIndexesByHead = new HashMap<>();

    /** The index of the event that began the open intent. Its push cannot be stopped, so later events void nothing for it. */
    private long intentIndex = Long.MAX_VALUE;

    private List<String> intentChanges = List.of();

    /** Without {@code hasAllSettings}, the log may lack the event that set {@link PassReuseMode#TRUSTED}. */
    ReuseCheck(LogState state, boolean hasAllSettings) {
        this.state = state;
        this.hasAllSettings = hasAllSettings;
    }

    void observeEvent(LogEvent event) {
        if (event instanceof LogEvent.BuildFinished finished) {
            LoggedBuild build = state.chargedBuilds.get(finished.build());
            if (build != null) {
                addPass(build, null, build.worker, finished.passedTargets());
            }
        } else if (event instanceof LogEvent.JobFinished finished) {
            LoggedBuild build = state.chargedBuilds.get(finished.build());
            LogEvent.JobStarted run = state.jobs.chargedRuns.get(finished.run());
            if (build != null && run != null) {
                addPass(build, run.job(), run.worker(), finished.passedTargets());
            }
        } else if (event instanceof LogEvent.FailuresDiscarded discarded) {
            discarded.builds().forEach(build -> voidBuild(state.getChange(discarded.change()), build));
        } else if (event instanceof LogEvent.WorkerQuarantined quarantined) {
            voidPasses(pass -> pass.workerKey.equals(quarantined.worker()));
        } else if (event instanceof LogEvent.MainlineBroken broken) {
            Predicate<LoggedBuild> isAffected =
                    build -> build.head.isPending() && broken.targets().stream().anyMatch(build.head::affectsTarget);
            voidPasses(pass -> isAffected.test(pass.build));
            state.chargedBuilds.values().stream().filter(isAffected).forEach(build -> voidBuild(build.head, build.id));
        } else if (event instanceof LogEvent.LandingBegun begun) {
            intentIndex = state.cluster.eventCount;
            intentChanges = begun.changes();
        } else if (event instanceof LogEvent.LandingAbandoned) {
            intentChanges = List.of();
        }
    }

    void checkFunding(LoggedBuild build) {
        Set<String> explainedTargets = new HashSet<>();
        for (ReusedPass reused : build.reusedPasses) {
            requireTrue(
                    !build.isGroup && build.head != state.mainline && !affectsAllTargets(build.head),
                    "build %s is a group or has all targets, but skips some",
                    build);
            Pass pass = passesByHead.getOrDefault(build.head, List.of()).stream()
                    .filter(other -> other.build.id.equals(reused.build())
                            && Objects.equals(other.job, reused.job())
                            && other.targets.containsAll(reused.targets()))
                    .findAny()
                    .orElse(null);
            requireTrue(
                    pass != null,
                    "build %s skips %s, which build %s has not reported as passed",
                    build,
                    reused.targets(),
                    reused.build());
            checkSource(build, Objects.requireNonNull(pass));
            checkTrees(build, pass.build, reused.targets());
            explainedTargets.addAll(reused.targets());
        }
        requireTrue(explainedTargets.containsAll(build.reusedTargets), "build %s skips a target without a pass", build);
    }

    void checkLanding(LoggedChange change) {
        long decisionIndex = intentChanges.contains(change.id) ? intentIndex : Long.MAX_VALUE;
        Map<String, Long> voidIndexes = voidIndexesByHead.getOrDefault(change, Map.of());
        List<LoggedBuild> skippingPasses = change.finishedBuilds.stream()
                .filter(build -> build.result == BuildResult.PASSED && !build.reusedPasses.isEmpty())
                .filter(build -> build.matchesOutcomes() && !build.reordered)
                .toList();

        requireTrue(skippingPasses.size() <= 1, "a further pass of change %s skips targets", change);
        for (LoggedBuild build : skippingPasses) {
            for (ReusedPass reused : build.reusedPasses) {
                requireTrue(
                        voidIndexes.getOrDefault(reused.build(), Long.MAX_VALUE) >= decisionIndex,
                        "change %s lands although the pass of build %s is void",
                        change,
                        reused.build());
            }
        }
    }

    void removeChange(LoggedChange change) {
        passesByHead.remove(change);
        voidIndexesByHead.remove(change);
    }

    private void checkSource(LoggedBuild build, Pass pass) {
        LoggedBuild source = pass.build;
        requireTrue(
                build.head.finishedBuilds.contains(source)
                        && !voidIndexesByHead.getOrDefault(build.head, Map.of()).containsKey(source.id)
                        && source.jobs.equals(state.jobs.selectJobs(build.head)),
                "build %s reuses the void pass of build %s",
                build,
                source);
        requireTrue(
                source.result == BuildResult.PASSED
                        || (source.result == BuildResult.FAILED && !source.failedTargets.isEmpty())
                        || source.passedJobs.contains(pass.job),
                "build %s may skip the cause for which build %s has not passed",
                build,
                source);
    }

    private void checkTrees(LoggedBuild build, LoggedBuild source, List<String> targets) {
        Set<LoggedChange> tree = new HashSet<>(build.included);
        tree.addAll(state.landedChanges.subList(source.mainlineLength, state.landedChanges.size()));
        for (String target : targets) {
            requireTrue(
                    selectChanges(tree, target).equals(selectChanges(source.included, target)),
                    "build %s skips target %s, on which build %s had other changes",
                    build,
                    target,
                    source);
        }
        requireTrue(
                source.included.stream().noneMatch(ReuseCheck::affectsAllTargets),
                "build %s reuses build %s, whose tree has a change on all targets",
                build,
                source);
        PassReuseMode mode = state.cluster.passReuseByQueue.getOrDefault(
                state.name, hasAllSettings ? PassReuseMode.STRICT : PassReuseMode.TRUSTED);
        requireTrue(
                mode == PassReuseMode.TRUSTED || (mode == PassReuseMode.STRICT && tree.containsAll(source.included)),
                "pass_reuse is %s, so build %s must not trust the tree of build %s",
                mode,
                build,
                source);
    }

    private void addPass(LoggedBuild build, @Nullable String job, String worker, @Nullable List<String> targets) {
        if (targets != null && !build.isGroup && build.head != state.mainline && build.head.isPending()) {
            passesByHead
                    .computeIfAbsent(build.head, unused -> new ArrayList<>())
                    .add(new Pass(build, job, WorkerSession.createWorkerKey(worker, job), Set.copyOf(targets)));
        }
    }

    private void voidPasses(Predicate<Pass> filter) {
        passesByHead.values().stream()
                .flatMap(List::stream)
                .filter(filter)
                .forEach(pass -> voidBuild(pass.build.head, pass.build.id));
    }

    private void voidBuild(LoggedChange head, String buildId) {
        voidIndexesByHead.computeIfAbsent(head, unused -> new HashMap<>()).putIfAbsent(buildId, (long)
                state.cluster.eventCount);
    }

    private static Set<LoggedChange> selectChanges(Set<LoggedChange> changes, String target) {
        return changes.stream().filter(change -> change.affectsTarget(target)).collect(Collectors.toSet());
    }

    private static boolean affectsAllTargets(LoggedChange change) {
        return change.targets.contains(ChangeSpec.ALL_TARGETS);
    }
}
