package io.mergeq.coordinator.ci;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.RunRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run that the CI does not start from blocking its build. The CI may still start it, so an adopted run takes over its branch and
 * its slot, and a replacement needs a slot of its own.
 */
final class OverdueRunReplacer {
    private final CiQueue queue;
    private final RunTracker tracker;

    /** The open builds of which this leader has replaced a run. A CI that ignores a tree would ignore each replacement too. */
    private final Set<BuildId> replacedBuildIds = new HashSet<>();

    /** The branch of the run that this leader has replaced last. */
    private @Nullable CiBranch replacedBranch;

    OverdueRunReplacer(CiQueue queue, RunTracker tracker) {
        this.queue = queue;
        this.tracker = tracker;
    }

    /** Returns the commands that end the overdue runs that are cancelling, and that cancel one whose push the CI has probably lost. */
    List<Command> listCommands(CiQueueState state, long nowMs) {
        List<Command> commands =
                new ArrayList<>(tracker.mapRuns(runs -> runs.filter(run -> isTransferable(run.getRecord(), state)
                                && run.getRecord().cancelReason() != null
                                && run.findDelay(nowMs).isPresent())
                        .map(run -> new Command.FinishCiRun(
                                run.getId(),
                                BuildReport.of(BuildResult.CANCELLED),
                                /* hasBranch= */ true,
                                /* keepsSlot= */ true))
                        .toList()));
        findLostRun(state).ifPresent(run -> {
            replacedBranch = run.ciBranch();
            replacedBuildIds.retainAll(queue.readState((view, inputs) -> replacedBuildIds.stream()
                    .filter(id -> view.getLedger().findChargedBuild(id) != null)
                    .collect(Collectors.toSet())));
            replacedBuildIds.add(run.spec().build());
            commands.add(new Command.PreemptBuild(run.spec().id()));
        });
        return commands;
    }

    private Optional<RunRecord> findLostRun(CiQueueState state) {
        long maxDelayMs = tracker.computeMaxReportDelayMs();
        List<RunRecord> candidates = tracker.mapRuns(
                runs -> runs.filter(run -> run.findUnreportedDurationMs().orElse(-1) >= maxDelayMs)
                        .map(TrackedRun::getRecord)
                        .filter(run -> run.cancelReason() == null && isTransferable(run, state))
                        .filter(run -> !replacedBuildIds.contains(run.spec().build()))
                        .toList());
        if (candidates.isEmpty() || awaitsReport()) {
            return Optional.empty();
        }
        Set<BuildId> trialIds = readTrialIds();
        return candidates.stream()
                .filter(run -> !trialIds.contains(run.spec().build()))
                .findFirst();
    }

    /**
     * Returns whether the CI has reported neither the replaced run nor a later one with its checks. No other is replaced meanwhile, so a CI
     * that is down, or lacks a check, costs one further slot under each leader.
     */
    private boolean awaitsReport() {
        CiBranch branch = replacedBranch;
        return branch != null
                && !tracker.hasReportedLaterPush(branch)
                && tracker.mapRuns(runs -> runs.anyMatch(run -> run.run.commit().equals(branch.commit())
                        && run.findUnreportedDurationMs().isPresent()));
    }

    /** A trial of {@code mergeq connect --check} decides nothing, and that command names its run. */
    private Set<BuildId> readTrialIds() {
        return queue.readState((view, inputs) -> view.getAttribution().getRunningChecks().stream()
                .filter(check -> check.purpose() == AttributionCheck.Purpose.CI_TEST)
                .map(AttributionCheck::build)
                .collect(Collectors.toSet()));
    }

    /** An adopted run has no push number, so it would keep its slot even if its push turned out not to have taken effect. */
    private static boolean isTransferable(RunRecord run, CiQueueState state) {
        return !run.spec().isAdopted()
                && Objects.requireNonNull(run.ciBranch()).pushNumber()
                        <= state.ledger().confirmedPushNumber();
    }
}
