package io.mergeq.faults.pulls;

import io.mergeq.api.ApiException;
import io.mergeq.api.BranchDetail;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One pull request, the actions of its author and reviewer, and what they expect. One thread uses it. */
final class TestPullRequest {
    private static final Duration VIEW_POLL_INTERVAL = Duration.ofMillis(200);

    private final Deployment deployment;
    private final String author;
    private final String reviewer;
    private final String branch;
    private final long number;
    private String commit;
    private int attempt;
    private long labelledAtMs;
    private @Nullable Long queueDelayMs;
    private @Nullable Landing landing;

    /** The landed change of a pull request, and when the host was first seen to show it as merged. */
    record Landing(ChangeDetail change, long shownAtMs) {}

    /** Opens a pull request against {@code baseBranch} with one commit, which writes {@code files} on {@code parentCommit}, or none if there is no file. */
    TestPullRequest(
            Deployment deployment,
            String author,
            String branch,
            String baseBranch,
            String parentCommit,
            Map<String, String> files) {
        this.deployment = deployment;
        this.author = author;
        this.reviewer = TestHost.WRITERS.get((TestHost.WRITERS.indexOf(author) + 1) % TestHost.WRITERS.size());
        this.branch = branch;
        this.commit = parentCommit;
        if (files.isEmpty()) {
            forcePush(parentCommit);
        } else {
            pushCommit(files);
        }
        this.number = deployment.queryHost(host -> host.openPullRequest(author, branch, baseBranch, getTitle()));
        deployment.getPullRequests().add(this);
    }

    long getNumber() {
        return number;
    }

    String getCommit() {
        return commit;
    }

    String getReviewer() {
        return reviewer;
    }

    String getBranch() {
        return branch;
    }

    String formatMergeSubject() {
        return deployment.queryHost(host -> host.formatMergeSubject(number, getTitle(), author, branch));
    }

    String getTitle() {
        return "Merge \u201c" + branch + "\u201d";
    }

    /** Returns the time from the label to the acceptance, if the pull request qualified when it was labelled. */
    Optional<Long> findQueueDelayMs() {
        return Optional.ofNullable(queueDelayMs);
    }

    Optional<Landing> findLanding() {
        return Optional.ofNullable(landing);
    }

    TestPullRequest openChild(Map<String, String> files) {
        return new TestPullRequest(deployment, author, branch + "-child", branch, commit, files);
    }

    TestPullRequest pushCommit(Map<String, String> files) {
        commit = deployment.getRepository().createCommit(branch, commit, files);
        return pushRefspec(branch);
    }

    /** Moves the branch to {@code newCommit}, which need not descend from its head. */
    TestPullRequest forcePush(String newCommit) {
        commit = newCommit;
        return pushRefspec("+" + commit + ":refs/heads/" + branch);
    }

    /** Waits until the host has processed the latest push. */
    TestPullRequest awaitHeadRef() {
        deployment.waitUntil(
                this + " to show " + commit,
                () -> deployment
                        .getRepository()
                        .runGit(
                                "ls-remote",
                                deployment.queryHost(TestHost::getCloneUrl),
                                "refs/pull/" + number + "/head")
                        .startsWith(commit));
        return this;
    }

    TestPullRequest deleteBranch() {
        return pushRefspec(":refs/heads/" + branch);
    }

    TestPullRequest retargetPullRequest(String baseBranch) {
        return updateHost(host -> host.retargetPullRequest(number, baseBranch));
    }

    TestPullRequest expectBase(String baseBranch) {
        awaitView("the base " + baseBranch, view -> view.baseBranch().equals(baseBranch));
        return this;
    }

    TestPullRequest submitReview(boolean approves) {
        return updateHost(host -> host.submitReview(number, reviewer, commit, approves));
    }

    TestPullRequest setCheck(boolean passed) {
        return updateHost(host -> host.setRequiredCheck(commit, passed));
    }

    TestPullRequest setLabel(boolean present) {
        return updateHost(host -> {
            labelledAtMs = System.currentTimeMillis();
            host.setLabel(number, reviewer, present);
        });
    }

    TestPullRequest dismissReviews() {
        return updateHost(host -> host.dismissReviews(number));
    }

    TestPullRequest closePullRequest() {
        return updateHost(host -> host.closePullRequest(number));
    }

    /** Approves the head commit, passes its check and adds the label. */
    TestPullRequest requestLanding() {
        return submitReview(true).setCheck(true).setLabel(true);
    }

