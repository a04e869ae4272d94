package io.mergeq.faults.pulls;

import io.mergeq.verification.cluster.CheckResult;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A code host on loopback with one public repository, and the actions of its users. Thread-safe. */
public interface TestHost extends Closeable {
    String REPOSITORY = "wutong/monorepo";
    String REQUIRED_CHECK = "ci/lint";
    List<String> WRITERS = List.of("mei", "ada", "raj", "ines");

    /** Has read permission and a fork. */
    String CONTRIBUTOR = "guest";

    /**
     * What engineers see on a pull request.
     *
     * @param mergeCommit null unless it shows as merged
     * @param status the description of mergeq's status on the head commit, or empty
     */
    record View(
            boolean open,
            String baseBranch,
            @Nullable String mergeCommit,
            boolean labelled,
            String status,
            List<String> comments) {}

    /** Returns the URL for reading the repository. */
    String getCloneUrl();

    /** Returns the URL to which {@code user} pushes branches; for {@link #CONTRIBUTOR}, that of the fork. */
    String getPushUrl(String user);

    /** Returns the arguments of {@code mergeq connect} that select this host. */
    List<String> getConnectArguments();

    /** Creates the fork, and makes {@code main} require one approval and {@link #REQUIRED_CHECK}. */
    void protectMainline();

    /** Creates the empty repository {@code name} of the same owner, and returns this host as its users see it. Closing that has no effect. */
    TestHost createRepository(String name);

    long openPullRequest(String user, String branch, String baseBranch, String title);

    void submitReview(long number, String user, String commit, boolean approves);

    void dismissReviews(long number);

    void setRequiredCheck(String commit, boolean passed);

    void setLabel(long number, String user, boolean present);

    void closePullRequest(long number);

    void retargetPullRequest(long number, String baseBranch);

    /** Makes the merge button delete the head branch. */
    void enableBranchDeletion();

    /** Returns the subject that the merge button proposes for a merge commit. */
    String formatMergeSubject(long number, String title, String user, String branch);

    View readPullRequest(long number);

    /** Makes the host unavailable for {@code outage}. */
    void restartServer(Duration outage) throws IOException, InterruptedException;

    /** Like {@link #restartServer}, but a real server gets no time to complete its requests. */
    default void killServer(Duration outage) throws IOException, InterruptedException {
        restartServer(outage);
    }

    /** Returns the host's own checks of the traffic that it has received. */
    List<CheckResult> checkTraffic();
}
