package io.mergeq.core.managers;

import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_BUILD;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.CiRefutation;
import io.mergeq.core.model.CiStart;
import io.mergeq.core.model.ReportedFailure;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SlotLedger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Applies the commands about one queue's runs on the team's CI, which have no session and no lease. */
final class CiRunManager {
    private static final String ADOPTED_JOB = "(adopted)";

    private final QueueManagers queue;
    private final QueueState state;
    private final SlotLedger ledger;

    CiRunManager(QueueManagers queue) {
        this.queue = queue;
        this.state = queue.state;
        this.ledger = state.ledger;
    }

    /** Records that entries of {@code state} may have been lost, so that the remote may have branches that hold no slot. */
    static void requireAdoption(QueueState state) {
        SlotLedger ledger = state.ledger;
        ledger.setCi(ledger.getCi()
                .withAdoption(ledger.getJobs().usesTeamCi() ? CiLedger.Adoption.BLOCKING : CiLedger.Adoption.PENDING));
    }

    void recordBranches(Command.RecordCiBranches command) throws CommandRejectedException {
        CiLedger ci = ledger.getCi();
        if (ci.adoption() != CiLedger.Adoption.DONE) {
            throw new CommandRejectedException(INVALID_ARGUMENT, "the existing branches have not been adopted");
        }
        long pushNumber = ci.pushCount() + 1;
        for (CiBranch branch : command.branches()) {
            Run run = requireRun(branch.id());
            if (branch.pushNumber() != pushNumber) {
                throw new CommandRejectedException(
                        INVALID_ARGUMENT, "pushNumber must be " + pushNumber + ", got " + branch.pushNumber());
            } else if (!run.isRunning() || run.getRecord().ciBranch() != null) {
                throw new CommandRejectedException(
                        INVALID_ARGUMENT, "run " + run.getId() + " is cancelling, or already has a branch");
            }
        }
        for (CiBranch branch : command.branches()) {
            requireRun(branch.id()).recordCiBranch(branch);
        }
        ledger.setCi(ci.withPushes(pushNumber, ci.confirmedPushNumber()));
    }

