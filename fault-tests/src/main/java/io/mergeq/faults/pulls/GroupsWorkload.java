package io.mergeq.faults.pulls;

import io.mergeq.api.ChangeState;
import io.mergeq.faults.TaskGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A burst of pull requests with a defect, a semantic conflict, a stack, a cancellation and a change that a hook refuses. */
final class GroupsWorkload {
    /** The number of pull requests that are not simply correct. */
    static final int SPECIAL_COUNT = 7;

    /** Refuses a file {@code NAME.refused} on the mainline. */
    static final String PRE_RECEIVE_HOOK = """
            while read old new ref; do
              if [ $ref = refs/heads/main ] && git ls-tree -r --name-only $new | grep -q '[.]refused$'; then
                echo 'refused files must not land'
                exit 1
              fi
            done
            """;

    /** No other pull request edits it, so only the builds of which the endless change is a member never end. */
    private static final String ENDLESS_MODULE = "m" + (TestRepository.MODULE_COUNT - 1);

    private final Deployment deployment;
    private final Random random;
    private final Map<TestPullRequest, String> modulesByPullRequest = new HashMap<>();
    private final List<Story> stories = new ArrayList<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();

    /** Pull requests that are labelled one after another, and what must then happen to them. */
    private record Story(List<TestPullRequest> pullRequests, Runnable expectation) {}

    /** Opens and approves {@code count} pull requests. */
    GroupsWorkload(Deployment deployment, int count, long seed) {
        this.deployment = deployment;
        this.random = new Random(seed);
        TestPullRequest defect = openPullRequest(selectModule(), "bug.defect");
        stories.add(new Story(List.of(defect), () -> defect.expectFailed("failed on target")));
        TestPullRequest refused = openPullRequest(selectModule(), "key.refused");
        stories.add(
                new Story(List.of(refused), () -> refused.expectFailed("a hook or rule of the repository declined")));
        TestPullRequest cancelled = openPullRequest(ENDLESS_MODULE, "slow.endless");
        stories.add(new Story(
                List.of(cancelled),
                () -> cancelled.awaitRunningBuild().cancelChange().awaitVerdict(ChangeState.CANCELLED)));
        addConflict();
        addStack();
        for (int index = SPECIAL_COUNT; index < count; index++) {
            TestPullRequest correct = openPullRequest(selectModule(), "change-" + index + ".txt");
            stories.add(new Story(List.of(correct), correct::expectMerged));
        }
        Collections.shuffle(stories, random);
    }

    /** Labels all pull requests as fast as the host allows, and waits until they are queued. */
    void queuePullRequests() {
        List<TestPullRequest> pullRequests =
                stories.stream().flatMap(story -> story.pullRequests.stream()).toList();
        pullRequests.forEach(pullRequest -> pullRequest.setLabel(true));
        pullRequests.forEach(TestPullRequest::expectQueued);
    }

    void awaitFinalStates() throws IOException, InterruptedException {
        try (TaskGroup tasks = new TaskGroup()) {
            for (Story story : stories) {
                tasks.startTask(() -> {
                    try {
                        story.expectation.run();
                    } catch (RuntimeException e) {
                        failures.add(story.pullRequests + ": " + e.getMessage());
                    }
                });
            }
            tasks.awaitTasks();
        }
    }

    /** Describes each pull request that has not reached its expected state. */
    List<String> listFailures() {
        return List.copyOf(failures);
    }

    Map<TestPullRequest, String> getModules() {
        return modulesByPullRequest;
    }

    private void addConflict() {
        String module = selectModule();
        TestPullRequest left = openPullRequest(module, "pair.left");
        TestPullRequest right = openPullRequest(module, "pair.right");
        stories.add(new Story(List.of(left, right), () -> {
            // Under overload, the first may be held and overtaken.
            boolean leftLands = left.awaitFinalState() == ChangeState.LANDED;
            (leftLands ? left : right).expectMerged();
            (leftLands ? right : left).expectFailed("failed on target " + module);
        }));
    }

    private void addStack() {
        String module = selectModule();
        TestPullRequest parent = openPullRequest(module, "parent.txt");
        TestPullRequest child = approvePullRequest(parent.openChild(Map.of(module + "/child.txt", "child\n")), module);
        stories.add(new Story(List.of(parent, child), () -> {
            parent.expectMerged();
            child.expectMerged();
        }));
    }

    private String selectModule() {
        String module = TestRepository.selectModule(random);
        return module.equals(ENDLESS_MODULE) ? selectModule() : module;
    }

    private TestPullRequest openPullRequest(String module, String fileName) {
        return approvePullRequest(
                new TestPullRequest(
                        deployment,
                        TestHost.WRITERS.get(random.nextInt(TestHost.WRITERS.size())),
                        fileName.replace('.', '-'),
                        "main",
                        deployment.getRepository().getInitialCommit(),
                        Map.of(module + "/" + fileName, fileName + "\n")),
                module);
    }

    private TestPullRequest approvePullRequest(TestPullRequest pullRequest, String module) {
        modulesByPullRequest.put(pullRequest, module);
        return pullRequest.submitReview(true).setCheck(true);
    }
}
