package io.mergeq.protocol.storage;

import io.mergeq.core.Command;
import io.mergeq.core.CommandVisitor;
import io.mergeq.core.ControlVisitor;
import io.mergeq.core.MainlineCommand;
import io.mergeq.core.Rejection;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.queue.ChangeId;

/** Converts commands and their rejections to and from Protobuf messages. */
public final class CommandCodec {
    private CommandCodec() {}

    public static LogProto.Command encodeCommand(Command command) {
        var message = LogProto.Command.newBuilder();
        command.accept(new Encoder(message));
        return message.build();
    }

    public static Command decodeCommand(LogProto.Command message) {
        return switch (message.getTypeCase()) {
            case INITIALIZE_QUEUE ->
                new Command.InitializeQueue(message.getInitializeQueue().getBudget());
            case REQUIRE_PASSES ->
                new Command.RequirePasses(
                        new ChangeId(message.getRequirePasses().getChange()),
                        message.getRequirePasses().getPassCount());
            case ADVANCE_TIME -> new Command.AdvanceTime();
            case RAISE_RULES_VERSION -> new Command.RaiseRulesVersion(message.getRaiseRulesVersion());
            case SUBMIT_CHANGE -> new Command.SubmitChange(ChangeCodec.decodeSubmission(message.getSubmitChange()));
            case SUBMIT_BRANCH ->
                new Command.SubmitBranch(BranchSubmissionCodec.decodeSubmission(message.getSubmitBranch()));
            case CANCEL_CHANGE -> {
                var cancel = message.getCancelChange();
                yield new Command.CancelChange(
                        new ChangeId(cancel.getChange()), cancel.getActor(), cancel.getAdministrator());
            }
            case FUND_BUILD -> {
                var fund = message.getFundBuild();
                yield new Command.FundBuild(
                        new ChangeId(fund.getHead()),
                        EnumCodec.convertEnum(fund.getKind(), BuildKind.class),
                        ChangeCodec.decodeIds(fund.getAssumesNotLandedList()),
                        ChangeCodec.decodeIds(fund.getIncludedDependenciesList()));
            }
            case PREEMPT_BUILD ->
                new Command.PreemptBuild(new BuildId(message.getPreemptBuild().getBuildId()));
            case FINISH_BUILD -> {
                var finish = message.getFinishBuild();
                yield new Command.FinishBuild(
                        new BuildId(finish.getBuildId()),
                        new SessionId(finish.getSession()),
                        BuildCodec.decodeReport(finish.getReport()));
            }
            case FAIL_CHANGE -> {
                var fail = message.getFailChange();
                yield new Command.FailChange(
                        new ChangeId(fail.getChange()),
                        fail.hasConflictsWith() ? new ChangeId(fail.getConflictsWith()) : null,
                        ChangeCodec.decodeIds(fail.getConflictCandidatesList()));
            }
            case OPEN_SESSION -> {
                var open = message.getOpenSession();
                yield new Command.OpenSession(
                        new SessionId(open.getSession()), open.getWorkerName(), open.getSlotCount(), open.getLeaseMs());
            }
            case CLAIM_SESSION -> {
                var claim = message.getClaimSession();
                yield new Command.ClaimSession(
                        new SessionId(claim.getSession()), BuildCodec.decodeClaim(claim.getClaim()));
            }
            case SET_SESSION_SUSPECTED -> {
                var suspicion = message.getSetSessionSuspected();
                yield new Command.SetSessionSuspected(new SessionId(suspicion.getSession()), suspicion.getSuspected());
            }
            case CLOSE_SESSION -> {
                var close = message.getCloseSession();
                yield new Command.CloseSession(
                        new SessionId(close.getSession()), close.hasSilentSinceMs() ? close.getSilentSinceMs() : null);
            }
            case APPLY_CONTROL -> decodeControl(message.getApplyControl());
            case SET_BUDGET -> {
                var budget = message.getSetBudget();
                yield new Command.SetBudget(budget.getBudget(), budget.getActor());
            }
            case PAUSE_LANDING -> {
                var pause = message.getPauseLanding();
                yield new Command.PauseLanding(pause.getReason(), pause.getActor(), pause.getAllowUrgent());
            }
            case RESUME_LANDING ->
                new Command.ResumeLanding(message.getResumeLanding().getActor());
            case SET_WORKER_DRAINED -> {
                var drain = message.getSetWorkerDrained();
                yield new Command.SetWorkerDrained(drain.getWorkerName(), drain.getDrained(), drain.getActor());
            }
            case SET_CHANGE_URGENT -> {
                var urgency = message.getSetChangeUrgent();
                yield new Command.SetChangeUrgent(
                        new ChangeId(urgency.getChange()), urgency.getUrgent(), urgency.getActor());
            }
            case MAINLINE -> MainlineCommandCodec.decodeCommand(message.getMainline());
            case TYPE_NOT_SET ->
                throw new StoredFormatException("command has a type that this release does not support: fields "
                        + message.getUnknownFields().asMap().keySet());
        };
    }

    public static LogProto.Rejection encodeRejection(Rejection rejection) {
        return LogProto.Rejection.newBuilder()
                .setReason(EnumCodec.convertEnum(rejection.reason(), LogProto.Rejection.Reason.class))
                .setMessage(rejection.message())
                .build();
    }

    static LogProto.Command.ApplyControl encodeControl(Command.ApplyControl request) {
        return LogProto.Command.ApplyControl.newBuilder()
                .setControl(encodeCommand(request.control()))
                .setObservedVersion(request.observedVersion())
                .build();
    }

