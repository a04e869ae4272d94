package io.mergeq.cli.verify;

import static io.mergeq.cli.verify.CheckException.requireRecords;
import static io.mergeq.cli.verify.CheckException.requireTrue;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeMultiset;
import com.google.common.collect.TreeRangeSet;
import io.mergeq.api.ChangeState;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.cli.verify.EventIndex.BuildEvents;
import io.mergeq.cli.verify.EventIndex.ChangeEvents;
import io.mergeq.core.ChangeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * P2, P3, P5 and P6 as the workers recorded them. The verdicts compare workers' clocks only with each other, and relate
 * them to the log through its order.
 */
final class WorkerCheck {
    private static final long MAX_REFUND_DELAY_MS = 5_000;
    /** How long after its end a fault may still delay reports: a keepalive timeout and an election. */
    private static final long RECOVERY_MS = 15_000;

    private record FundedRun(BuildRun run, BuildEvents events) {}

    private record PathKey(String kind, List<String> tree) {}

    private final RunRecords records;
    private final long toleranceMs;
    private final List<FundedRun> fundedRuns = new ArrayList<>();
    private final Map<String, BuildRun> runsByBuild = new HashMap<>();

    WorkerCheck(RunRecords records, long toleranceMs) {
        this.records = records;
        this.toleranceMs = toleranceMs;
        for (BuildRun run : records.activity().runs()) {
            runsByBuild.putIfAbsent(run.build(), run);
            records.log().findBuild(run.build()).ifPresent(events -> fundedRuns.add(new FundedRun(run, events)));
        }
    }

    String checkResults() {
        for (BuildEvents build : records.log().getBuilds()) {
            if ("passed".equals(build.result) || "failed".equals(build.result)) {
                checkResult(build);
            }
        }
        List<LogEntry> landings = records.log().listLandings();
        landings.forEach(entry -> checkLandedTree((LogEvent.ChangeLanded) entry.event()));
        requireAllWorkers();
        return "each of " + landings.size() + " landings has a build that a worker ran and passed on that tree";
    }

    /**
     * Builds that run at once were all charged when the newest of them was funded. The budget of that moment therefore
     * bounds their number, and none of them may have been released before it.
     */
    String checkBudget() {
        PriorityQueue<FundedRun> running = new PriorityQueue<>(
                Comparator.comparingLong(funded -> funded.run().endMs()));
        TreeMultiset<BuildEvents> byFunding =
                TreeMultiset.create(Comparator.comparingLong(build -> build.fundedCursor));
        TreeMultiset<BuildEvents> byRelease =
                TreeMultiset.create(Comparator.comparingLong(build -> build.releasedCursor));
        int maxRunningCount = 0;
        for (FundedRun started : fundedRuns) {
            if (!isEndKnown(started.run())) {
                continue;
            }
            running.add(started);
            byFunding.add(started.events());
            byRelease.add(started.events());
            while (!running.isEmpty()
                    && !isRunningAt(running.element().run(), started.run().startMs())) {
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
        requireAllWorkers();
        return "at most " + maxRunningCount + " builds ran at once, and none ran after the release of its slot";
    }

    /** A slot was still charged when any build that was released before it stopped, which bounds its delay from below. */
    String checkRefunds() {
        long latestStopMs = 0;
        long maxDelayMs = 0;
        RangeSet<Long> healthyTime = TreeRangeSet.create(List.of(Range.<Long>all()));
        records.faults()
                .forEach(fault -> healthyTime.remove(Range.closed(fault.startMs(), fault.endMs() + RECOVERY_MS)));
        for (FundedRun funded : fundedRuns.stream()
                .sorted(Comparator.comparingLong(funded -> funded.events().releasedCursor))
                .toList()) {
            BuildRun run = funded.run();
            requireTrue(
                    !"cancelled".equals(run.result()) || funded.events().cancelCursor != EventIndex.NEVER,
                    "build %s stopped as cancelled without a request",
                    run.build());
            requireTrue(
                    funded.events().releasedCursor != EventIndex.NEVER || !records.hasEnded(),
                    "the slot of build %s was never released",
                    run.build());
            if (funded.events().isReleasedByReportOf(run)) {
                latestStopMs = Math.max(latestStopMs, run.endMs());
                long delayMs = healthyTime.subRangeSet(Range.closed(run.endMs(), latestStopMs)).asRanges().stream()
                                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                                .sum()
                        - toleranceMs;
                requireTrue(
                        delayMs <= MAX_REFUND_DELAY_MS || records.faults().isEmpty(),
                        "build %s held its slot for %d ms without a fault after it stopped",
                        run.build(),
                        delayMs);
                maxDelayMs = Math.max(maxDelayMs, delayMs);
            }
        }
        requireAllWorkers();
        requireRecords(
                maxDelayMs <= MAX_REFUND_DELAY_MS,
                "a slot was released " + maxDelayMs + " ms late, and there is no fault log to explain it");
        return "stopped builds released their slots in order, within " + MAX_REFUND_DELAY_MS + " ms outside faults";
    }

    String checkStarts() {
        Set<String> startedBuilds = new HashSet<>();
        for (BuildRun run : records.activity().runs()) {
            requireTrue(startedBuilds.add(run.build()), "build %s started twice", run.build());
            requireTrue(
                    records.log()
                            .findBuild(run.build())
                            .filter(build -> run.session().equals(build.funding.session()))
                            .isPresent(),
                    "build %s started in session %s, for which the log does not fund it",
                    run.build(),
                    run.session());
        }
        Map<PathKey, List<FundedRun>> runningByPath = new HashMap<>();
        for (FundedRun started : fundedRuns) {
            List<FundedRun> running = runningByPath.computeIfAbsent(
                    new PathKey(started.run().kind(), started.run().tree()), unused -> new ArrayList<>());
            running.removeIf(other -> !isRunningAt(other.run(), started.run().startMs()));
            for (FundedRun other : running) {
                requireTrue(
                        Math.min(other.events().cancelCursor, started.events().cancelCursor)
                                < Math.max(other.events().fundedCursor, started.events().fundedCursor),
                        "builds %s and %s run the same tree at once, and neither replaces the other",
                        other.run().build(),
                        started.run().build());
            }
            running.add(started);
        }
        requireAllWorkers();
        return "each of " + startedBuilds.size() + " builds started once, where it was funded, and duplicated no other";
    }

    private void checkResult(BuildEvents build) {
        LogEvent.BuildFunded funding = build.funding;
        BuildRun run = runsByBuild.get(funding.build());
        if (run == null || run.result() == null) {
            requireTrue(
                    !records.hasEnded() || !isWorkerRecorded(build),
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
        BuildRun run = runsByBuild.get(landed.build());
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

    private boolean isRunningAt(BuildRun run, long timeMs) {
        return isEndKnown(run) && run.endMs() > timeMs + toleranceMs;
    }

    /** The logs of a busy cluster's workers are read at different times, so a stop may just not have been read. */
    private boolean isEndKnown(BuildRun run) {
        return run.isEndKnown() && (records.hasEnded() || run.result() != null);
    }

    private boolean isWorkerRecorded(BuildEvents build) {
        return records.activity().recordedWorkers().contains(build.funding.worker());
    }

    private void requireAllWorkers() {
        List<String> names = records.log().getBuilds().stream()
                .filter(build -> !isWorkerRecorded(build))
                .map(build -> String.valueOf(build.funding.worker()))
                .distinct()
                .sorted()
                .toList();
        requireRecords(
                names.isEmpty(),
                "the activity logs of %d workers are missing or have gaps, including %s"
                        .formatted(names.size(), names.stream().limit(3).toList()));
    }
}
