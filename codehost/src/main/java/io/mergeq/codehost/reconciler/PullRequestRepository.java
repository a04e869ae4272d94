package io.mergeq.codehost.reconciler;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.CommitFiles;
import io.mergeq.git.GitChange;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The git repository, as the reconciler uses it. Methods are thread-safe, block, and throw a {@link CodeHostException} if git fails. */
public interface PullRequestRepository {
    /** Returns the paths in which {@code change} lands edits that its diff against one of {@code targetTips} did not show. */
    List<String> listUnshownPaths(GitChange change, List<String> targetTips);

    /** Like {@link #listUnshownPaths(GitChange, List)}, for each tip that the mainline has had since {@code time}. */
    List<String> listUnshownPaths(GitChange change, Instant time);

    /**
     * Returns whether {@code head} adds to the mainline, which is at {@code targetTip}, only the diff that the host has shown for
     * {@code approvedCommit} since {@code time}. Returns false if the remote no longer has that commit.
     */
    boolean hasSameDiff(String approvedCommit, Instant time, String head, String targetTip);

    /** Returns whether the queue began to record its branch only after {@code time}, as after that branch was deleted and created again. */
    boolean isRecordedOnlyAfter(Instant time);

    /** Returns whether change {@code id}, which is on the mainline, had landed at {@code time}. */
    boolean hasLandedBefore(ChangeId id, Instant time);

    /** Returns whether the mainline still has the edits of {@code head}, which landed as part of the commit {@code landing}. */
    boolean hasLandedEdits(String head, String landing);

    /** Returns the latest landing on the mainline whose trailers list {@code head}. */
    Optional<String> findLandingOf(String head);

    /** Returns whether {@code commit} is an ancestor of the mainline's present tip. */
    boolean isOnMainline(String commit);

    /** Returns whether the mainline has the commit {@code landing}, but the history of {@code hostTip} does not. */
    boolean lacksLanding(String hostTip, String landing);

    /** What a rollback of the remote has done to a landing. */
    enum LandingStatus {
        /** The remote has it, or a force-push has removed it. */
        CONFIRMED,
        /** The remote lacks it, and may get it again. */
        UNRESOLVED,
        /** An operator has accepted its loss. */
        LOST
    }

    /** {@code hostTip} is a tip of the mainline that the host has shown. */
    LandingStatus readLandingStatus(String hostTip, Verdict.Landed landing);

    /** Returns the paths that {@code change} modifies. */
    List<String> listOwnPaths(GitChange change);

    /** Returns the paths in the host's diff of {@code head} against {@code targetTip}. */
    List<String> listShownPaths(String head, String targetTip);

    /** Returns the text of the first of {@code paths} that the mainline has, or the empty string. */
    String readMainlineFile(List<String> paths);

    /** Returns those of {@code paths} that are files of {@code commit} or of the mainline. */
    Set<String> selectFiles(String commit, List<String> paths);

    /** Returns the objects that the commits of {@code head} add to the host's LFS store. */
    List<CommitFiles.LfsObject> listLfsObjects(String head);

    /**
     * Returns whether the queue has inspected the mainline, so that no pending change has landed unnoticed.
     *
     * @param current whether that must be the present tip; otherwise any tip since this coordinator's start suffices
     */
    boolean isMainlineInspected(boolean current);

    /** Deletes {@code branch} if it is at {@code commit}, and returns false if it has moved or the remote declines. */
    boolean deleteBranch(String branch, String commit);
}
