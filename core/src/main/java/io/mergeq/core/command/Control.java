package io.mergeq.core.command;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSetting;
import io.mergeq.core.model.QueueSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator's change of one setting. */
public sealed interface Control extends Command.OperatorCommand {
    /** Handles every type of control. A type without a handler does not compile. */
    interface Visitor<X extends Exception> {
        void visit(SetBudget command) throws X;

        void visit(PauseLanding command) throws X;

        void visit(ResumeLanding command) throws X;

        void visit(SetFreezeWindow command) throws X;

        void visit(RemoveFreezeWindow command) throws X;

        void visit(LiftFreeze command) throws X;

        void visit(SetWorkerDrained command) throws X;

        void visit(SetChangeUrgent command) throws X;

        void visit(SetQueue command) throws X;

        void visit(RemoveQueue command) throws X;

        void visit(RequireConfirmation command) throws X;

        void visit(ConfirmChanges command) throws X;

        void visit(ResolveRollback command) throws X;

        void visit(QuarantineTest command) throws X;

        void visit(EndTestQuarantine command) throws X;
    }

    String actor();

    /** Returns a name that is equal for the controls that can undo each other. */
    String getSettingName();

    /** Returns whether the setting belongs to the cluster, and not to the queue that the command addresses. */
    default boolean isClusterWide() {
        return false;
    }

    <X extends Exception> void accept(Visitor<X> visitor) throws X;

