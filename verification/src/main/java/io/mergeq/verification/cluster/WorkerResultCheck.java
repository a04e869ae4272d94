package io.mergeq.verification.cluster;

import static io.mergeq.verification.cluster.CheckException.requireTrue;

import com.google.common.collect.Iterables;
import io.mergeq.api.ChangeState;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.verification.cluster.EventIndex.BuildEvents;
import io.mergeq.verification.cluster.EventIndex.ChangeEvents;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** P2 as the workers recorded it. */
record WorkerResultCheck(RunRecords records, WorkerRuns runs) {

    String checkResults() {
        for (BuildEvents build : records.log().getBuilds()) {
            if ("passed".equals(build.result) || "failed".equals(build.result)) {
                checkResult(build);
            }
        }
        List<LogEntry> landings = records.log().listLandings();
        landings.forEach(entry -> checkLandedTree((LogEvent.ChangeLanded) entry.event()));
        runs.requireAllWorkers();
        long ciCount = landings.stream()
                .map(entry -> records.log().getPassedRun(((LogEvent.ChangeLanded) entry.event()).build()))
                .filter(run -> records.log()
                        .findBuild(run)
                        .filter(WorkerRuns::isOnTeamCi)
                        .isPresent())
                .count();
        return "each of " + (landings.size() - ciCount)
                + " landings has a build that a worker ran and passed on that tree"
                + (ciCount == 0 ? "" : "; " + ciCount + " more passed on the team's CI, which only the log records");
    }

    private void checkResult(BuildEvents build) {
        LogEvent.BuildFunded funding = build.funding;
        BuildRun run = runs.findRun(funding.build());
        if (run == null || run.result() == null) {
            requireTrue(
                    !records.hasEnded() || !runs.isWorkerRecorded(build),
                    "build %s is %s in the log, but %s did not complete it",
                    funding.build(),
                    build.result,
                    funding.worker());
            return;
        }
        requireTrue(
                run.result().equals(build.result),
                "build %s is %s in the log, but %s on its worker",
                run.build(),
                build.result,
                run.result());
        Set<String> tree = Set.copyOf(run.tree());
        requireTrue(
                (funding.members() == null
                                ? funding.head().equals(Iterables.getLast(run.tree(), ChangeId.MAINLINE.value()))
                                : tree.containsAll(funding.members()))
                        && tree.containsAll(funding.assumesLanded())
                        && Collections.disjoint(tree, funding.assumesNotLanded()),
                "build %s ran the tree %s, which differs from its funded path",
                run.build(),
                run.tree());
    }

    private void checkLandedTree(LogEvent.ChangeLanded landed) {
        BuildRun run = runs.findRun(records.log().getPassedRun(landed.build()));
        if (run == null) {
            return;
        }
        List<String> groupMembers = records.log()
                .findBuild(run.build())
                .map(build -> build.funding.members())
                .orElse(List.of());
        long completionCursor = Stream.concat(Stream.of(landed.change()), groupMembers.stream())
                .mapToLong(id -> records.log().getChange(id).finalCursor)
                .max()
                .orElseThrow();
        for (String id : run.tree()) {
            ChangeEvents treeChange = records.log().getChange(id);
            requireTrue(
                    treeChange.state == ChangeState.LANDED && treeChange.finalCursor <= completionCursor,
                    "change %s landed from build %s, whose tree has %s, which had not landed",
                    landed.change(),
                    landed.build(),
                    id);
        }
    }
}
