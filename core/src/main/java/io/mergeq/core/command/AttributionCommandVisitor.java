package io.mergeq.core.command;

/** Handles every type of {@link AttributionCommand}. A type without a handler does not compile. */
public interface AttributionCommandVisitor<X extends Exception> {
    void visit(AttributionCommand.FundCheck command) throws X;

    void visit(AttributionCommand.FundConfirmation command) throws X;

    void visit(AttributionCommand.DecideFailure command) throws X;

    void visit(AttributionCommand.RetainChecks command) throws X;

    void visit(AttributionCommand.ReviewFailure command) throws X;

    void visit(AttributionCommand.DiscardBuilds command) throws X;

    void visit(AttributionCommand.QuarantineWorker command) throws X;

    void visit(AttributionCommand.ReinstateWorker command) throws X;

    void visit(AttributionCommand.SetOutage command) throws X;

    void visit(AttributionCommand.DeclareMainlineFault command) throws X;

    void visit(AttributionCommand.HoldForMainline command) throws X;

    void visit(AttributionCommand.RetryHeldChange command) throws X;

    void visit(AttributionCommand.DecideOvertaking command) throws X;

    void visit(AttributionCommand.ShortenReturns command) throws X;

    void visit(AttributionCommand.VerifyMainline command) throws X;
}
