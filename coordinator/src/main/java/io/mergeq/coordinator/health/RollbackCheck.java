package io.mergeq.coordinator.health;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.MainlineView;
import io.mergeq.git.landing.RemoteRefs;
import java.util.List;
import java.util.Optional;

/** Describes the open rollback of the git remote, and its remedy. */
public final class RollbackCheck {
    private static final int MAX_NAMED_CHANGES = 10;

    private RollbackCheck() {}

    public static Optional<String> findProblem(MainlineView mainline, QueueName queue) {
        String command = queue.equals(QueueName.DEFAULT) ? "mergeq rollback" : "mergeq rollback --queue " + queue;
        return Optional.ofNullable(mainline.getRollbacks().openRollback())
                .map(rollback -> rollback.remoteCommit().equals(RemoteRefs.NO_COMMIT)
                        ? describeDeletedBranch(rollback, command)
                        : "nothing lands, because "
                                + (rollback.newBranch() == null
                                        ? "the git remote has moved back"
                                        : "the git remote's default branch is now " + rollback.newBranch())
                                + ": it is at " + rollback.remoteCommit() + " instead of " + mainline.getCommit() + "; "
                                + describeRemedy(rollback, command) + describeLoss(rollback)
                                + describeGain(rollback, mainline));
    }

    private static String describeGain(MainlineRollback rollback, MainlineView mainline) {
        return rollback.countLostChanges() > 0 || rollback.newBranch() != null
                ? ""
                : ". If the remote has gained commits instead, such as those of an abandoned landing, force-push "
                        + mainline.getCommit() + " to remove them";
    }

    private static String describeDeletedBranch(MainlineRollback rollback, String command) {
        return "nothing lands, because the queue's branch was deleted before its last landing could be confirmed; push the branch again, or "
                + (rollback.action() == MainlineRollback.Action.ACCEPT_LOSS
                        ? ""
                        : "run '" + command + " --accept-loss' and ")
                + "remove the queue" + describeLoss(rollback);
    }

    private static String describeRemedy(MainlineRollback rollback, String command) {
        if (rollback.action() == MainlineRollback.Action.PUSH) {
            return "a coordinator that has the latter commit pushes it again. If none has it, push it from a clone, or run '"
                    + command + " --accept-loss'";
        }
        return (rollback.newBranch() == null ? "" : "switch back, or ") + "run '" + command
                + " --push' to push the lost commits again, or '" + command
                + " --accept-loss' if the move was deliberate";
    }

    private static String describeLoss(MainlineRollback rollback) {
        List<String> ids = rollback.lostChanges().stream()
                .limit(MAX_NAMED_CHANGES)
                .map(ChangeId::value)
                .toList();
        long otherCount = rollback.countLostChanges() - ids.size();
        return ids.isEmpty()
                ? ". No landed change is lost"
                : ". Lost changes: " + String.join(", ", ids) + (otherCount > 0 ? " and " + otherCount + " more" : "");
    }
}
