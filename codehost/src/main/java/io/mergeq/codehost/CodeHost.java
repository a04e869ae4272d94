package io.mergeq.codehost;

import io.mergeq.codehost.ci.CiHost;
import io.mergeq.config.CiConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.Token;
import io.mergeq.git.CommitFiles;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The pull requests of one repository, as the queue of one branch sees them. Implementations are thread-safe. Methods block, and throw a
 * {@link CodeHostException} if the host is unavailable, refuses the request or limits its rate.
 */
public interface CodeHost extends MergeLookup {
    /** The name of the status that mergeq sets. It never counts as a required check. */
    String STATUS_NAME = "mergeq";

    /**
     * How fast pull requests may be read continuously within the host's rate limits.
     *
     * @param minInterval the minimum time between one thread's calls of {@link #readPullRequests}
     * @param gitReadsPerSecond a coordinator's share of the host's limit on git reads
     * @param submissionsPerSecond the part of that share that submissions may use, so that landing does not wait for them
     */
    record ReadLimits(
            int batchSize,
            int threadCount,
            Duration minInterval,
            Optional<Integer> gitReadsPerSecond,
            double submissionsPerSecond) {}

    /**
     * How a branch of a landed pull request is still used.
     *
     * @param childNumbers the open pull requests that target it; none if it is protected or has moved since
     * @param deletable whether the host's merge button would delete it; it may be false while the pull request is open
     * @param moved whether it is unprotected, and has commits that did not land
     */
    record BranchUsage(List<Long> childNumbers, boolean deletable, boolean moved) {
        public static final BranchUsage NONE = new BranchUsage(List.of(), false, false);
        public static final BranchUsage MOVED = new BranchUsage(List.of(), false, true);
    }

    ReadLimits getReadLimits();

    /**
     * Returns a client for the queue that lands on {@code branch}, or if that is empty on the repository's default branch. It applies
     * that branch's rules, and shares everything else with this client.
     */
    CodeHost forBranch(String branch, LandingConfig landing);

    /** Returns the shortest time between polls that the other repositories under the same rate limit leave to this one. */
    default Duration getMinPollInterval() {
        return Duration.ZERO;
    }

    /** Blocks until the other repositories under the same rate limit leave room for one continuous read of a batch. */
    default void acquireReadPermit() throws InterruptedException {}

    /** Returns the client for the results of the team's CI, which shares this client's credentials and rate limits. */
    CiHost getCi();

    /** Names the rules of the mainline that mergeq cannot apply. Nothing may land while there is one. */
    List<String> listUnsupportedRules();

    /** Returns the name of the branch on which the queue lands. */
    String getMainlineBranch();

    /** Returns the method with which the queue lands, and for which {@link PullRequest#commitMessage} is composed. */
    LandingConfig.MergeMethod getMergeMethod();

    /** Returns {@code USER:PASSWORD} for git over HTTP. It is valid for at least 15 minutes. */
    String getGitCredentials();

    /** Maps the number of each open, labelled pull request to a value that changes with its label, head and reviews. */
    Map<Long, String> listLabelledVersions();

    /** Returns a value that changes with the branch rules and the set of writers, or empty if the host has none. */
    Optional<String> readSettingsVersion();

    /** Reads the current state of the pull requests with {@code numbers}, and omits those that do not exist. */
    Map<Long, PullRequest> readPullRequests(List<Long> numbers);

    /** Reads the repository without any pull request, and throws if that fails. */
    void requireAvailability();

    /** Returns the commit that the host's API reports for the full name {@code ref}, or empty if that ref does not exist. */
    Optional<String> findRefCommit(String ref);

    /** Returns the id of the host's repository {@code OWNER/NAME}, which may be a former name, if the credentials can read it. */
    Optional<Long> findRepositoryId(String name);

    /** Returns whether {@code user} administers the repository. */
    boolean isAdministrator(String user);

    /** Returns whether only users with a permission on the repository can read its comments. */
    boolean isPrivate();

    /** Sets mergeq's status on the head commit. */
    void setStatus(PullRequest pullRequest, CommitStatus status);

    /** Returns whether the rate limits leave room for a write that can be omitted, such as a new estimate. */
    boolean hasSpareWriteCapacity();

    /** Adds a comment with {@code markdown}, unless one with the same {@code key} exists. */
    void addCommentOnce(long number, String key, String markdown);

    /** Removes the label that {@code pullRequest} had when it was read. */
    void removeLabel(PullRequest pullRequest);

    /** Opens a pull request from {@code headBranch} to the mainline, and returns its URL. {@code body} is Markdown. */
    String openPullRequest(String headBranch, String title, String body);

    /** Makes the pull request target the mainline. */
    void retargetPullRequest(long number);

    /** Dismisses {@code approval} if it still counts. Only Gitea's webhooks report one. */
    default void dismissApproval(WebhookHint.EmptyApproval approval) {}

    /**
     * Ends an open pull request whose head commit has landed as {@code landedCommit}.
     *
     * @return false if the call must be repeated after the pull request has been read again
     */
    boolean markMerged(PullRequest pullRequest, String landedCommit);

    /** Reads the use of {@code branch}, which is the head branch of the landed {@code pullRequest}. */
    BranchUsage readBranchUsage(PullRequest pullRequest, String branch);

    /** Maps the number of each open pull request from {@code headBranch} to the name of its base. It omits those from or to another repository. */
    Map<Long, String> listOpenBases(String headBranch);

    /** Deletes {@code branch} atomically if it is at the head of {@code pullRequest}. Returns false unless the API confirms that; git must then decide. */
    default boolean tryDeleteBranch(PullRequest pullRequest, String branch) {
        return false;
    }

    /** Copies those of {@code objects} that the repository lacks from the fork of pull request {@code number}, or says why it cannot. */
    Optional<String> copyLfsObjects(long number, List<CommitFiles.LfsObject> objects);

    /** Throws unless the credentials can read pull requests. */
    void requireReadAccess();

    /**
     * Returns what the repository needs for the queue to work.
     *
     * @param administratorToken the token of a repository administrator, for settings that mergeq's account cannot access
     * @param webhookUrls the URLs that should receive webhooks; a host with a single webhook uses the first
     * @param ci the team's CI, if builds run there
     * @param branches those of the repository's queues
     */
    List<SetupRequirement> listSetupRequirements(
            Optional<Token> administratorToken,
            List<URI> webhookUrls,
            Optional<CiConfig> ci,
            List<QueueBranch> branches);
}
