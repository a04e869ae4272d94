package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** P6. It also ensures that every build id that the other checks resolve holds a slot. */
final class SlotCheck implements PromiseCheck {
    private final LogState state;

    SlotCheck(LogState state) {
        this.state = state;
    }

    @Override
    public Promise getPromise() {
        return new Promise("P6", "Every slot is released exactly once, and no build is a duplicate");
    }

    @Override
    public void onEvent(LogEvent event) {
        if (event instanceof LogEvent.BuildFunded funded) {
            requireTrue(state.cluster.usedBuildIds.add(funded.build()), "build id %s is reused", funded.build());
        } else if (event instanceof LogEvent.BuildCancelRequested request) {
            requireCharged(request.build());
        } else if (event instanceof LogEvent.BuildFinished finished) {
            requireCharged(finished.build());
        } else if (event instanceof LogEvent.JobStarted started) {
            requireTrue(state.cluster.usedBuildIds.add(started.run()), "build id %s is reused", started.run());
            requireCharged(started.build());
            LoggedBuild build = state.getChargedBuild(started.build());
            requireTrue(
                    build.cancelRequestedAtS == null && !build.runningJobs.containsKey(started.job()),
                    "run %s is a duplicate, or its build is cancelling",
                    started.run());
        } else if (event instanceof LogEvent.RunAdopted adopted) {
            requireTrue(state.cluster.usedBuildIds.add(adopted.run()), "build id %s is reused", adopted.run());
        } else if (event instanceof LogEvent.JobCancelRequested request) {
            requireChargedRun(request.run());
        } else if (event instanceof LogEvent.JobFinished finished) {
            requireChargedRun(finished.run());
        }
    }

    @Override
    public void onBuildFunded(LoggedBuild build) {
        List<LoggedBuild> others = streamSamePathBuilds(build)
                .filter(other -> other.kind == build.kind)
                .filter(other -> !state.cluster.partialPathIds.contains(build.id)
                        && !state.cluster.partialPathIds.contains(other.id))
                .toList();
        requireTrue(
                build.kind == BuildKind.MAINLINE_CHECK
                        || others.size() < (build.kind == BuildKind.HEDGE ? BuildKind.MAX_HEDGES : 1),
                "build %s duplicates %s",
                build,
                others.isEmpty() ? "" : others.get(0));
    }

    @Override
    public void onBuildFinished(LoggedBuild build, BuildResult result, List<String> failedTargets) {
        requireTrue(
                result != BuildResult.CANCELLED || build.cancelRequestedAtS != null,
                "build %s is cancelled without a request",
                build);
    }

    @Override
    public void onLogEnd() {
        requireTrue(
                state.chargedBuilds.isEmpty(),
                "%d slots were never released, including those of %s",
                state.chargedBuilds.size(),
                state.chargedBuilds.keySet().stream().limit(3).toList());
        requireTrue(
                state.jobs.chargedRuns.isEmpty(),
                "the slots of runs %s were never released",
                state.jobs.chargedRuns.keySet());
    }

    private void requireChargedRun(String runId) {
        requireTrue(state.jobs.chargedRuns.containsKey(runId), "run %s holds no slot", runId);
    }

    private void requireCharged(String buildId) {
        requireTrue(state.chargedBuilds.containsKey(buildId), "build %s holds no slot", buildId);
    }

    private Stream<LoggedBuild> streamSamePathBuilds(LoggedBuild funded) {
        if (!funded.isGroup) {
            return funded.head.runningBuilds.stream().filter(other -> haveSamePath(funded, other));
        }
        Set<String> memberIds = collectUndecidedIds(funded.members);
        return state.chargedBuilds.values().stream()
                .filter(other -> other.isGroup
                        && other.cancelRequestedAtS == null
                        && other.members.stream().anyMatch(member -> member.id.equals(funded.head.id))
                        && collectUndecidedIds(other.members).equals(memberIds)
                        && collectUndecidedIds(other.included).equals(collectUndecidedIds(funded.included)));
    }

    private Set<String> collectUndecidedIds(Collection<LoggedChange> changes) {
        return changes.stream()
                .filter(state::isUndecided)
                .map(change -> change.id)
                .collect(Collectors.toSet());
    }

    private static boolean haveSamePath(LoggedBuild funded, LoggedBuild running) {
        return running.included.containsAll(funded.included) && Collections.disjoint(running.included, funded.excluded);
    }
}
