package io.mergeq.core.command;

/** Handles every type of {@link MainlineCommand}. A type without a handler does not compile. */
public interface MainlineCommandVisitor<X extends Exception> {
    void visit(MainlineCommand.UpdateMainline command) throws X;

    void visit(MainlineCommand.BeginLanding command) throws X;

    void visit(MainlineCommand.CompleteLanding command) throws X;

    void visit(MainlineCommand.AbandonLanding command) throws X;

    void visit(MainlineCommand.RejectChange command) throws X;

    void visit(MainlineCommand.WidenTargets command) throws X;

    void visit(MainlineCommand.InvalidateBuilds command) throws X;

    void visit(MainlineCommand.VoidPasses command) throws X;

    void visit(MainlineCommand.RebaseChange command) throws X;

    void visit(MainlineCommand.RebaseAfterUpdate command) throws X;

    void visit(MainlineCommand.SeparateChange command) throws X;

    void visit(MainlineCommand.RequeueChange command) throws X;

    void visit(MainlineCommand.RecordFence command) throws X;

    void visit(MainlineCommand.RequestFence command) throws X;

    void visit(MainlineCommand.SetRollback command) throws X;

    void visit(MainlineCommand.SetMissingCommits command) throws X;

    void visit(MainlineCommand.SetRemoteError command) throws X;

    void visit(MainlineCommand.RecheckMainline command) throws X;

    void visit(MainlineCommand.RequireJobs command) throws X;

    void visit(MainlineCommand.RecordCiChecks command) throws X;
}
