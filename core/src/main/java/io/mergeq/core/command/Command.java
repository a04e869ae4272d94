package io.mergeq.core.command;

import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiRefutation;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.JobClaim;
import io.mergeq.core.model.NotificationCursor;
import io.mergeq.core.model.ProblemReport;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of the state machine. An {@code actor} is the authenticated principal that issued the command. */
public sealed interface Command {
    <X extends Exception> void accept(CommandVisitor<X> visitor) throws X;

    /** Returns the queue that this command addresses. */
    default QueueName getAddressedQueue() {
        return this instanceof InQueue addressed ? addressed.queue() : QueueName.DEFAULT;
    }

    /** The commands about a git remote, which {@link MainlineCommand} declares. */
    sealed interface RepositoryCommand extends Command permits MainlineCommand {}

    /** The commands about the cause of failed builds, which {@link AttributionCommand} declares. */
    sealed interface FailureCommand extends Command permits AttributionCommand {}

    /** The operators' controls, which {@link Control} declares, and their use on all queues. */
    sealed interface OperatorCommand extends Command permits Control, ApplyToAllQueues {}

    /** Addresses {@code command} to {@code queue}. Any other command addresses the default queue. */
    record InQueue(QueueName queue, Command command) implements Command {
        public InQueue {
            if (queue.equals(QueueName.DEFAULT) || command instanceof InQueue) {
                throw new IllegalArgumentException("queue must not be the default, and command must not name a queue");
            }
        }

        /** Returns {@code command}, which must not name a queue yet, addressed to {@code queue}. */
        public static Command addressCommand(QueueName queue, Command command) {
            return queue.equals(QueueName.DEFAULT) ? command : new InQueue(queue, command);
        }

        /** Returns {@code command} without its address. It is static so that a control's event does not lead to every command. */
        public static Command removeAddress(Command command) {
            return command instanceof InQueue addressed ? addressed.command() : command;
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            command.accept(visitor);
        }
    }

