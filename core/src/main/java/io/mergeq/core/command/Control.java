package io.mergeq.core.command;

import io.mergeq.core.RulesVersion;
import io.mergeq.core.queue.ChangeId;

/** An operator's change of one setting. */
public sealed interface Control extends Command.OperatorCommand {
    /** Handles every type of control. A type without a handler does not compile. */
    interface Visitor<X extends Exception> {
        void visit(SetBudget command) throws X;

        void visit(PauseLanding command) throws X;

        void visit(ResumeLanding command) throws X;

        void visit(SetWorkerDrained command) throws X;

        void visit(SetChangeUrgent command) throws X;
    }

    String actor();

    /** Returns a name that is equal for the controls that can undo each other. */
    String getSettingName();

    <X extends Exception> void accept(Visitor<X> visitor) throws X;

    @Override
    default <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
        visitor.visit(this);
    }

    /** Sets the requested budget. A lower one takes effect as slots are released. */
    record SetBudget(int budget, String actor) implements Control {
        @Override
        public String getSettingName() {
            return "the budget";
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Starts or replaces the pause. With {@code allowUrgent}, urgent changes and their stack ancestors still land. */
    record PauseLanding(String reason, String actor, boolean allowUrgent) implements Control {
        public PauseLanding(String reason, String actor) {
            this(reason, actor, false);
        }

        @Override
        public int getMinRulesVersion() {
            return allowUrgent ? RulesVersion.V2 : RulesVersion.V1;
        }

        @Override
        public String getSettingName() {
            return "the landing pause";
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    record ResumeLanding(String actor) implements Control {
        @Override
        public String getSettingName() {
            return "the landing pause";
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Sets whether the sessions of {@code workerName} get new builds. Their running builds continue. */
    record SetWorkerDrained(String workerName, boolean drained, String actor) implements Control {
        @Override
        public String getSettingName() {
            return "the drain state of worker " + workerName;
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    record SetChangeUrgent(ChangeId change, boolean urgent, String actor) implements Control {
        @Override
        public String getSettingName() {
            return "the urgency of change " + change;
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }
}