    TestPullRequest enterQueue() {
        requestLanding().expectQueued();
        queueDelayMs = findChange(attempt).orElseThrow().acceptedAtMs() - labelledAtMs;
        return this;
    }

    /** Waits for the next attempt, which must hold the head commit. */
    TestPullRequest expectQueued() {
        attempt++;
        deployment.waitUntil(this + " to be queued", () -> findChange(attempt).isPresent());
        BranchDetail queued =
                Objects.requireNonNull(findChange(attempt).orElseThrow().branch());
        return requireCondition(queued.commit().equals(commit), "was queued at " + queued.commit());
    }

    /** Waits until the status contains {@code text}, and requires that there is no further attempt. */
    TestPullRequest expectStatus(String text) {
        awaitView("a status with '" + text + "'", view -> view.status().contains(text));
        return requireCondition(findChange(attempt + 1).isEmpty(), "was queued unexpectedly");
    }

    TestPullRequest expectCancelled(String statusText) {
        awaitVerdict(ChangeState.CANCELLED);
        return expectStatus(statusText);
    }

    TestPullRequest expectFailed(String commentText) {
        ChangeDetail change = awaitVerdict(ChangeState.FAILED);
        awaitView("no label", view -> !view.labelled());
        List<String> comments = readView().comments().stream()
                .filter(comment -> comment.contains("/changes/" + change.id()))
                .toList();
        return requireCondition(
                        comments.size() == 1 && comments.get(0).contains(commentText), "has the comments " + comments)
                .expectStatus("Failed: ");
    }

    TestPullRequest expectMerged() {
        ChangeDetail change = awaitVerdict(ChangeState.LANDED);
        String landedCommit = Objects.requireNonNull(change.verdict()).commit();
        awaitView("the merge commit " + landedCommit, view -> Objects.equals(view.mergeCommit(), landedCommit));
        landing = new Landing(change, System.currentTimeMillis());
        return expectStatus("Landed as " + landedCommit);
    }

    TestPullRequest awaitRunningBuild() {
        deployment.waitUntil(
                "a build of " + this,
                () -> findChange(attempt).orElseThrow().builds().stream()
                        .anyMatch(build -> build.state() == BuildDetail.State.RUNNING));
        return this;
    }

    ChangeState awaitFinalState() {
        String id = formatChangeId(attempt);
        deployment.waitUntil(
                "the verdict of " + this,
                () -> deployment
                        .getClient()
                        .getChange(id, Duration.ofSeconds(10))
                        .state()
                        .isFinal());
        return deployment.getClient().getChange(id).state();
    }

    ChangeDetail awaitVerdict(ChangeState expected) {
        awaitFinalState();
        ChangeDetail change = deployment.getClient().getChange(formatChangeId(attempt));
        requireCondition(
                change.state() == expected,
                "is " + change.state() + " instead of " + expected + ": " + change.verdict());
        return change;
    }

    /** Cancels the change in mergeq, and waits until the label is gone. */
    TestPullRequest cancelChange() {
        deployment.getClient().cancelChange(formatChangeId(attempt));
        awaitView("no label", view -> !view.labelled());
        return this;
    }

    TestHost.View readView() {
        return deployment.queryHost(host -> host.readPullRequest(number));
    }

    @Override
    public String toString() {
        return "pull request " + number + " (" + branch + ")";
    }

    private void awaitView(String description, Predicate<TestHost.View> condition) {
        deployment.waitUntil(this + " to show " + description, () -> {
            LockSupport.parkNanos(VIEW_POLL_INTERVAL.toNanos());
            return condition.test(readView());
        });
    }

    private Optional<ChangeDetail> findChange(int attemptNumber) {
        try {
            return Optional.of(deployment.getClient().getChange(formatChangeId(attemptNumber)));
        } catch (ApiException e) {
            if (e.getCode().getHttpStatus() != 404) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private String formatChangeId(int attemptNumber) {
        return deployment.getChangeIdPrefix() + "pr-" + number + "-" + attemptNumber;
    }

    private TestPullRequest pushRefspec(String refspec) {
        return updateHost(host -> deployment.getRepository().runGit("push", host.getPushUrl(author), refspec));
    }

    private TestPullRequest updateHost(Consumer<TestHost> update) {
        deployment.updateHost(update);
        return this;
    }

    private TestPullRequest requireCondition(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalStateException(this + " " + problem);
        }
        return this;
    }
}
