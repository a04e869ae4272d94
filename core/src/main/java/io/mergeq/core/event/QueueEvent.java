package io.mergeq.core.event;

import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Control;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.Payload;
import io.mergeq.core.queue.PendingChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable output of the state machine. No event reaches a {@link Payload}. */
public sealed interface QueueEvent {
    void accept(QueueEventVisitor visitor);

    /** The events about a git remote, which {@link MainlineEvent} declares. */
    sealed interface RepositoryEvent extends QueueEvent permits MainlineEvent {}

    /** The events about the cause of failed builds, which {@link AttributionEvent} declares. */
    sealed interface FailureEvent extends QueueEvent permits AttributionEvent {}

    record QueueInitialized(int budget) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** {@code submitter} is null under rules version 1. */
    record ChangeAccepted(
            ChangeSpec spec, long sequence, @Nullable String submitter) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record ChangeResolved(ChangeOutcome outcome) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** The change now directly precedes {@code before}, or without it is last. Only its {@link PendingChange#getRank} changed. */
    record ChangeMoved(ChangeId change, @Nullable ChangeId before) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** {@code checkTargets} are the targets of a check of the mainline. They are empty under {@link RulesVersion#V1}. */
    record BuildFunded(BuildSpec build, List<String> checkTargets) implements QueueEvent {
        public BuildFunded(BuildSpec build) {
            this(build, List.of());
        }

        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record BuildCancelRequested(BuildSpec build, CancelReason reason) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** The build has its result. Its slot is released, unless the runs of its jobs hold its slots. */
    record BuildFinished(BuildSpec build, BuildReport report) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** The builds that are funded from now on consist of these jobs. */
    record JobsRequired(List<RequiredJob> jobs) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    /** The run of a required job took a slot, was asked to stop, or released its slot, as its state says. */
    record JobUpdated(BuildRecord run) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record SessionOpened(WorkerSession session) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record SessionSuspicionChanged(WorkerSession session) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record SessionClosed(WorkerSession session) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record ControlApplied(Control control) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }
}
