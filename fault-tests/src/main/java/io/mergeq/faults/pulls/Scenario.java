package io.mergeq.faults.pulls;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What happens to one or two pull requests, and what their authors must see. Scenarios with distinct names can run at once.
 *
 * @param name names its branches and files
 * @param module the directory that it modifies
 */
record Scenario(Deployment deployment, String author, String name, String module) {
    /** The scenarios expect that the earlier change wins a conflict even under overload, so their cluster needs this argument. */
    static final String NO_GROUPS_ARGUMENT = "--max-group-size=1";

    /** The kinds of scenario. */
    enum Kind {
        APPROVED,
        FORK,
        STACK,
        CHILD_AFTER_PARENT,
        LATE_APPROVAL,
        LATE_CHECK,
        DEFECT_AND_FIX,
        SEMANTIC_CONFLICT,
        MERGE_CONFLICT,
        UNAPPROVED,
        STALE_APPROVAL,
        CHANGES_REQUESTED,
        FAILED_CHECK,
        RELEASE_BRANCH,
        PUSH_WHILE_QUEUED,
        CLOSE_WHILE_QUEUED,
        DISMISSAL_WHILE_QUEUED,
        UNLABEL_WHILE_QUEUED,
        CANCEL_IN_MERGEQ
    }

    /** Runs the scenario to its end, and throws if an expectation fails. */
    void runScenario(Kind kind) {
        switch (kind) {
            case APPROVED -> openPullRequest("txt").enterQueue().expectMerged();
            case FORK -> new Scenario(deployment, TestHost.CONTRIBUTOR, name, module).runScenario(Kind.APPROVED);
            case STACK -> {
                TestPullRequest parent = openPullRequest("txt");
                TestPullRequest child = parent.openChild(createFile("txt", "child"))
                        .requestLanding()
                        .expectStatus("targets " + name);
                parent.enterQueue().expectMerged();
                child.expectQueued().expectMerged();
            }
            case CHILD_AFTER_PARENT -> {
                TestPullRequest parent = openPullRequest("txt");
                TestPullRequest child = parent.openChild(createFile("txt", "child"));
                parent.enterQueue().expectMerged();
                child.requestLanding().expectQueued().expectMerged();
            }
            case LATE_APPROVAL ->
                openPullRequest("txt")
                        .setCheck(true)
                        .setLabel(true)
                        .expectStatus("0 of 1")
                        .submitReview(true)
                        .expectQueued()
                        .expectMerged();
            case LATE_CHECK ->
                openPullRequest("txt")
                        .submitReview(true)
                        .setLabel(true)
                        .expectStatus("has not started")
                        .setCheck(true)
                        .expectQueued()
                        .expectMerged();
            case DEFECT_AND_FIX ->
                openPullRequest("defect")
                        .enterQueue()
                        .expectFailed("log of build")
                        .pushCommit(replaceFile("defect"))
                        .enterQueue()
                        .expectMerged();
            case SEMANTIC_CONFLICT -> runConflict("left", "right", "log of build");
            case MERGE_CONFLICT -> runConflict("txt", "txt", "merge conflict");
            case UNAPPROVED ->
                openPullRequest("txt").setCheck(true).setLabel(true).expectStatus("0 of 1");
            case STALE_APPROVAL ->
                openPullRequest("txt")
                        .submitReview(true)
                        .pushCommit(createFile("txt", "unreviewed"))
                        .setCheck(true)
                        .setLabel(true)
                        .expectStatus("0 of 1");
            case CHANGES_REQUESTED ->
                openPullRequest("txt")
                        .submitReview(true)
                        .submitReview(false)
                        .setCheck(true)
                        .setLabel(true)
                        .expectStatus("requested changes");
            case FAILED_CHECK ->
                openPullRequest("txt")
                        .submitReview(true)
                        .setCheck(true)
                        .setCheck(false)
                        .setLabel(true)
                        .expectStatus("has failed");
            case RELEASE_BRANCH ->
                openPullRequest(name, "release", createFile("txt", name))
                        .requestLanding()
                        .expectStatus("targets release");
            case PUSH_WHILE_QUEUED ->
                queueEndlessBuild()
                        .pushCommit(replaceFile("endless"))
                        .setCheck(true)
                        .expectCancelled("0 of 1")
                        .submitReview(true)
                        .expectQueued()
                        .expectMerged();
            case CLOSE_WHILE_QUEUED -> queueEndlessBuild().closePullRequest().expectCancelled("was closed");
            case DISMISSAL_WHILE_QUEUED -> queueEndlessBuild().dismissReviews().expectCancelled("0 of 1");
            case UNLABEL_WHILE_QUEUED -> queueEndlessBuild().setLabel(false).expectCancelled("label was removed");
            case CANCEL_IN_MERGEQ -> queueEndlessBuild().cancelChange().expectCancelled("Cancelled by admin");
        }
    }

    /** Opens a pull request that adds one file. {@link TestRepository} gives some extensions a meaning. */
    TestPullRequest openPullRequest(String extension) {
        return openPullRequest(name, "main", createFile(extension, name));
    }

    private TestPullRequest queueEndlessBuild() {
        return openPullRequest("endless").enterQueue().expectStatus("Queued");
    }

    private void runConflict(String firstExtension, String secondExtension, String commentText) {
        TestPullRequest second = openPullRequest(name + "-second", "main", createFile(secondExtension, "second"));
        TestPullRequest first = openPullRequest(firstExtension).enterQueue();
        CompletableFuture<?> failure = CompletableFuture.runAsync(
                () -> second.enterQueue().expectFailed(commentText), task -> new Thread(task).start());
        first.expectMerged();
        failure.join();
    }

    private TestPullRequest openPullRequest(String branch, String baseBranch, Map<String, String> files) {
        return new TestPullRequest(
                deployment,
                author,
                branch,
                baseBranch,
                deployment.getRepository().getInitialCommit(),
                files);
    }

    private Map<String, String> createFile(String extension, String content) {
        return Map.of(formatPath(extension), content);
    }

    private Map<String, String> replaceFile(String extension) {
        return Map.of(formatPath(extension), "", formatPath("txt"), name);
    }

    private String formatPath(String extension) {
        return module + "/" + name + "." + extension;
    }
}
