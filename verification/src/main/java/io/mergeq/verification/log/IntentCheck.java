package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import java.util.LinkedHashSet;
import java.util.Set;

/** The part of P2 for a queue with a repository: changes land only as an intent lists them. */
final class IntentCheck {
    private final Set<String> openMembers = new LinkedHashSet<>();
    private Set<String> changesFoundOnMainline = Set.of();
    private boolean hasRepository;
    private boolean hasReturningMember;

    /** Returns whether the latest update of the mainline already holds {@code change}, which then needs no build. */
    boolean isFoundOnMainline(String change) {
        return changesFoundOnMainline.contains(change);
    }

    void onEvent(LogEvent event) {
        if (event instanceof LogEvent.MainlineUpdated updated) {
            requireTrue(openMembers.isEmpty(), "the mainline is updated while %s are landing", openMembers);
            hasRepository = true;
            changesFoundOnMainline = Set.copyOf(updated.landedChanges());
        } else if (event instanceof LogEvent.LandingBegun begun) {
            requireTrue(openMembers.isEmpty(), "intent %s begins while %s are landing", begun.intent(), openMembers);
            openMembers.addAll(begun.changes());
        } else if (event instanceof LogEvent.ChangeMoved moved) {
            // A requeued change is pushed alone, and returns to its index in the transition that lands it.
            hasReturningMember = openMembers.equals(Set.of(moved.change()));
            requireTrue(
                    openMembers.isEmpty() || hasReturningMember,
                    "change %s moves while %s are landing",
                    moved.change(),
                    openMembers);
        } else if (event instanceof LogEvent.LandingAbandoned) {
            requireTrue(!hasReturningMember, "%s has moved in an intent that is abandoned", openMembers);
            openMembers.clear();
        } else if (event instanceof LogEvent.ChangeLanded landed) {
            requireTrue(
                    !hasRepository
                            || isFoundOnMainline(landed.change())
                            || openMembers.stream().limit(1).anyMatch(landed.change()::equals),
                    "change %s lands, but is not the next member of an open intent",
                    landed.change());
            openMembers.remove(landed.change());
            hasReturningMember = false;
        } else if (event instanceof LogEvent.ChangeFailed
                || event instanceof LogEvent.ChangeCancelled
                || event instanceof LogEvent.ChangeHeld) {
            requireTrue(
                    !openMembers.contains(event.findChangeId()),
                    "change %s leaves an open intent",
                    event.findChangeId());
        }
    }
}
