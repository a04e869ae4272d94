package io.mergeq.core.event;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineUpdate;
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

    /** Replaces {@link MainlineVerified}, from rules version 5, if the check ended the breakage. */
    record MainlineRecovered(BuildId build) implements MainlineEvent {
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

    /** The leader has become unable to push the branches of runs on the team's CI, or able again. */
    record CiOutageChanged(boolean hasOutage) implements MainlineEvent {
        @Override
        public void accept(MainlineEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** The change lands only from a build of its own, and its groups are refuted. */
    record ChangeSeparated(ChangeId change, String reason) implements MainlineEvent {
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
