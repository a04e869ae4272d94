package io.mergeq.codehost.reconciler;

import com.google.common.collect.ListMultimap;
import io.mergeq.codehost.CodeHost;
import io.mergeq.core.model.ChangeId;
import java.util.Optional;

/**
 * The queues of one repository, by their names. Methods are thread-safe, and block and throw like those of {@link PullRequestQueue}.
 */
public interface RepositoryQueues {
    /** A queue, and the client that applies the rules of its branch. A queue that restarts has another instance. */
    record Destination(CodeHost host, PullRequestQueue queue, PullRequestReader reader) {}

    /** Returns the text that precedes {@code pr-} in the ids of this repository's changes. */
    String getIdPrefix();

    /** Returns whether any pending or final change of the cluster has {@code id}. */
    boolean containsChange(ChangeId id);

    /** Returns the queue of the change {@code id}, if that is one of these queues. */
    Optional<String> findChangeQueue(ChangeId id);

    /** Returns the queue that lands on {@code branch}. */
    Optional<String> findBranchQueue(String branch);

    String getDefaultBranch();

    /** Returns whether the repository has more than one queue. A pattern counts as a queue. */
    boolean hasSeveralQueues();

    /** Returns the queue through which a pull request is read and answered until its own is known. */
    Optional<String> findFallbackQueue();

    /** Returns nothing while the queue {@code name} may not write to the code host. */
    Optional<Destination> openQueue(String name);

    ListMultimap<String, QueueEntry> listPendingEntries();

    /** Returns those of each queue's {@code limit} most recent final entries whose verdicts may be partly published, oldest first. */
    ListMultimap<String, QueueEntry> listRecentVerdicts(int limit);

    /** Returns each queue's {@code limit} most recent final entries of any age, oldest first. */
    ListMultimap<String, QueueEntry> listFinalEntries(int limit);
}
