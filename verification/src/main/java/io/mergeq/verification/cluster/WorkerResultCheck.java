package io.mergeq.verification.cluster;

import static io.mergeq.verification.cluster.CheckException.requireTrue;

import com.google.common.collect.Iterables;
import io.mergeq.api.ChangeState;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.verification.cluster.EventIndex.BuildEvents;
import io.mergeq.verification.cluster.EventIndex.ChangeEvents;
import java.util.Collections;
import java.util.List;
import java.util.Set;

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
        return "each of " + landings.size() + " landings has a build that a worker ran and passed on that tree";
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
                funding.head().equals(Iterables.getLast(run.tree(), ChangeId.MAINLINE.value()))
                        && tree.containsAll(funding.assumesLanded())
                        && Collections.disjoint(tree, funding.assumesNotLanded()),
                "build %s ran the tree %s, which differs from its funded path",
                run.build(),
                run.tree());
    }

    private void checkLandedTree(LogEvent.ChangeLanded landed) {
        BuildRun run = runs.findRun(records.log().getPassedRun(landed.build()));
        for (String id : run == null ? List.<String>of() : run.tree()) {
            ChangeEvents member = records.log().getChange(id);
            requireTrue(
                    member.state == ChangeState.LANDED
                            && member.finalCursor <= records.log().getChange(landed.change()).finalCursor,
                    "change %s landed from build %s, whose tree has %s, which had not landed",
                    landed.change(),
                    landed.build(),
                    id);
        }
    }
}
