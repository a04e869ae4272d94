package io.mergeq.core;

/** Handles every type of {@link Command.Control}. A type without a handler does not compile. */
public interface ControlVisitor<X extends Exception> {
    void visit(Command.SetBudget command) throws X;

    void visit(Command.PauseLanding command) throws X;

    void visit(Command.ResumeLanding command) throws X;

    void visit(Command.SetWorkerDrained command) throws X;

    void visit(Command.SetChangeUrgent command) throws X;
}
