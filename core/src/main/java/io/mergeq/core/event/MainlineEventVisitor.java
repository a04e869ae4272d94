package io.mergeq.core.event;

/** Handles every type of {@link MainlineEvent}. A type without a handler does not compile. */
public interface MainlineEventVisitor {
    void visit(MainlineEvent.MainlineUpdated event);

    void visit(MainlineEvent.MainlineBroken event);

    void visit(MainlineEvent.MainlineVerified event);

    void visit(MainlineEvent.MainlineRecovered event);

    void visit(MainlineEvent.LandingBegun event);

    void visit(MainlineEvent.LandingAbandoned event);

    void visit(MainlineEvent.BuildsInvalidated event);

    void visit(MainlineEvent.CiOutageChanged event);

    void visit(MainlineEvent.ChangeSeparated event);

    void visit(MainlineEvent.ChangeHeld event);

    void visit(MainlineEvent.ChangeReleased event);
}