    @Override
    default <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
        visitor.visit(this);
    }

    /** Sets the requested budget. A lower one takes effect as slots are released. */
    record SetBudget(int budget, String actor) implements Control {
        @Override
        public boolean isClusterWide() {
            return true;
        }

        @Override
        public String getSettingName() {
            return "the budget";
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Starts or replaces a pause.
     *
     * @param allowUrgent whether urgent changes and their stack ancestors still land
     * @param allQueues whether it is part of a pause of all queues, which leaves the queue's own pause in place
     * @param untilMs when it ends, or null
     */
    record PauseLanding(
            String reason,
            String actor,
            boolean allowUrgent,
            boolean allQueues,
            @Nullable Long untilMs) implements Control {
        public PauseLanding(String reason, String actor, boolean allowUrgent, boolean allQueues) {
            this(reason, actor, allowUrgent, allQueues, null);
        }

        public PauseLanding(String reason, String actor) {
            this(reason, actor, false);
        }

        public PauseLanding(String reason, String actor, boolean allowUrgent) {
            this(reason, actor, allowUrgent, false);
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

    /** Ends every manual pause of the queue, or with {@code allQueues} only the pause of all queues. */
    record ResumeLanding(String actor, boolean allQueues) implements Control {
        public ResumeLanding(String actor) {
            this(actor, false);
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

    /** A control that changes the pauses that freeze windows cause. */
    sealed interface FreezeControl extends Control {}

    /** Adds {@code window}, or replaces the window of its name and ends any lift of it. */
    record SetFreezeWindow(FreezeWindow window, String actor) implements FreezeControl {
        @Override
        public String getSettingName() {
            return "freeze window " + window.name();
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    record RemoveFreezeWindow(String name, String actor) implements FreezeControl {
        @Override
        public String getSettingName() {
            return "freeze window " + name;
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Lets all changes, or only urgent ones, land during the rest of the current occurrences of the queue's freeze windows. */
    record LiftFreeze(boolean onlyUrgent, String actor) implements FreezeControl {
        @Override
        public String getSettingName() {
            return "the lift of the freeze";
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Sets whether the sessions of {@code workerName} get new builds. Their running builds continue. */
    record SetWorkerDrained(String workerName, boolean drained, String actor) implements Control {
        @Override
        public boolean isClusterWide() {
            return true;
        }

        @Override
        public String getSettingName() {
            return "the drain state of worker " + workerName;
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Decides the open rollback, if the remote is still at {@code remoteCommit}. The leader then carries out {@code action}.
     *
     * @param mainlineCommit unless null, the tip that the remote must have lost. The remote can move back to one commit twice
     */
    record ResolveRollback(
            String remoteCommit,
            MainlineRollback.Action action,
            String actor,
            @Nullable String mainlineCommit) implements Control {
        public ResolveRollback(String remoteCommit, MainlineRollback.Action action, String actor) {
            this(remoteCommit, action, actor, null);
        }

        @Override
        public String getSettingName() {
            return "the action on the rollback";
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    record SetChangeUrgent(ChangeId change, boolean urgent, String actor) implements Control {
        /** The actor of an urgency that the state machine clears. No user may have this name. */
        public static final String SYSTEM_ACTOR = "(mergeq)";

        @Override
        public String getSettingName() {
            return "the urgency of change " + change;
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Puts {@code test} in the list of each build that is funded before {@code untilMs}, or replaces its quarantine.
     *
     * @param targets those in which the test is quarantined, or none for all
     */
    record QuarantineTest(String test, long untilMs, String reason, String actor, List<String> targets)
            implements Control {
        public QuarantineTest {
            targets = targets.stream().sorted().distinct().toList();
        }

        public QuarantineTest(String test, long untilMs, String reason, String actor) {
            this(test, untilMs, reason, actor, List.of());
        }

        @Override
        public String getSettingName() {
            return "the quarantine of test " + test;
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Ends the quarantine of {@code test}, and discards the passes that may have needed it. */
    record EndTestQuarantine(String test, String actor) implements Control {
        /** The actor of the event of a quarantine that has reached its end time. */
        public static final String EXPIRY_ACTOR = "expiry";

        @Override
        public String getSettingName() {
            return "the quarantine of test " + test;
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Holds every undecided change until it is confirmed, because the log has lost entries. */
    record RequireConfirmation(String actor) implements Control {
        public static final String RECOVERY_ACTOR = LandingPause.RECOVERY_ACTOR;

        @Override
        public String getSettingName() {
            return "the confirmation of changes";
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** States that {@code changes} should still land. They return to their order of acceptance, unless another hold applies. */
    record ConfirmChanges(List<ChangeId> changes, String actor) implements Control {
        public ConfirmChanges {
            changes = List.copyOf(changes);
        }

        @Override
        public String getSettingName() {
            return "the confirmation of changes";
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Adds {@code queue}, or replaces its settings.
     *
     * @param onlyIfAbsent whether the command is rejected if the queue exists
     * @param keptChildSettings the values that the queues of a pattern keep; they take all others from {@code settings}
     */
    record SetQueue(
            QueueName queue,
            QueueSettings settings,
            String actor,
            boolean onlyIfAbsent,
            List<QueueSetting> keptChildSettings)
            implements Control {
        public SetQueue {
            keptChildSettings = List.copyOf(keptChildSettings);
        }

        public SetQueue(QueueName queue, QueueSettings settings, String actor, boolean onlyIfAbsent) {
            this(queue, settings, actor, onlyIfAbsent, List.of());
        }

        public SetQueue(QueueName queue, QueueSettings settings, String actor) {
            this(queue, settings, actor, false);
        }

        @Override
        public boolean isClusterWide() {
            return true;
        }

        @Override
        public String getSettingName() {
            return "queue " + queue;
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Removes {@code queue}, which must have no pending change and no build.
     *
     * @param onlyIfInherited whether the queue must also have the settings and the pause of its parent, which a later queue of its branch gets
     */
    record RemoveQueue(QueueName queue, String actor, boolean onlyIfInherited) implements Control {
        public RemoveQueue(QueueName queue, String actor) {
            this(queue, actor, false);
        }

        @Override
        public boolean isClusterWide() {
            return true;
        }

        @Override
        public String getSettingName() {
            return "queue " + queue;
        }

        @Override
        public <X extends Exception> void accept(Visitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }
}
