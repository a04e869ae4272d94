package io.mergeq.core.managers;

import static io.mergeq.core.command.Rejection.Reason.CONFLICTING_CONTENT;
import static io.mergeq.core.command.Rejection.Reason.PERMISSION_DENIED;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_PARENT;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.verdicts.VerdictManager;
import org.jspecify.annotations.Nullable;

/** Accepts and withdraws changes, idempotently. */
@Internal
public final class SubmissionManager {
    /**
     * The limit on {@link QueueState#getPendingTargetCount} for a change that inherits targets. It applies from rules version 4 on.
     */
    private static final long MAX_PENDING_TARGET_COUNT = 2_000_000;

    private final QueueState state;
    private final VerdictManager verdicts;

    public SubmissionManager(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.verdicts = verdicts;
    }

    /** Rejects a new change whose request is small, but whose inherited targets would exhaust the heap. */
    public void requireBoundedInheritance(ChangeSpec spec) throws CommandRejectedException {
        PendingChange parent = spec.parent() == null ? null : state.findUndecidedChange(spec.parent());
        if (parent != null
                && state.getRules().orderRules().limitsInheritedTargets()
                && state.getPendingTargetCount() + parent.getSpec().targets().size() > MAX_PENDING_TARGET_COUNT
                && !spec.affectsAllTargets()
                && !parent.getSpec().affectsAllTargets()
                && !parent.getSpec().targets().stream().allMatch(spec::listsTarget)
                && state.findSubmission(spec.id()) == null) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT,
                    "the pending changes have too many targets for change " + spec.id()
                            + " to inherit those of its parent (limit " + MAX_PENDING_TARGET_COUNT
                            + " in total); list them in targets, or submit it later");
        }
    }

    /** Rejects a new change that would exceed its author's limit. It may replace {@code superseded}. */
    public void requireAuthorCapacity(ChangeSpec spec, @Nullable PendingChange superseded)
            throws CommandRejectedException {
        Integer limit = state.getSettings().authorRules().maxPendingChanges();
        if (limit != null
                && state.countChangesByAuthor(spec.author()) >= limit
                && (superseded == null || !superseded.getSpec().author().equals(spec.author()))
                && state.findSubmission(spec.id()) == null) {
            throw new CommandRejectedException(
                    PERMISSION_DENIED,
                    "queue " + state.getName() + " allows " + limit + " pending changes per author, and "
                            + spec.author() + " has " + state.countChangesByAuthor(spec.author())
                            + "; submit again when one is final");
        }
    }

    public void submitChange(Submission submission) throws CommandRejectedException {
        ChangeSpec spec = submission.spec();
        if (state.getRules().orderRules().isReservedId(spec.id())) {
            throw new CommandRejectedException(Rejection.Reason.INVALID_ARGUMENT, "id " + spec.id() + " is reserved");
        }
        Submission existing = state.findSubmission(spec.id());
        if (existing != null) {
            if (!existing.contentDigest().equals(submission.contentDigest())) {
                throw new CommandRejectedException(
                        CONFLICTING_CONTENT, "id " + spec.id() + " was already submitted with different content");
            }
            return;
        }
        if (state.cluster.isIdUsed(spec.id())) {
            throw new CommandRejectedException(CONFLICTING_CONTENT, "id " + spec.id() + " is in use in another queue");
        }
        if (state.getSettings().authorRules().assignsLowPriority(spec.author(), submission.submitter())) {
            spec = spec.withPriority(Priority.LOW);
        }

        boolean orphaned = false;
        ChangeId parentId = spec.parent();
        if (parentId != null) {
            PendingChange parent = state.findUndecidedChange(parentId);
            Verdict parentVerdict = state.findVerdict(parentId);
            if (parent != null) {
                // Inheriting the targets makes every pending ancestor a dependency.
                spec = spec.withAdditionalTargets(parent.getSpec().targets());
            } else if (parentVerdict != null) {
                orphaned = parentVerdict.state() != FinalState.LANDED;
            } else {
                throw new CommandRejectedException(UNKNOWN_PARENT, "parent " + parentId + " does not exist");
            }
        }
        PendingChange change = new PendingChange(spec, state.allocateSequences(1), state.getTimeMs());
        state.addToGraph(change);
        state.addPendingSubmission(
                new Submission(spec, submission.payload(), submission.submitter(), submission.contentDigest()));
        String submitter = state.getRules().orderRules().logsSubmitter() ? submission.submitter() : null;
        state.events.add(new QueueEvent.ChangeAccepted(spec, change.getSequence(), submitter));
        if (orphaned) {
            verdicts.scheduleOrphanFailure(change);
        } else if (verdicts.getHolds().hasHeldParent(change)) {
            verdicts.getHolds().holdChange(change, HoldReason.PARENT_HELD);
        }
    }

    public void cancelChange(Command.CancelChange command) throws CommandRejectedException {
        ChangeId id = command.change();
        Submission submission = state.findSubmission(id);
        if (submission != null
                && !command.administrator()
                && !submission.submitter().equals(command.actor())) {
            throw new CommandRejectedException(
                    PERMISSION_DENIED, "only the submitter of change " + id + " or an administrator may cancel it");
        }
        if (!(state.findVerdict(id) instanceof Verdict.Cancelled)) {
            verdicts.resolveChange(state.requireUndecidedChange(id), new Verdict.Cancelled(command.actor()));
        }
    }
}