    static Command.ApplyControl decodeControl(LogProto.Command.ApplyControl message) {
        if (decodeCommand(message.getControl()) instanceof Command.Control control) {
            return new Command.ApplyControl(control, message.getObservedVersion());
        }
        throw new StoredFormatException("command " + message.getControl().getTypeCase() + " is not a control");
    }

    public static Rejection decodeRejection(LogProto.Rejection message) {
        return new Rejection(EnumCodec.convertEnum(message.getReason(), Rejection.Reason.class), message.getMessage());
    }

    private record Encoder(LogProto.Command.Builder message)
            implements CommandVisitor<RuntimeException>, ControlVisitor<RuntimeException> {
        @Override
        public void visit(Command.InitializeQueue initialize) {
            message.getInitializeQueueBuilder().setBudget(initialize.budget());
        }

        @Override
        public void visit(Command.RequirePasses requirement) {
            message.getRequirePassesBuilder()
                    .setChange(requirement.change().value())
                    .setPassCount(requirement.passCount());
        }

        @Override
        public void visit(Command.AdvanceTime advance) {
            message.setAdvanceTime(LogProto.Command.AdvanceTime.getDefaultInstance());
        }

        @Override
        public void visit(Command.RaiseRulesVersion raise) {
            message.setRaiseRulesVersion(raise.version());
        }

        @Override
        public void visit(Command.SubmitChange submit) {
            message.setSubmitChange(ChangeCodec.encodeSubmission(submit.submission()));
        }

        @Override
        public void visit(Command.SubmitBranch submit) {
            message.setSubmitBranch(BranchSubmissionCodec.encodeSubmission(submit.branch()));
        }

        @Override
        public void visit(Command.CancelChange cancel) {
            message.getCancelChangeBuilder()
                    .setChange(cancel.change().value())
                    .setActor(cancel.actor())
                    .setAdministrator(cancel.administrator());
        }

        @Override
        public void visit(Command.FundBuild fund) {
            message.getFundBuildBuilder()
                    .setHead(fund.head().value())
                    .setKind(EnumCodec.convertEnum(fund.kind(), TypesProto.BuildKind.class))
                    .addAllAssumesNotLanded(ChangeCodec.encodeIds(fund.assumesNotLanded()))
                    .addAllIncludedDependencies(ChangeCodec.encodeIds(fund.includedDependencies()));
        }

        @Override
        public void visit(Command.PreemptBuild preempt) {
            message.getPreemptBuildBuilder().setBuildId(preempt.build().value());
        }

        @Override
        public void visit(Command.FinishBuild finish) {
            message.getFinishBuildBuilder()
                    .setBuildId(finish.build().value())
                    .setSession(finish.session().value())
                    .setReport(BuildCodec.encodeReport(finish.report()));
        }

        @Override
        public void visit(Command.FailChange fail) {
            var failure = message.getFailChangeBuilder()
                    .setChange(fail.change().value())
                    .addAllConflictCandidates(ChangeCodec.encodeIds(fail.conflictCandidates()));
            if (fail.conflictsWith() != null) {
                failure.setConflictsWith(fail.conflictsWith().value());
            }
        }

        @Override
        public void visit(Command.OpenSession open) {
            message.getOpenSessionBuilder()
                    .setSession(open.session().value())
                    .setWorkerName(open.workerName())
                    .setSlotCount(open.slotCount())
                    .setLeaseMs(open.leaseMs());
        }

        @Override
        public void visit(Command.ClaimSession claim) {
            message.getClaimSessionBuilder()
                    .setSession(claim.session().value())
                    .setClaim(BuildCodec.encodeClaim(claim.claim()));
        }

        @Override
        public void visit(Command.SetSessionSuspected suspicion) {
            message.getSetSessionSuspectedBuilder()
                    .setSession(suspicion.session().value())
                    .setSuspected(suspicion.suspected());
        }

        @Override
        public void visit(Command.CloseSession close) {
            var closing =
                    message.getCloseSessionBuilder().setSession(close.session().value());
            if (close.silentSinceMs() != null) {
                closing.setSilentSinceMs(close.silentSinceMs());
            }
        }

        @Override
        public void visit(Command.ApplyControl request) {
            message.setApplyControl(encodeControl(request));
        }

        @Override
        public void visit(Command.SetBudget budget) {
            message.getSetBudgetBuilder().setBudget(budget.budget()).setActor(budget.actor());
        }

        @Override
        public void visit(Command.PauseLanding pause) {
            message.getPauseLandingBuilder()
                    .setReason(pause.reason())
                    .setActor(pause.actor())
                    .setAllowUrgent(pause.allowUrgent());
        }

        @Override
        public void visit(Command.ResumeLanding resume) {
            message.getResumeLandingBuilder().setActor(resume.actor());
        }

        @Override
        public void visit(Command.SetWorkerDrained drain) {
            message.getSetWorkerDrainedBuilder()
                    .setWorkerName(drain.workerName())
                    .setDrained(drain.drained())
                    .setActor(drain.actor());
        }

        @Override
        public void visit(Command.SetChangeUrgent urgency) {
            message.getSetChangeUrgentBuilder()
                    .setChange(urgency.change().value())
                    .setUrgent(urgency.urgent())
                    .setActor(urgency.actor());
        }

        @Override
        public void visit(MainlineCommand mainline) {
            message.setMainline(MainlineCommandCodec.encodeCommand(mainline));
        }

        @Override
        public void visit(Command.Control control) {
            control.accept((ControlVisitor<RuntimeException>) this);
        }
    }
}
