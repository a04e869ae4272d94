package io.mergeq.verification.cluster;

import static io.mergeq.verification.cluster.CheckException.requireTrue;

import com.google.common.collect.TreeMultiset;
import io.mergeq.verification.cluster.EventIndex.BuildEvents;
import io.mergeq.verification.cluster.WorkerRuns.FundedRun;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;

/** P3 as the workers recorded it. */
record WorkerBudgetCheck(WorkerRuns runs) {

    /**
     * Builds that run at once were all charged when the newest of them was funded. The budget of that moment therefore
     * bounds their number, and none of them may have been released before it.
     */
    String checkBudget() {
        PriorityQueue<FundedRun> running =
                new PriorityQueue<>(Comparator.comparingLong(funded -> runs.getEndMs(funded.run())));
        TreeMultiset<BuildEvents> byFunding =
                TreeMultiset.create(Comparator.comparingLong(build -> build.fundedCursor));
        TreeMultiset<BuildEvents> byRelease =
                TreeMultiset.create(Comparator.comparingLong(build -> build.releasedCursor));
        int maxRunningCount = 0;
        for (FundedRun started : runs.getFundedRuns()) {
            if (!started.run().isEndKnown()) {
                continue;
            }
            running.add(started);
            byFunding.add(started.events());
            byRelease.add(started.events());
            while (!running.isEmpty()
                    && !runs.isRunningAt(running.element().run(), started.run().startMs())) {
                BuildEvents stopped = running.remove().events();
                byFunding.remove(stopped);
                byRelease.remove(stopped);
            }
            if (!running.isEmpty()) {
                BuildEvents newest = byFunding.elementSet().last();
                BuildEvents firstReleased = byRelease.elementSet().first();
                requireTrue(
                        running.size() <= newest.budget,
                        "%d builds run at time_ms %d, with a budget of %d",
                        running.size(),
                        started.run().startMs(),
                        newest.budget);
                requireTrue(
                        firstReleased.releasedCursor > newest.fundedCursor,
                        "build %s still runs at time_ms %d, after event %d released its slot",
                        firstReleased.funding.build(),
                        started.run().startMs(),
                        firstReleased.releasedCursor);
                maxRunningCount = Math.max(maxRunningCount, running.size());
            }
        }
        checkEpochsAreDisjoint();
        runs.requireAllWorkers();
        return "at most " + maxRunningCount + " builds ran at once, and none ran after the release of its slot";
    }

    /** A build whose funding a restore discarded holds no slot afterwards, so it must stop before the next epoch builds. */
    private void checkEpochsAreDisjoint() {
        Map<EventIndex.Restore, Optional<BuildRun>> firstRuns = new HashMap<>();
        runs.findDiscardedRuns()
                .forEach((run, restore) -> firstRuns
                        .computeIfAbsent(restore, this::findFirstRunAfter)
                        .ifPresent(first -> requireTrue(
                                !runs.isRunningAt(run, first.startMs()),
                                "build %s still runs at time_ms %d, after the restore at event %d discarded its slot",
                                run.build(),
                                first.startMs(),
                                restore.cursor())));
    }

    private Optional<BuildRun> findFirstRunAfter(EventIndex.Restore restore) {
        return runs.getFundedRuns().stream()
                .filter(funded -> funded.events().fundedCursor > restore.cursor())
                .map(FundedRun::run)
                .findFirst();
    }
}
