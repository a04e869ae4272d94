package io.mergeq.faults.pulls;

import io.mergeq.codehost.CodeHostException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A stack of pull requests on Gitea whose users act at random. Every commit adds one file, and the stack records which files each
 * approval showed. One thread uses it.
 */
final class RandomStack {
    private static final int DEPTH = 3;
    private static final String AUTHOR = TestHost.WRITERS.get(0);

    private enum Action {
        APPROVE,
        REQUEST_CHANGES,
        LABEL,
        UNLABEL,
        PUSH,
        DROP_COMMIT,
        REBASE,
        TAKE_CHILD_COMMIT,
        RETARGET,
        RETARGET_TO_MAIN,
        CLOSE,
        REOPEN,
        DELETE_BRANCH,
        AWAIT_QUEUE
    }

    /** Approvals and labels are more frequent, so that much lands. */
    private static final List<Action> ACTIONS = Stream.concat(
                    Stream.of(Action.values()),
                    Stream.of(
                            Action.APPROVE,
                            Action.APPROVE,
                            Action.APPROVE,
                            Action.APPROVE,
                            Action.LABEL,
                            Action.LABEL,
                            Action.DROP_COMMIT))
            .toList();

    private final Deployment deployment;
    private final GiteaServer server;
    private final String name;
    private final Random random;
    private final List<TestPullRequest> members = new ArrayList<>();
    private final Set<String> approvedFiles = new HashSet<>();
    private final List<String> log = new ArrayList<>();
    private int fileCount;

    RandomStack(Deployment deployment, GiteaServer server, long seed) {
        this.deployment = deployment;
        this.server = server;
        this.name = "seed" + seed;
        this.random = new Random(new SplittableRandom(seed).nextLong());
    }

    /** Opens the stack, applies {@code actionCount} actions, and then labels every member and retargets what has not landed. */
    void runActions(int actionCount) {
        for (int index = 0; index < DEPTH; index++) {
            TestPullRequest member = index == 0
                    ? new TestPullRequest(
                            deployment,
                            AUTHOR,
                            name,
                            "main",
                            deployment.getRepository().getInitialCommit(),
                            createFile())
                    : members.get(index - 1).openChild(createFile());
            members.add(member.pushCommit(createFile()).setCheck(true));
        }
        for (int count = 0; count < actionCount; count++) {
            tryAction(ACTIONS.get(random.nextInt(ACTIONS.size())), random.nextInt(DEPTH));
        }
        // An approval must match the final head to matter, and a change of the base is what exposes the commits that it
        // omitted.
        tryAction(Action.APPROVE, 1 + random.nextInt(DEPTH - 1));
        tryAction(random.nextBoolean() ? Action.DROP_COMMIT : Action.APPROVE, 0);
        tryAction(Action.APPROVE, random.nextInt(DEPTH));
        members.forEach(member -> member.setLabel(true));
        tryAction(Action.AWAIT_QUEUE, 0);
        IntStream.range(1, DEPTH).forEach(index -> tryAction(Action.RETARGET_TO_MAIN, index));
    }

    private void tryAction(Action action, int index) {
        log.add(action + " " + index);
        try {
            applyAction(action, index);
        } catch (CodeHostException e) {
            // Gitea refuses many actions on closed pull requests and deleted branches, some with status 500.
            if (e.isTransient()) {
                throw e;
            }
            log.add("(refused)");
        }
    }

    /** Returns whether every open member shows that mergeq has read it and will not queue it. */
    boolean isSettled() {
        return members.stream()
                .map(TestPullRequest::readView)
                .allMatch(view -> !view.open()
                        || !view.labelled()
                        || (!view.status().isEmpty() && !view.status().startsWith("Queued")));
    }

    boolean ownsFile(String path) {
        return path.contains("/" + name + "-");
    }

    boolean isApproved(String path) {
        return approvedFiles.contains(path);
    }

    @Override
    public String toString() {
        return name + " " + log;
    }

    private void applyAction(Action action, int index) {
        TestPullRequest member = members.get(index);
        switch (action) {
            case APPROVE -> approveDiff(member);
            case REQUEST_CHANGES -> member.submitReview(false);
            case LABEL -> member.setLabel(true);
            case UNLABEL -> member.setLabel(false);
            case PUSH -> member.pushCommit(createFile()).setCheck(true);
            case DROP_COMMIT -> moveToParentCommit(member, member.getCommit());
            case REBASE ->
                member.forcePush(deployment
                                .getRepository()
                                .createCommit(
                                        member.getBranch(),
                                        index == 0
                                                ? deployment.getRepository().getInitialCommit()
                                                : members.get(index - 1).getCommit(),
                                        createFile()))
                        .setCheck(true);
            case TAKE_CHILD_COMMIT ->
                moveToParentCommit(
                        member, members.get(Math.min(index + 1, DEPTH - 1)).getCommit());
            case RETARGET ->
                member.retargetPullRequest(
                        index == 0 ? "main" : members.get(random.nextInt(index)).getBranch());
            case RETARGET_TO_MAIN -> member.retargetPullRequest("main");
            case CLOSE -> member.closePullRequest();
            case REOPEN -> server.sendAsAdministrator("PATCH", "/pulls/" + member.getNumber(), Map.of("state", "open"));
            case DELETE_BRANCH -> server.sendAsAdministrator("DELETE", "/branches/" + member.getBranch(), null);
            case AWAIT_QUEUE -> deployment.waitUntil(this + " to settle", this::isSettled);
        }
    }

    private void moveToParentCommit(TestPullRequest member, String commit) {
        String parent = deployment.getRepository().runGit("rev-parse", commit + "^");
        if (!parent.equals(deployment.getRepository().getInitialCommit())) {
            member.forcePush(parent).setCheck(true);
        }
    }

    /** mergeq can change the base meanwhile, so the base after the approval counts. It only ever becomes main. */
    private void approveDiff(TestPullRequest member) {
        String mainline = "refs/remotes/" + name;
        deployment
                .getRepository()
                .runGit("fetch", "--no-write-fetch-head", "--no-auto-gc", server.getCloneUrl(), "+main:" + mainline);
        member.submitReview(true);
        String baseBranch = member.readView().baseBranch();
        String base = members.stream()
                .filter(other -> other.getBranch().equals(baseBranch))
                .map(TestPullRequest::getCommit)
                .findFirst()
                .orElse(mainline);
        deployment
                .getRepository()
                .runGit("log", "--format=", "--name-only", base + ".." + member.getCommit())
                .lines()
                .forEach(approvedFiles::add);
    }

    private Map<String, String> createFile() {
        return Map.of(
                "m" + Math.floorMod(name.hashCode(), TestRepository.MODULE_COUNT) + "/" + name + "-" + fileCount++,
                "text");
    }
}
