package io.mergeq.core.event;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.mainline.MainlineUpdate;
import io.mergeq.core.queue.ChangeId;
import java.util.List;

/** An event that only a queue with a repository emits. Planners do not observe these. */
public sealed interface MainlineEvent extends QueueEvent.RepositoryEvent {
    void accept(MainlineEventVisitor visitor);

    @Override
    default void accept(QueueEventVisitor visitor) {
        visitor.visit(this);
    }

    record MainlineUpdated(MainlineUpdate update) implements MainlineEvent {
        @Override
        public void accept(MainlineEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record MainlineBroken(MainlineBreakage breakage) implements MainlineEvent {
        @Override
        public void accept(MainlineEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** A check of the mainline passed. */
    record MainlineVerified(BuildId build) implements MainlineEvent {
        @Override
        public void accept(MainlineEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record LandingBegun(LandingIntent intent) implements MainlineEvent {
        @Override
        public void accept(MainlineEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record LandingAbandoned(String intentId, String reason) implements MainlineEvent {
        @Override
        public void accept(MainlineEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** No earlier build of {@code change} counts for or against it. */
    record BuildsInvalidated(ChangeId change) implements MainlineEvent {
        @Override
        public void accept(MainlineEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** The change left the dependency graph, and its builds are invalid. */
    record ChangeHeld(ChangeId change, HoldReason reason) implements MainlineEvent {
        @Override
        public void accept(MainlineEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** The change re-entered the dependency graph at its tail. */
    record ChangeReleased(ChangeId change, long sequence, List<String> targets) implements MainlineEvent {
        @Override
        public void accept(MainlineEventVisitor visitor) {
            visitor.visit(this);
        }
    }
}
