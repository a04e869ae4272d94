package io.mergeq.core.managers;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ClusterState;
import io.mergeq.core.state.ControlRequests.Request;
import io.mergeq.core.state.QueueState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes delayed and repeated control requests. Two requests conflict if they write the same setting of any queue. */
record ControlConflicts(ClusterState cluster) {
    /** Returns whether {@code request} has taken effect before, or throws if it could undo a request that followed its version. */
    boolean checkRepetition(Request request) throws CommandRejectedException {
        List<Request> laterRequests = cluster.controls.getRequestsAfter(request.observedVersion());
        int repetitionIndex = laterRequests.indexOf(request);
        // An equal request may be another client's, so it is a repetition only while its setting still holds.
        if (repetitionIndex >= 0 && !cluster.rules.orderRules().rejectsUndoneRequests()) {
            return true;
        }
        for (Request later : laterRequests.subList(repetitionIndex + 1, laterRequests.size())) {
            if (later.hasSameSetting(request)) {
                throw createStaleError(request, request.control().getSettingName() + " was set", later);
            } else if (cluster.rules.orderRules().comparesControlScopes() && hasOverlap(request, later)) {
                throw createStaleError(request, describeEffect(later), later);
            }
        }
        return repetitionIndex >= 0;
    }

    private boolean hasOverlap(Request first, Request second) {
        if (isRemovedBy(first, second) || isRemovedBy(second, first)) {
            return true;
        }
        // A client may send one control to a pattern and to its queues, with the same version.
        return !first.control().equals(second.control())
                && writeSameSetting(first.control(), second.control())
                && (coversScope(first, second) || coversScope(second, first));
    }

    /** A removal discards every setting of its queues, and a later queue of the same name is another one. */
    private boolean isRemovedBy(Request request, Request removal) {
        return removal.control() instanceof Control.RemoveQueue
                && findQueue(request) != null
                && coversScope(removal, request);
    }

    private static boolean writeSameSetting(Control first, Control second) {
        if (first instanceof Control.FreezeControl && second instanceof Control.FreezeControl) {
            // A lift applies to every window, and setting a window ends its lift.
            return first instanceof Control.LiftFreeze || second instanceof Control.LiftFreeze;
        }
        return (isPauseControl(first) && isPauseControl(second))
                || (first instanceof Control.SetQueue && second instanceof Control.SetQueue);
    }

    private static boolean isPauseControl(Control control) {
        return control instanceof Control.PauseLanding || control instanceof Control.ResumeLanding;
    }

    private boolean coversScope(Request outer, Request inner) {
        QueueName outerName = findQueue(outer);
        QueueName innerName = findQueue(inner);
        if (outerName == null || innerName == null) {
            return outerName == null;
        }
        QueueState innerQueue = cluster.queues.get(innerName);
        return outerName.equals(innerName)
                || (innerQueue != null
                        && outerName.equals(innerQueue.getSettings().parent()));
    }

    /** Returns the queue or pattern whose setting {@code request} writes, or null if it concerns all queues. */
    private static @Nullable QueueName findQueue(Request request) {
        Control control = request.control();
        if (control instanceof Control.SetQueue update) {
            return update.queue();
        } else if (control instanceof Control.RemoveQueue removal) {
            return removal.queue();
        }
        return control.isClusterWide() || AllQueuesManager.concernsAllQueues(control) ? null : request.queue();
    }

    private static String describeEffect(Request request) {
        Control control = request.control();
        if (control.isClusterWide()) {
            return control.getSettingName() + (control instanceof Control.RemoveQueue ? " was removed" : " was set");
        }
        QueueName queue = findQueue(request);
        return control.getSettingName() + (queue == null ? " of all queues" : " of queue " + queue) + " was set";
    }

    private static CommandRejectedException createStaleError(Request request, String effect, Request later) {
        return new CommandRejectedException(
                Rejection.Reason.STALE_CONTROL,
                effect + " by " + later.control().actor() + " after control_version " + request.observedVersion());
    }
}
