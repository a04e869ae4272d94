package io.mergeq.core.event;

/** Handles every type of {@link AttributionEvent}. A type without a handler does not compile. */
public interface AttributionEventVisitor {
    void visit(AttributionEvent.PassesRequired event);

    void visit(AttributionEvent.FailureDeferred event);

    void visit(AttributionEvent.FailureConfirmed event);

    void visit(AttributionEvent.FailuresDiscarded event);

    void visit(AttributionEvent.WorkerQuarantined event);

    void visit(AttributionEvent.WorkerReinstated event);

    void visit(AttributionEvent.OutageBegan event);

    void visit(AttributionEvent.OutageEnded event);
}
