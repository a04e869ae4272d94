package io.mergeq.coordinator.ci;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.RunRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps a run that the CI does not start from blocking its build. The CI may still start it, so an adopted run takes over its branch and
 * its slot, and a replacement needs a slot of its own.
 */
final class OverdueRunReplacer {
    private final CiQueue queue;
    private final RunTracker tracker;

    /** The commit of the run that this leader has replaced last. */
    private String replacedCommit = "";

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
            replacedCommit = Objects.requireNonNull(run.ciBranch()).commit();
            commands.add(new Command.PreemptBuild(run.spec().id()));
        });
        return commands;
    }

    /** While a replaced run is still unreported, no other is replaced. A CI that is down, or lacks a check, thus costs one further slot. */
    private Optional<RunRecord> findLostRun(CiQueueState state) {
        long maxDelayMs = tracker.computeMaxReportDelayMs();
        boolean hasReplacedRun =
                tracker.mapRuns(runs -> runs.anyMatch(run -> run.run.commit().equals(replacedCommit)
                        && run.getRecord().cancelReason() != null
                        && run.findUnreportedDurationMs().isPresent()));
        List<RunRecord> candidates = tracker.mapRuns(
                runs -> runs.filter(run -> run.findUnreportedDurationMs().orElse(-1) >= maxDelayMs)
                        .map(TrackedRun::getRecord)
                        .filter(run -> run.cancelReason() == null && isTransferable(run, state))
                        .toList());
        if (hasReplacedRun || candidates.isEmpty()) {
            return Optional.empty();
        }
        Set<BuildId> trialIds = readTrialIds();
        return candidates.stream()
                .filter(run -> !trialIds.contains(run.spec().build()))
                .findFirst();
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
