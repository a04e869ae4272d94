package io.mergeq.codehost.reconciler;

import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.reconciler.PullRequestQueue.UrgencyControl;
import io.mergeq.core.model.ChangeId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes a change urgent while its pull request has the label for that, and carries urgency over a push. Each addition of the label
 * is applied once, under an actor that names it, so a later {@code mergeq urgent --clear} stays in effect, also after a failover.
 */
record UrgencyReconciler(CodeHost host, PullRequestQueue queue, String labelName, OptionalSteps steps) {
    /** No user name has a space. */
    private static final String LABEL_ACTOR_PREFIX = "the label ";

    /** Returns whether an administrator has given {@code pullRequest} the label. */
    boolean hasEffectiveLabel(PullRequest pullRequest) {
        PullRequest.UrgentLabel label = pullRequest.urgentLabel();
        return label != null && host.isAdministrator(label.user());
    }

    /** {@code previous} is the attempt that preceded the pending change {@code id}. */
    void reconcileUrgency(PullRequest pullRequest, ChangeId id, @Nullable QueueEntry previous) {
        List<UrgencyControl> controls = queue.listUrgencyControls(id);
        if (controls.isEmpty()
                && previous != null
                && previous.isWithdrawn()
                && AdmissionRules.isRequestedBy(previous, pullRequest)) {
            findActiveControl(queue.listUrgencyControls(previous.id()))
                    .filter(control -> !isFromLabel(control))
                    .ifPresent(control -> queue.applyUrgencyControl(id, control));
        }
        PullRequest.UrgentLabel label = pullRequest.urgentLabel();
        if (label != null) {
            UrgencyControl control = new UrgencyControl(
                    true,
                    LABEL_ACTOR_PREFIX + labelName + ", added by " + label.user() + " in event " + label.eventId());
            if (controls.contains(control)) {
                return;
            }
            if (hasEffectiveLabel(pullRequest)) {
                queue.applyUrgencyControl(id, control);
                return;
            }
            steps.runStep(
                    "the comment on the urgency of " + id,
                    () -> host.addCommentOnce(
                            pullRequest.number(),
                            "urgent " + label.eventId(),
                            "The label `" + labelName + "` has no effect, because `" + label.user()
                                    + "` is not an administrator of the repository. An administrator can remove it and add it again."));
        }
        if (findActiveControl(controls).filter(UrgencyReconciler::isFromLabel).isPresent()) {
            queue.applyUrgencyControl(id, new UrgencyControl(false, LABEL_ACTOR_PREFIX + labelName + ", removed"));
        }
    }

    private static Optional<UrgencyControl> findActiveControl(List<UrgencyControl> newestFirst) {
        return newestFirst.stream().findFirst().filter(UrgencyControl::urgent);
    }

    private static boolean isFromLabel(UrgencyControl control) {
        return control.actor().startsWith(LABEL_ACTOR_PREFIX);
    }
}
