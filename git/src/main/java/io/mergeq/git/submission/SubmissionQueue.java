package io.mergeq.git.submission;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.GitException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated queue, as branch submission uses it. Methods block, and throw an unchecked exception without a quorum. */
public interface SubmissionQueue {
    /** Finds any change that was final at the latest read. */
    @Nullable
    FinalChange findFinalChange(ChangeId id);

    /** Finds the change with which the submission {@code id} had been answered at the latest read. */
    @Nullable
    ChangeId findAlias(ChangeId id);

    /** Returns whether {@code change} belongs to a removed queue whose name this queue has. */
    default boolean isOfRemovedQueue(FinalChange change) {
        return false;
    }

    /** Returns up to {@code limit} of the most recently resolved changes. */
    List<FinalChange> listRecentFinalChanges(int limit);

    /** Reads the landed changes on demand, newest first. */
    Stream<FinalChange> streamLandedChanges();

    /** Finds a recent intent that ends with {@code tipCommit}. It may miss one that precedes the latest direct push. */
    Optional<LandingIntent> findIntent(String tipCommit);

    /** Reads linearizably, in constant time if {@code knownEntry} comes from an earlier call. */
    SubmissionLog.Read readSubmissionLog(SubmissionLog.@Nullable Entry knownEntry);

    /** Fetches the mainline and records a direct push, unless an intent is open or the queue keeps changing. */
    void recordMainline() throws GitException;

    /** Returns the changes that are held because they conflict with a force-push. */
    Set<ChangeId> listRewriteConflicts();

    /** Returns the other queues of this queue's repository. */
    OtherQueues readOtherQueues();

    /** Returns whether the remote has moved back, and the queue keeps its tip until an operator decides. */
    boolean hasOpenRollback();

    Optional<Rejection> executeCommand(Command command);
}
