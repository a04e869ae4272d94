package io.mergeq.core.queue;

import static io.mergeq.core.command.Rejection.Reason.CONFLICTING_CONTENT;
import static io.mergeq.core.command.Rejection.Reason.PERMISSION_DENIED;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_PARENT;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.mainline.HoldReason;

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
                && state.rulesVersion >= RulesVersion.V4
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

    public void submitChange(Submission submission) throws CommandRejectedException {
        ChangeSpec spec = submission.spec();
        if (state.rulesVersion < RulesVersion.V4 && spec.id().equals(ChangeId.MAINLINE)) {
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
        PendingChange change = new PendingChange(spec, state.nextSequence++, state.timeMs);
        state.addToGraph(change);
        state.addPendingSubmission(
                new Submission(spec, submission.payload(), submission.submitter(), submission.contentDigest()));
        String submitter = state.rulesVersion >= RulesVersion.V2 ? submission.submitter() : null;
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
