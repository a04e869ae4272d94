package io.mergeq.coordinator.landing;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiChecks;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.GitException;
import io.mergeq.git.landing.IntentOutcome;
import io.mergeq.git.landing.IntentRemote;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.OutdatedBuilds.BuildBase;
import io.mergeq.git.landing.RemoteHistory;
import io.mergeq.git.submission.AcceptedBranch;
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

        /** See {@link MainlineInspector.Inspection#rebaseChanges}. */
        default List<AcceptedBranch> rebaseChanges(List<Submission> submissions) throws GitException {
            return List.of();
        }
    }

    /** Returns the tip of the remote's default branch. */
    String fetchMainline() throws GitException;

    /** Returns whether the mainline was at {@code commit} at its latest fetch or push. It does not contact the remote. */
    default boolean isMainlineFetched(String commit) throws GitException {
        return true;
    }

    /** Returns the operations on the fence, or nothing if intents are decided without a push. */
    Optional<IntentRemote> findFencedRemote();

    RemoteHistory getHistory();

    /** Throws if the remote cannot decide an intent. */
    default void requireAtomicPushes() throws GitException {}

    /** Creates one commit on {@code tip} for each of {@code changes}, up to the first that conflicts or has an invalid base. See {@link io.mergeq.git.CommitOptions#groups}. */
    ApplyResult createCommits(String tip, List<Submission> changes, Map<ChangeId, BuildId> groups, long commitTimeS)
            throws GitException;

    /** Returns the new forms of those of {@code containers} whose diff is wrong now that a part of it has landed on {@code tip}. */
    default List<AcceptedBranch> rebaseChanges(String tip, List<Submission> containers, List<Submission> undecided)
            throws GitException {
        return List.of();
    }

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

    /** Returns the checks of this coordinator's configuration, which {@link #readJobs} includes. */
    default CiChecks getCiChecks() {
        return CiChecks.NONE;
    }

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

    /** See {@link io.mergeq.git.landing.HookCheck#suggestsScannerOutage}. */
    default boolean suggestsScannerOutage(LandingIntent intent, List<Submission> otherChanges) throws GitException {
        return false;
    }

    /** Returns the first of {@code changes}, the members of the abandoned {@code intent}, that probes show the remote to decline. */
    default Optional<ChangeId> findDeclinedMember(LandingIntent intent, List<Submission> changes) throws GitException {
        return Optional.empty();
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
