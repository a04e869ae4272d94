package io.mergeq.core;

import java.util.List;

/** An event that only a queue with a repository emits. Planners do not observe these. */
public sealed interface MainlineEvent extends QueueEvent.RepositoryEvent {
    record MainlineUpdated(MainlineUpdate update) implements MainlineEvent {}

    record MainlineBroken(MainlineBreakage breakage) implements MainlineEvent {}

    /** A check of the mainline passed. */
    record MainlineVerified(BuildId build) implements MainlineEvent {}

    record LandingBegun(LandingIntent intent) implements MainlineEvent {}

    record LandingAbandoned(String intentId, String reason) implements MainlineEvent {}

    /** No earlier build of {@code change} counts for or against it. */
    record BuildsInvalidated(ChangeId change) implements MainlineEvent {}

    /** The change left the dependency graph, and its builds are invalid. */
    record ChangeHeld(ChangeId change, HoldReason reason) implements MainlineEvent {}

    /** The change re-entered the dependency graph at its tail. */
    record ChangeReleased(ChangeId change, long sequence, List<String> targets) implements MainlineEvent {}
}
