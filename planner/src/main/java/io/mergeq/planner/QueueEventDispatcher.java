package io.mergeq.planner;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.AttributionEventVisitor;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.MainlineEventVisitor;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.QueueEventVisitor;
import io.mergeq.core.event.Transition;

/** Translates every type of event into calls of a {@link QueueObserver}. */
public final class QueueEventDispatcher implements QueueEventVisitor, MainlineEventVisitor, AttributionEventVisitor {
    private final QueueObserver observer;

    public QueueEventDispatcher(QueueObserver observer) {
        this.observer = observer;
    }

    public void dispatchEvents(Transition transition) {
        for (QueueEvent event : transition.events()) {
            event.accept(this);
        }
    }

    @Override
    public void visit(QueueEvent.ChangeAccepted event) {
        observer.observeArrival(event.spec().id());
    }

    @Override
    public void visit(QueueEvent.ChangeResolved event) {
        observer.observeDeparture(event.outcome().spec().id(), event.outcome());
    }

    @Override
    public void visit(QueueEvent.BuildFunded event) {
        observer.observeFunding(event.build());
    }

    @Override
    public void visit(QueueEvent.BuildCancelRequested event) {
        observer.observeCancelRequest(event.build(), event.reason());
    }

    @Override
    public void visit(QueueEvent.TargetFailed event) {
        observer.observeReportedFailure(event.build());
    }

    @Override
    public void visit(QueueEvent.BuildFinished event) {
        observer.observeCompletion(event.build(), event.report());
    }

    @Override
    public void visit(QueueEvent.ControlApplied event) {
        if (event.control() instanceof Control.SetChangeUrgent urgency) {
            observer.observeUpdate(urgency.change());
        }
    }

    @Override
    public void visit(MainlineEvent event) {
        event.accept((MainlineEventVisitor) this);
    }

    @Override
    public void visit(MainlineEvent.CiOutageChanged event) {}

    @Override
    public void visit(MainlineEvent.BuildsInvalidated event) {
        observer.observeUpdate(event.change());
    }

    @Override
    public void visit(MainlineEvent.ChangeSeparated event) {
        observer.observeUpdate(event.change());
    }

    @Override
    public void visit(MainlineEvent.ChangeHeld event) {
        if (event.reason().isCausedBySuspect()) {
            observer.observeSuspectHold(event.change());
        } else {
            observer.observeDeparture(event.change(), null);
        }
    }

    @Override
    public void visit(MainlineEvent.ChangeReleased event) {
        observer.observeArrival(event.change());
    }

    @Override
    public void visit(QueueEvent.ChangeMoved event) {
        observer.observeMove(event.change());
    }

    @Override
    public void visit(AttributionEvent event) {
        event.accept((AttributionEventVisitor) this);
    }

    @Override
    public void visit(AttributionEvent.PassesRequired event) {
        observer.observeUpdate(event.change());
    }

    @Override
    public void visit(AttributionEvent.FailureDeferred event) {
        observer.observeUpdate(event.change());
    }

    @Override
    public void visit(AttributionEvent.FailureConfirmed event) {}

    @Override
    public void visit(AttributionEvent.FailuresDiscarded event) {
        observer.observeUpdate(event.change());
    }

    // A planner reads the effects of the remaining events from the queue in each round.

    @Override
    public void visit(QueueEvent.QueueInitialized event) {}

    @Override
    public void visit(QueueEvent.SessionOpened event) {}

    @Override
    public void visit(QueueEvent.JobsRequired event) {}

    @Override
    public void visit(QueueEvent.JobUpdated event) {}

    @Override
    public void visit(QueueEvent.SessionSuspicionChanged event) {}

    @Override
    public void visit(QueueEvent.SessionClosed event) {}

    @Override
    public void visit(MainlineEvent.MainlineUpdated event) {}

    @Override
    public void visit(MainlineEvent.MainlineBroken event) {}

    @Override
    public void visit(MainlineEvent.MainlineVerified event) {}

    @Override
    public void visit(MainlineEvent.MainlineRecovered event) {}

    @Override
    public void visit(MainlineEvent.LandingBegun event) {}

    @Override
    public void visit(MainlineEvent.LandingAbandoned event) {}

    @Override
    public void visit(AttributionEvent.WorkerQuarantined event) {}

    @Override
    public void visit(AttributionEvent.WorkerReinstated event) {}

    @Override
    public void visit(AttributionEvent.OutageBegan event) {}

    @Override
    public void visit(AttributionEvent.OutageEnded event) {}
}
