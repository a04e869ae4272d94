package io.mergeq.core.event;

/** Handles every type of {@link QueueEvent}. A type without a handler does not compile. */
public interface QueueEventVisitor {
    void visit(QueueEvent.QueueInitialized event);

    void visit(QueueEvent.ChangeAccepted event);

    void visit(QueueEvent.ChangeResolved event);

    void visit(QueueEvent.ChangeMoved event);

    void visit(QueueEvent.BuildFunded event);

    void visit(QueueEvent.BuildCancelRequested event);

    void visit(QueueEvent.TargetFailed event);

    void visit(QueueEvent.BuildFinished event);

    void visit(QueueEvent.JobsRequired event);

    void visit(QueueEvent.JobUpdated event);

    void visit(QueueEvent.SessionOpened event);

    void visit(QueueEvent.SessionSuspicionChanged event);

    void visit(QueueEvent.SessionClosed event);

    void visit(QueueEvent.ControlApplied event);

    void visit(MainlineEvent event);

    void visit(AttributionEvent event);
}
