package io.mergeq.coordinator.landing;

import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineUpdate;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.GitException;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.OutdatedBuilds.BuildBase;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The lander's only access to git. Calls block, and each may be repeated after an exception. */
public interface LandingRepository {
    /** Describes one move of the mainline. */
    interface UpdateFactory {
        /** See {@link MainlineInspector.Inspection#createUpdate}. */
        MainlineUpdate createUpdate(List<Submission> submissions, Set<ChangeId> rewriteConflicts) throws GitException;
    }

    /** Returns the tip of the remote's default branch. */
    String fetchMainline() throws GitException;

    /** Returns the value of the fencing ref, or an empty string. It throws if the remote cannot decide an intent. */
    String readFence() throws GitException;

    /** Creates one commit on {@code tip} for each of {@code changes}, up to the first that conflicts or has an invalid base. */
    ApplyResult createCommits(String tip, List<Submission> changes, long commitTimeS) throws GitException;

    /** Returns how many leading {@code commits} on {@code tip} affect only the targets of their element of {@code changes}. */
    int countCoveredCommits(String tip, List<String> commits, List<Submission> changes) throws GitException;

    /** See {@link MainlineInspector#findOutdatedChanges}. */
    default Optional<Set<ChangeId>> findOutdatedChanges(String commit, Submission change, List<BuildBase> builds)
            throws GitException {
        return Optional.empty();
    }

    /** Returns the errors of the {@code changes} whose element of {@code commits} makes the target graph invalid. */
    Map<ChangeId, String> findGraphErrors(String tip, List<String> commits, List<Submission> changes)
            throws GitException;

    /** See {@link JobFile#readJobs}. */
    List<RequiredJob> readJobs(String commit) throws GitException;

    /** See {@link JobFile#validateJobs}. */
    void validateJobs(String commit) throws GitException;

    /** See {@link JobFile#countCommitsBeforeEdit}. */
    int countCommitsBeforeJobEdit(String tip, List<String> commits) throws GitException;

    /** Pushes {@code intent}, whose members are {@code changes}, and abandons it if that fails. */
    IntentOutcome finishIntent(LandingIntent intent, List<Submission> changes) throws GitException;

    /**
     * Returns whether the commit of one of {@code otherChanges} can be created on {@code tip}, or without any an empty one. It
     * tells an error of one change from an error of the remote or of this machine.
     */
    default boolean canCreateCommit(String tip, List<Submission> otherChanges, long commitTimeS) throws GitException {
        return false;
    }

    /** Returns whether the remote declines the abandoned {@code intent}, but would accept one of {@code otherChanges}. */
    default boolean isDeclinedUnlike(LandingIntent intent, List<Submission> otherChanges) throws GitException {
        return false;
    }

    /** Abandons {@code intent} unless it has already landed. */
    IntentOutcome abandonIntent(LandingIntent intent, String reason) throws GitException;

    /** Compares {@code oldCommit} with the fetched {@code tip}, and finds the {@code submissions} that it holds. */
    UpdateFactory inspectUpdate(String oldCommit, String tip, List<Submission> submissions) throws GitException;

    /**
     * Stores on the remote what the move from {@code oldCommit} to the fetched {@code tip} hides from later submissions.
     *
     * @param isUnseen whether the move may precede the latest restore or recovery
     */
    default void recordMove(String oldCommit, String tip, boolean isUnseen) throws GitException {}

    /** Throws if {@code tip} belongs to another repository than {@code oldCommit}. */
    void requireSameRepository(String oldCommit, String tip) throws GitException;
}
