package io.mergeq.core.command;

import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.attribution.AttributionView;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.JobClaim;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.queue.BranchSubmission;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.VerdictRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of the state machine. An {@code actor} is the authenticated principal that issued the command. */
public sealed interface Command {
    <X extends Exception> void accept(CommandVisitor<X> visitor) throws X;

    /** Returns the first {@link RulesVersion} whose coordinators all understand this command. It is not logged before. */
    default int getMinRulesVersion() {
        return RulesVersion.V1;
    }

    /** The commands about a git remote, which {@link MainlineCommand} declares. */
    sealed interface RepositoryCommand extends Command permits MainlineCommand {}

    /** The commands about the cause of failed builds, which {@link AttributionCommand} declares. */
    sealed interface FailureCommand extends Command permits AttributionCommand {}

    /** The operators' controls, which {@link Control} declares. */
    sealed interface OperatorCommand extends Command permits Control {}

    /** Sets the first budget. It has no effect on a queue that is already initialized. */
    record InitializeQueue(int budget) implements Command {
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
        public int getMinRulesVersion() {
            return RulesVersion.V4;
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
        public int getMinRulesVersion() {
            if (!branch.containers().isEmpty() || !branch.containedChanges().isEmpty()) {
                return RulesVersion.V4;
            }
            return branch.conflictKeys().isEmpty() ? RulesVersion.V1 : RulesVersion.V2;
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Records that the submission {@code id} was answered with {@code change}. It is rejected if {@code id} has another use. */
    record RecordAlias(ChangeId id, ChangeId change) implements Command {
        @Override
        public int getMinRulesVersion() {
            return RulesVersion.V4;
        }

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
        public int getMinRulesVersion() {
            return includedDependencies.isEmpty() ? RulesVersion.V1 : RulesVersion.V2;
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }

    /** Holds a change that is probably unsound, with {@code HoldReason.SUSPECTED}, so that it blocks only its stack. */
    record HoldSuspect(ChangeId change) implements Command {
        @Override
        public int getMinRulesVersion() {
            return RulesVersion.V3;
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
     * Sets how many matching passes {@code change} needs, against an intermittent defect. While it has fewer, it does not land,
     * and its passes do not override its failures.
     */
    record RequirePasses(ChangeId change, int passCount) implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }

        @Override
        public int getMinRulesVersion() {
            return RulesVersion.V2;
        }
    }

    /** Does what has become due with time alone: see {@link AttributionView#getNextTimerAtMs}. */
    record AdvanceTime() implements Command {
        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }

        @Override
        public int getMinRulesVersion() {
            return RulesVersion.V2;
        }
    }

    /**
     * Fails a change for which {@link VerdictRules#findConfirmedFailure} finds evidence. Until other causes are ruled out, the
     * failure is {@linkplain PendingChange#isFailureDeferred deferred}.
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
        public int getMinRulesVersion() {
            return RulesVersion.V2;
        }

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

    /** Stores for later leaders how long a session has been silent. It has no effect unless {@code suspected} still holds. */
    record RecordSilence(SessionId session, boolean suspected, long silentMs) implements Command {
        @Override
        public int getMinRulesVersion() {
            return RulesVersion.V4;
        }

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
        public int getMinRulesVersion() {
            return control.getMinRulesVersion();
        }

        @Override
        public <X extends Exception> void accept(CommandVisitor<X> visitor) throws X {
            visitor.visit(this);
        }
    }
}
