package io.mergeq.git.landing;

import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.git.GitException;
import java.util.List;
import java.util.stream.Stream;

/** The operations on commits with which a rollback of the remote is recognized and repaired. Each {@code tip} has been fetched. */
public interface RemoteHistory {
    /** Returns whether this coordinator has {@code commit}, or can fetch it. */
    boolean tryFetchCommit(String commit) throws GitException;

    /** Returns whether {@code commit} is {@code tip} or one of its ancestors. */
    boolean reachesCommit(String tip, String commit) throws GitException;

    /** Returns whether this coordinator has {@code commit}, and it has an ancestor in common with {@code tip}. */
    boolean sharesHistory(String tip, String commit) throws GitException;

    /** Returns whether {@code tip} has a commit from which one of {@code landings} has branched. That identifies the repository too. */
    default boolean containsAnyBase(String tip, Stream<FinalChange> landings) throws GitException {
        return false;
    }

    /** Returns the elements of {@code landings} that the move from {@code oldCommit} to {@code tip} loses. Both list the newest first. */
    List<ChangeOutcome> findLostLandings(String oldCommit, String tip, Iterable<ChangeOutcome> landings)
            throws GitException;

    /** Makes {@code commit} available to an operator, and returns the ref that has it. */
    String publishCommit(String commit) throws GitException;
}
