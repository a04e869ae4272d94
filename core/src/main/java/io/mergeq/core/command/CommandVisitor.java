package io.mergeq.core.command;

/** Handles every type of {@link Command}. A type without a handler does not compile. */
public interface CommandVisitor<X extends Exception> {
    void visit(Command.InitializeQueue command) throws X;

    void visit(Command.InitializeGroupSize command) throws X;

    void visit(Command.RaiseRulesVersion command) throws X;

    void visit(Command.StartEpoch command) throws X;

    void visit(Command.RevokeUserSession command) throws X;

    void visit(Command.AddReceiver command) throws X;

    void visit(Command.AdvanceReceiver command) throws X;

    void visit(Command.RemoveReceiver command) throws X;

    void visit(Command.RecordProblems command) throws X;

    void visit(Command.SubmitChange command) throws X;

    void visit(Command.SubmitBranch command) throws X;

    void visit(Command.RecordAlias command) throws X;

    void visit(Command.CancelChange command) throws X;

    void visit(Command.FundBuild command) throws X;

    void visit(Command.FundGroup command) throws X;

    void visit(Command.HoldSuspect command) throws X;

    void visit(Command.HoldChanges command) throws X;

    void visit(Command.ReleaseChanges command) throws X;

    void visit(Command.PreemptBuild command) throws X;

    void visit(Command.FinishBuild command) throws X;

    void visit(Command.ReportFailures command) throws X;

    void visit(Command.RecordCiUpload command) throws X;

    void visit(Command.ReportLateFailures command) throws X;

    void visit(Command.RecordCiBranches command) throws X;

    void visit(Command.ConfirmCiPush command) throws X;

    void visit(Command.SetCiOutage command) throws X;

    void visit(Command.SetCiRefutations command) throws X;

    void visit(Command.ChargeCiBranch command) throws X;

    void visit(Command.AdoptCiBranches command) throws X;

    void visit(Command.RecordCiStart command) throws X;

    void visit(Command.FinishCiRun command) throws X;

    void visit(Command.FailChange command) throws X;

    void visit(Command.RequirePasses command) throws X;

    void visit(Command.AdvanceTime command) throws X;

    void visit(Command.OpenSession command) throws X;

    void visit(Command.ClaimSession command) throws X;

    void visit(Command.SetSessionSuspected command) throws X;

    void visit(Command.SetSessionLimits command) throws X;

    void visit(Command.RecordSilence command) throws X;

    void visit(Command.CloseSession command) throws X;

    void visit(Command.ApplyControl command) throws X;

    void visit(ApplyToAllQueues command) throws X;

    void visit(Control command) throws X;

    void visit(MainlineCommand command) throws X;

    void visit(AttributionCommand command) throws X;
}
