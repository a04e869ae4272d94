package io.mergeq.verification.cluster;

import static io.mergeq.verification.cluster.CheckException.requireTrue;

import io.mergeq.core.model.BuildKind;
import io.mergeq.verification.cluster.WorkerRuns.FundedRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** P6 as the workers recorded it. */
record WorkerStartCheck(RunRecords records, WorkerRuns runs) {
    private record PathKey(
            String kind,
            List<String> tree,
            @Nullable List<String> members,
            @Nullable String job) {}

    String checkStarts() {
        Set<String> startedBuilds = new HashSet<>();
        Set<BuildRun> discardedRuns = runs.findDiscardedRuns().keySet();
        for (BuildRun run : records.activity().runs()) {
            requireTrue(startedBuilds.add(run.build()), "build %s started twice", run.build());
            requireTrue(
                    discardedRuns.contains(run)
                            || records.log()
                                    .findBuild(run.build())
                                    .filter(build -> run.session().equals(build.funding.session()))
                                    .isPresent(),
                    "build %s started in session %s, for which the log does not fund it",
                    run.build(),
                    run.session());
        }
        Map<PathKey, List<FundedRun>> runningByPath = new HashMap<>();
        for (FundedRun started : runs.getFundedRuns()) {
            // Checks of the mainline have no path, and differ in their targets, worker or time.
            if (started.run().tree().isEmpty()) {
                continue;
            }
            List<FundedRun> running = runningByPath.computeIfAbsent(
                    new PathKey(
                            started.run().kind(),
                            started.run().tree(),
                            started.events().funding.members(),
                            started.events().job),
                    unused -> new ArrayList<>());
            running.removeIf(
                    other -> !runs.isRunningAt(other.run(), started.run().startMs()));
            List<String> concurrentBuilds = running.stream()
                    .filter(other -> Math.min(other.events().cancelCursor, started.events().cancelCursor)
                            >= Math.max(other.events().fundedCursor, started.events().fundedCursor))
                    .map(other -> other.run().build())
                    .toList();
            requireTrue(
                    concurrentBuilds.size() < (started.run().kind().equals("hedge") ? BuildKind.MAX_HEDGES : 1),
                    "builds %s and %s run the same tree at once, and neither replaces the other",
                    String.join(", ", concurrentBuilds),
                    started.run().build());
            running.add(started);
        }
        runs.requireAllWorkers();
        return "each of " + startedBuilds.size() + " builds started once, where it was funded, and duplicated no other";
    }
}
