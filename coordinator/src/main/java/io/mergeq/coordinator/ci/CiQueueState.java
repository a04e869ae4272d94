package io.mergeq.coordinator.ci;

import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.state.Run;
import java.util.List;
import java.util.stream.Stream;

/**
 * An immutable copy of what the driver needs of its queue.
 *
 * @param runs the runs on the team's CI that hold slots, in order of their start
 */
record CiQueueState(
        long timeMs,
        long epoch,
        int rulesVersion,
        int queueCount,
        boolean usesTeamCi,
        boolean hasChanges,
        CiLedger ledger,
        List<RunRecord> runs) {
    static CiQueueState readState(CiQueue queue) {
        return queue.readState((view, inputs) -> new CiQueueState(
                view.getTimeMs(),
                view.getCluster().getEpoch(),
                view.getRulesVersion(),
                view.getCluster().getQueues().size(),
                view.getLedger().getJobs().usesTeamCi(),
                view.countPendingAndHeldChanges() > 0,
                view.getLedger().getCi(),
                view.getLedger().listCiRuns().stream().map(Run::getRecord).toList()));
    }

    Stream<CiBranch> streamBranches() {
        return runs.stream().flatMap(run -> Stream.ofNullable(run.ciBranch()));
    }
}
