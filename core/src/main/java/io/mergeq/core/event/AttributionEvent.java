package io.mergeq.core.event;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import java.util.List;

/** An event about the cause of failed builds. */
public sealed interface AttributionEvent extends QueueEvent.FailureEvent {
    void accept(AttributionEventVisitor visitor);

    @Override
    default void accept(QueueEventVisitor visitor) {
        visitor.visit(this);
    }

    /** See {@link Command.RequirePasses}. */
    record PassesRequired(ChangeId change, int passCount) implements AttributionEvent {
        @Override
        public void accept(AttributionEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** The change would fail, but first a check of the mainline must pass and its own build must fail again. */
    record FailureDeferred(ChangeId change) implements AttributionEvent {
        @Override
        public void accept(AttributionEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /**
     * The change fails in this transition, for these failed or lost {@code builds} and passed {@code checks} of the mainline.
     *
     * @param matchingOnly false under rules version 5, which also accepts a refuted build as the second failure
     */
    record FailureConfirmed(ChangeId change, List<BuildId> builds, List<BuildId> checks, boolean matchingOnly)
            implements AttributionEvent {
        @Override
        public void accept(AttributionEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** A worker, an outage or the mainline explains these failed builds. The change's other builds stand. */
    record FailuresDiscarded(ChangeId change, List<BuildId> builds) implements AttributionEvent {
        @Override
        public void accept(AttributionEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** The worker gets only checks of the mainline, because {@code build} and those before it failed there. */
    record WorkerQuarantined(String workerName, BuildId build) implements AttributionEvent {
        @Override
        public void accept(AttributionEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record WorkerReinstated(String workerName) implements AttributionEvent {
        @Override
        public void accept(AttributionEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** {@code build} and many builds of unrelated changes failed. */
    record OutageBegan(BuildId build) implements AttributionEvent {
        @Override
        public void accept(AttributionEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record OutageEnded() implements AttributionEvent {
        @Override
        public void accept(AttributionEventVisitor visitor) {
            visitor.visit(this);
        }
    }
}
