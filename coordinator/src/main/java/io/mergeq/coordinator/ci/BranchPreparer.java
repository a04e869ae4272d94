package io.mergeq.coordinator.ci;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.state.Run;
import io.mergeq.git.GitException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the commits of the runs that are still to be pushed, and finishes the runs that can have none. */
final class BranchPreparer {
    /** The planner replaces a lost build at once, so an error that persists would otherwise be repeated without a pause. */
    private static final long LOSS_DELAY_MS = 5_000;

    private record Entry(BranchRemote.Preparation preparation, long reportAtMs) {}

    private final CiQueue queue;
    private final BranchRemote remote;
    private final PushMonitor outages;
    private final Map<BuildId, Entry> entries = new HashMap<>();

    BranchPreparer(CiQueue queue, BranchRemote remote, PushMonitor outages) {
        this.outages = outages;
        this.queue = queue;
        this.remote = remote;
    }

    /** Returns the time from which {@link #prepareBranches} has work for {@code runs}, or {@link CiStep#IDLE}. */
    long getDueAtMs(List<RunRecord> runs, long nowMs) {
        return runs.stream()
                .map(run -> entries.get(run.spec().id()))
                .mapToLong(entry -> entry == null ? nowMs : entry.reportAtMs)
                .min()
                .orElse(CiStep.IDLE);
    }

    /** Returns the branches of the first {@code maxCount} of {@code runs} that have one. */
    List<CiBranch> prepareBranches(List<RunRecord> runs, int maxCount, long nowMs) throws GitException {
        entries.keySet().retainAll(runs.stream().map(run -> run.spec().id()).collect(Collectors.toSet()));
        List<RunRecord> dueRuns = runs.stream()
                .filter(run -> getDueAtMs(List.of(run), nowMs) <= nowMs)
                .limit(maxCount)
                .toList();
        for (BuildRequest request : readRequests(dueRuns.stream()
                .map(run -> run.spec().id())
                .filter(id -> !entries.containsKey(id))
                .toList())) {
            outages.recordAttempt();
            BranchRemote.Preparation preparation = remote.prepareBranch(request);
            outages.recordProgress();
            boolean isLost = preparation instanceof BranchRemote.Refused refused
                    && !refused.report().result().isConclusive();
            entries.put(request.id(), new Entry(preparation, isLost ? nowMs + LOSS_DELAY_MS : nowMs));
        }
        List<CiBranch> branches = new ArrayList<>();
        List<Command> reports = new ArrayList<>();
        for (RunRecord run : dueRuns) {
            Entry entry = entries.get(run.spec().id());
            if (entry != null && entry.preparation instanceof BranchRemote.Prepared prepared) {
                branches.add(prepared.branch());
            } else if (entry != null && entry.reportAtMs <= nowMs) {
                reports.add(CiReports.createFinish(run, ((BranchRemote.Refused) entry.preparation).report()));
            }
        }
        CiReports.commitReports(queue, reports);
        return branches;
    }

    private List<BuildRequest> readRequests(List<BuildId> ids) {
        return queue.readState((view, inputs) -> ids.stream()
                .flatMap(id -> Stream.ofNullable(view.getCluster().getLedger().findRun(id)))
                .filter(Run::isRunning)
                .map(inputs::createRequest)
                .toList());
    }
}