    void confirmPush(long pushNumber) throws CommandRejectedException {
        CiLedger ci = ledger.getCi();
        if (pushNumber > ci.pushCount()) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT, "pushNumber must be at most " + ci.pushCount() + ", got " + pushNumber);
        }
        ledger.setCi(ci.withPushes(ci.pushCount(), Math.max(ci.confirmedPushNumber(), pushNumber)));
    }

    void adoptBranches(Command.AdoptCiBranches command) throws CommandRejectedException {
        if (ledger.getCi().adoption() == CiLedger.Adoption.DONE) {
            throw new CommandRejectedException(INVALID_ARGUMENT, "the branches have already been adopted");
        }
        Map<String, CiBranch> unknownBranches = new LinkedHashMap<>();
        command.branches().forEach(branch -> unknownBranches.put(branch.commit(), branch));
        List<Run> runs = ledger.listCiRuns();
        // Whoever pushed a recorded branch has deleted it only after the end of its run.
        List<Run> absentRuns = new ArrayList<>();
        for (Run run : runs) {
            CiBranch branch = run.getRecord().ciBranch();
            if (branch == null || unknownBranches.remove(branch.commit()) == null) {
                absentRuns.add(run);
            }
        }
        for (Run run : absentRuns) {
            // A run that is still to be pushed must wait if the adopted ones take its slot.
            if (run.getRecord().ciBranch() != null || !unknownBranches.isEmpty()) {
                releaseRun(run);
            }
        }
        unknownBranches.values().forEach(this::chargeBranch);
        ledger.setCi(ledger.getCi().withAdoption(CiLedger.Adoption.DONE));
    }

    void chargeReleasedBranch(CiBranch branch) throws CommandRejectedException {
        if (ledger.listCiRuns().stream()
                .map(run -> run.getRecord().ciBranch())
                .anyMatch(charged -> charged != null && charged.commit().equals(branch.commit()))) {
            throw new CommandRejectedException(INVALID_ARGUMENT, "commit " + branch.commit() + " already holds a slot");
        }
        chargeBranch(branch);
    }

    void setRefutations(List<CiRefutation> refutations) {
        ledger.setCi(ledger.getCi().withRefutations(refutations));
    }

    void setOutage(boolean hasOutage) {
        if (hasOutage == ledger.getCi().hasOutage()) {
            return;
        }
        ledger.setCi(ledger.getCi().withOutage(hasOutage));
        state.events.add(new MainlineEvent.CiOutageChanged(hasOutage));
        for (Run run : ledger.listCiRuns()) {
            if (hasOutage && run.getRecord().ciBranch() == null) {
                releaseRun(run);
            }
        }
    }

    /** Releases the slot of {@code run}. If its build is running, the job waits for another run. */
    private void releaseRun(Run run) {
        queue.builds.repeatRun(run);
        queue.finishRun(
                run,
                BuildReport.of(BuildResult.CANCELLED),
                /* mayBeCausedByBuild= */ false,
                /* isWorkerError= */ false);
    }

    void recordStart(Command.RecordCiStart command) throws CommandRejectedException {
        requireRun(command.run())
                .recordCiStart(
                        new CiStart(state.getTimeMs(), command.attemptCount()), command.url(), command.checkStates());
    }

    void finishRun(Command.FinishCiRun command) throws CommandRejectedException {
        Run run = requireRun(command.run());
        if (command.hasBranch() != (run.getRecord().ciBranch() != null)) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT, "hasBranch of run " + run.getId() + " must be " + !command.hasBranch());
        }
        RunRecord record = run.getRecord();
        BuildReport report = run.getSpec().isAdopted() ? BuildReport.of(BuildResult.CANCELLED) : command.report();
        if (report.result() == BuildResult.PASSED && !record.uploadedFailures().isEmpty()) {
            report = report.withTestResults(new TestResults(
                    record.uploadedFailures(), List.of(), /* isReusable= */ false, /* listsAllFailures= */ false));
        }
        queue.finishRun(
                run,
                report,
                /* mayBeCausedByBuild= */ report.result() != BuildResult.CANCELLED,
                /* isWorkerError= */ false);
        if (command.keepsSlot() && record.ciBranch() != null) {
            Run successor = chargeBranch(record.ciBranch());
            if (record.ciStart() != null) {
                successor.recordCiStart(record.ciStart(), record.url(), record.ciCheckStates());
            }
        }
    }

    void recordUpload(Command.RecordCiUpload command) throws CommandRejectedException {
        requireRun(command.run()).addUploadedFailures(command.tests());
    }

    void recordLateFailures(Command.ReportLateFailures command) throws CommandRejectedException {
        for (Build build : state.requirePendingOrHeldChange(command.change()).getConclusiveBuilds()) {
            String job = build.getRecord().findFailedJob(command.run());
            if (job != null && !build.isGroup()) {
                command.tests()
                        .forEach(test -> build.addReportedFailure(new ReportedFailure(test, job, state.getTimeMs())));
                return;
            }
        }
        throw new CommandRejectedException(
                UNKNOWN_BUILD, "run " + command.run() + " has failed no build of change " + command.change());
    }

    /** The run gets a new id, because that of {@code branch} may come from another cluster. */
    private Run chargeBranch(CiBranch branch) {
        BuildId id = new BuildId(state.cluster.nextBuildId++);
        WorkerSession session = WorkerSession.TEAM_CI;
        RunSpec spec = new RunSpec(
                id,
                id,
                ChangeId.MAINLINE,
                BuildKind.MAINLINE_CHECK,
                ADOPTED_JOB,
                session.id(),
                session.workerName(),
                state.getTimeMs());
        Run run = ledger.chargeSlot(
                new RunRecord(spec, CancelReason.PREEMPTED, null, null, branch.withPushNumber(0), null, List.of()));
        state.events.add(new QueueEvent.JobUpdated(run.getRecord()));
        return run;
    }

    private Run requireRun(BuildId id) throws CommandRejectedException {
        Run run = ledger.getCluster().findRun(id);
        if (run == null || run.getSpec().hasSession() || run.getLedger() != ledger) {
            throw new CommandRejectedException(UNKNOWN_BUILD, "run " + id + " holds no slot on the team's CI");
        }
        return run;
    }
}
