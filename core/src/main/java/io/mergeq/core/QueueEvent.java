package io.mergeq.core;

/** An immutable output of the state machine. No event reaches a {@link Payload}. */
public sealed interface QueueEvent {
    /** The events about a git remote, which {@link MainlineEvent} declares. */
    sealed interface RepositoryEvent extends QueueEvent permits MainlineEvent {}

    record QueueInitialized(int budget) implements QueueEvent {}

    record ChangeAccepted(ChangeSpec spec, long sequence) implements QueueEvent {}

    record ChangeResolved(ChangeOutcome outcome) implements QueueEvent {}

    record BuildFunded(BuildSpec build) implements QueueEvent {}

    record BuildCancelRequested(BuildSpec build, CancelReason reason) implements QueueEvent {}

    /** The build's slot is released. */
    record BuildFinished(BuildSpec build, BuildReport report) implements QueueEvent {}

    record SessionOpened(WorkerSession session) implements QueueEvent {}

    record SessionSuspicionChanged(WorkerSession session) implements QueueEvent {}

    record SessionClosed(WorkerSession session) implements QueueEvent {}

    record BudgetChanged(int budget, String actor) implements QueueEvent {}

    record LandingPaused(String reason, String actor) implements QueueEvent {}

    record LandingResumed(String actor) implements QueueEvent {}

    record WorkerDrainChanged(String workerName, boolean drained, String actor) implements QueueEvent {}

    record UrgencyChanged(ChangeId change, boolean urgent, String actor) implements QueueEvent {}
}
