package io.mergeq.core.event;

import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.PendingChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable output of the state machine. No event reaches a {@link Payload}. */
public sealed interface QueueEvent {
    void accept(QueueEventVisitor visitor);

    /** Returns whether the event concerns every queue. */
    default boolean isClusterWide() {
        return false;
    }

    /** The events about a git remote, which {@link MainlineEvent} declares. */
    sealed interface RepositoryEvent extends QueueEvent permits MainlineEvent {}

    /** The events about the cause of failed builds, which {@link AttributionEvent} declares. */
    sealed interface FailureEvent extends QueueEvent permits AttributionEvent {}

    record QueueInitialized(int budget) implements QueueEvent {
        @Override
        public boolean isClusterWide() {
            return true;
        }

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

    /** A run of the unfinished build has reported failures of {@code target}, which is empty if it named none. It may still pass. */
    record TargetFailed(BuildSpec build, String target, List<String> tests) implements QueueEvent {
        public TargetFailed {
            tests = List.copyOf(tests);
        }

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
    record JobUpdated(RunRecord run) implements QueueEvent {
        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record SessionOpened(WorkerSession session) implements QueueEvent {
        @Override
        public boolean isClusterWide() {
            return true;
        }

        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record SessionSuspicionChanged(WorkerSession session) implements QueueEvent {
        @Override
        public boolean isClusterWide() {
            return true;
        }

        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record SessionClosed(WorkerSession session) implements QueueEvent {
        @Override
        public boolean isClusterWide() {
            return true;
        }

        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }

    record ControlApplied(Control control) implements QueueEvent {
        @Override
        public boolean isClusterWide() {
            return control.isClusterWide();
        }

        @Override
        public void accept(QueueEventVisitor visitor) {
            visitor.visit(this);
        }
    }
}