    /** Sets the first budget. It has no effect on a queue that is already initialized. */
    record InitializeQueue(int budget) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Sets the queue's {@link QueueSettings#maxGroupSize}. It has no effect once the queue's settings have been set, so it may be repeated. */
    record InitializeGroupSize(int maxGroupSize) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Raises the {@link RulesVersion}. It has no effect if the queue already has {@code version} or a later one. */
    record RaiseRulesVersion(int version) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Continues after a recovery or restore that may have lost entries: skips the build ids and control versions that those
     * entries can have used, and opens {@link SessionId#PREVIOUS_EPOCH} with a lease of {@code leaseMs}. It has no effect
     * if the queue is already in {@code epoch}. Every rules version accepts it, because the remaining log may be empty.
     *
     * @param committedUntilMs from rules version 4, and only after the loss of a majority: clients may have seen other events in
     *     place of those after this time
     */
    record StartEpoch(long epoch, long leaseMs, @Nullable Long committedUntilMs) implements Command {
        public StartEpoch(long epoch, long leaseMs) {
            this(epoch, leaseMs, null);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Signs a user's session out. The coordinator's history records it, and the queue's state does not change. */
    record RevokeUserSession(String sessionId) implements Command {

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Starts the notifications of a receiver after {@code cursor}. It has no effect if the receiver has a cursor. */
    record AddReceiver(NotificationCursor cursor) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Advances the cursor of a receiver, if it has one. */
    record AdvanceReceiver(NotificationCursor cursor) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Deletes the cursor of {@code receiver}. */
    record RemoveReceiver(String receiver) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records the problems of which receivers are notified. A repetition has no effect. */
    record RecordProblems(List<ProblemReport> begun, List<Long> endedNumbers) implements Command {
        public RecordProblems {
            begun = List.copyOf(begun);
            endedNumbers = List.copyOf(endedNumbers);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Accepts a change. A retry with the same id and digest succeeds without effect. */
    record SubmitChange(Submission submission) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Accepts a branch of the repository, unless its analysis is stale. */
    record SubmitBranch(BranchSubmission branch) implements Command {

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records that the submission {@code id} was answered with {@code change}. It is rejected if {@code id} has another use. */
    record RecordAlias(ChangeId id, ChangeId change) implements Command {

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Withdraws a change. Only its submitter or an administrator may. A retry succeeds without effect. */
    record CancelChange(ChangeId change, String actor, boolean administrator) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Charges a slot, and assigns a build id and a worker session.
     *
     * @param assumesNotLanded the dependencies left out of the tree; all other unresolved dependencies are assumed to
     *     land. Empty for a probe.
     * @param includedDependencies the dependencies in a probe's tree, to which stack ancestors are added. Empty for a path.
     */
    record FundBuild(
            ChangeId head, BuildKind kind, List<ChangeId> assumesNotLanded, List<ChangeId> includedDependencies)
            implements Command {
        public FundBuild {
            assumesNotLanded = List.copyOf(assumesNotLanded);
            includedDependencies = List.copyOf(includedDependencies);
        }

        public FundBuild(ChangeId head, BuildKind kind, List<ChangeId> assumesNotLanded) {
            this(head, kind, assumesNotLanded, List.of());
        }

        public static FundBuild createProbe(ChangeId head, List<ChangeId> includedDependencies) {
            return new FundBuild(head, BuildKind.PROBE, List.of(), includedDependencies);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Like {@link FundBuild}, for a build whose {@code members} land together or not at all, or for a probe whose members may be held. Its
     * failure is never a verdict.
     *
     * @param assumesNotLanded the dependencies of members that are left out of the tree. Empty for a probe
     * @param includedChanges the other pending or held changes in a probe's tree, to which stack ancestors are added. Empty for a path
     */
    record FundGroup(
            List<ChangeId> members, BuildKind kind, List<ChangeId> assumesNotLanded, List<ChangeId> includedChanges)
            implements Command {
        public FundGroup {
            members = List.copyOf(members);
            assumesNotLanded = List.copyOf(assumesNotLanded);
            includedChanges = List.copyOf(includedChanges);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Holds a change that is probably unsound, with {@code HoldReason.SUSPECTED}, so that it blocks only its stack. */
    record HoldSuspect(ChangeId change) implements Command {

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Holds {@code changes} until {@link ReleaseChanges}, so that later changes may overtake them. It skips a change that is final,
     * urgent or landing, or is held for another reason than its parent.
     *
     * @param reason a {@linkplain HoldReason#isPlannerHold planner's hold}
     */
    record HoldChanges(List<ChangeId> changes, HoldReason reason) implements Command {
        public HoldChanges {
            changes = List.copyOf(changes);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Appends {@code changes} to the queue in their order of acceptance, with the descendants that wait only for them. It skips a change
     * that has no planner's hold, or whose parent stays held.
     */
    record ReleaseChanges(List<ChangeId> changes) implements Command {
        public ReleaseChanges {
            changes = List.copyOf(changes);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Requests that a running build stop. Its slot stays charged until {@link FinishBuild}. A job's run starts again. */
    record PreemptBuild(BuildId build) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Reports that a build has stopped or will never start, and releases its slot. */
    record FinishBuild(BuildId build, SessionId session, BuildReport report) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Records tests that have failed in {@code run}, which has not ended. They are evidence for the leader, and the run's result may still
     * be a pass. It has no effect on a run that is cancelling, and a retry has none either.
     */
    record ReportFailures(BuildId run, SessionId session, List<FailedTest> tests) implements Command {
        public ReportFailures {
            tests = TestResults.limitFailedTests(tests);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records failed {@code tests} of {@code run}, which is on the team's CI. They are no evidence, and join its result if that is a pass. */
    record RecordCiUpload(BuildId run, List<FailedTest> tests) implements Command {
        public RecordCiUpload {
            tests = TestResults.limitFailedTests(tests);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Adds {@code tests} to the finished build of {@code change} that {@code run} has failed. The other checks of a run on the team's CI
     * continue after the first failure. A retry has no effect.
     */
    record ReportLateFailures(ChangeId change, BuildId run, List<FailedTest> tests) implements Command {
        public ReportLateFailures {
            tests = TestResults.limitFailedTests(tests);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Permits one push of {@code branches}, whose runs must be running and have none yet. Their {@code pushNumber} must follow that of
     * the previous push, so that two leaders cannot use the same.
     */
    record RecordCiBranches(List<CiBranch> branches) implements Command {
        public RecordCiBranches {
            branches = List.copyOf(branches);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Makes the queue's runs on the team's CI match the {@code branches} that exist, once in each epoch. An unknown branch is charged as
     * a cancelling run, also beyond the budget.
     */
    record AdoptCiBranches(List<CiBranch> branches) implements Command {
        public AdoptCiBranches {
            branches = List.copyOf(branches);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Records whether the leader is unable to push the branches of runs. During such an outage the team's CI gets no run of this queue, and
     * the jobs of the runs that have no branch wait again, so that other queues can use their slots.
     */
    record SetCiOutage(boolean hasOutage) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Replaces the queue's refuted assumptions about the team's CI, so that a later leader does not rely on them. */
    record SetCiRefutations(List<CiRefutation> refutations) implements Command {
        public SetCiRefutations {
            refutations = List.copyOf(refutations);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Charges {@code branch}, whose run continues after the release of its slot, as a cancelling run. It may exceed the budget. */
    record ChargeCiBranch(CiBranch branch) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records that the push with {@code pushNumber} has taken effect. Its runs then keep their slots even if the remote loses that push. */
    record ConfirmCiPush(long pushNumber) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records the page and the checks of {@code run} on the team's CI. Its timeout starts again if {@code attemptCount} has risen. */
    record RecordCiStart(BuildId run, @Nullable String url, int attemptCount, List<String> checkStates)
            implements Command {
        public RecordCiStart {
            checkStates = List.copyOf(checkStates);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Reports that {@code run} has ended on the team's CI, or can never start there. A {@code LOST} report can count against the
     * change, as a worker's does; a {@code CANCELLED} one cannot.
     *
     * @param hasBranch whether the sender saw a {@link CiBranch}. The command is rejected if another leader has recorded one since
     * @param keepsSlot whether only the result is known, and the CI may still start a check. An adopted run then takes over the branch and
     *     the slot
     */
    record FinishCiRun(BuildId run, BuildReport report, boolean hasBranch, boolean keepsSlot) implements Command {
        public FinishCiRun(BuildId run, BuildReport report, boolean hasBranch) {
            this(run, report, hasBranch, false);
        }

        /** Finishes a run that has no branch. */
        public FinishCiRun(BuildId run, BuildReport report) {
            this(run, report, false);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Sets how many matching passes {@code change} needs, against an intermittent defect. While it has fewer, it does not land,
     * and its passes do not override its failures.
     */
    record RequirePasses(ChangeId change, int passCount) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Does what has become due with time alone: see {@link AttributionView#getNextTimerAtMs}, and the ends of pauses and quarantines. */
    record AdvanceTime() implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Proposes to fail a change that has a failed or lost build whose assumptions held. The failure is {@linkplain
     * PendingChange#isFailureDeferred deferred} until other causes are ruled out.
     */
    record FailChange(ChangeId change, @Nullable ChangeId conflictsWith, List<ChangeId> conflictCandidates)
            implements Command {
        public FailChange {
            conflictCandidates = List.copyOf(conflictCandidates);
        }

        public FailChange(ChangeId change, @Nullable ChangeId conflictsWith) {
            this(change, conflictsWith, List.of());
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Opens a worker session. On an open one it only replaces the labels. It is rejected for a recently closed one. */
    record OpenSession(SessionId session, String workerName, int slotCount, long leaseMs, List<String> labels)
            implements Command {
        public OpenSession(SessionId session, String workerName, int slotCount, long leaseMs) {
            this(session, workerName, slotCount, leaseMs, List.of());
        }

        /** Opens the session of an in-process worker, which needs no lease. */
        public OpenSession(SessionId session, String workerName, int slotCount) {
            this(session, workerName, slotCount, 0);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Makes a CI job the worker of an unclaimed session. The same claim may be repeated; any other is rejected. */
    record ClaimSession(SessionId session, JobClaim claim) implements Command {

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Sets or clears suspicion. Suspicion makes the session's builds cancelling; they stay charged. */
    record SetSessionSuspected(SessionId session, boolean suspected) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Replaces the limits that decide which new runs a session gets. */
    record SetSessionLimits(SessionId session, SessionLimits limits) implements Command {

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Stores for later leaders how long a session has been silent. It has no effect unless {@code suspected} still holds. */
    record RecordSilence(SessionId session, boolean suspected, long silentMs) implements Command {

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Closes a session whose builds have all stopped, by lease expiry or shutdown, and releases them as lost.
     *
     * @param silentSinceMs when the worker stopped responding, if known; a build funded later did not cause its loss
     */
    record CloseSession(SessionId session, @Nullable Long silentSinceMs) implements Command {
        /** The {@code silentSinceMs} of a worker's own shutdown. From rules version 4, its builds are cancelled, not lost. */
        public static final long SHUTDOWN = -1;

        public CloseSession(SessionId session) {
            this(session, null);
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /**
     * Applies {@code control} unless its setting was set after the client read {@code observedVersion} from
     * {@link QueueView#getControlVersion}. A retry succeeds without effect.
     */
    record ApplyControl(Control control, long observedVersion) implements Command {

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }
}
