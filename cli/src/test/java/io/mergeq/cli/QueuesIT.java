package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.CommandResult;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.git.Git;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the queues of two repositories through the command line, as an administrator and as a user who may read one. */
@RequiresSandbox
class QueuesIT {
    @AutoClose
    private static ProcessCluster cluster;

    private static Path clusterDirectory;
    private static TestRemote own;
    private static TestRemote tools;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        own = new TestRemote(Files.createDirectory(directory.resolve("own")));
        tools = new TestRemote(Files.createDirectory(directory.resolve("tools")));
        own.createBranch("release/1", Map.of("version", "1"));
        for (TestRemote remote : List.of(own, tools)) {
            remote.getCloneGit()
                    .runCommand("remote", "add", "--fetch", "--master", TestRemote.MAINLINE, "origin", remote.getUrl());
        }
        clusterDirectory = directory.resolve("cluster");
        cluster = ProcessCluster.start(
                clusterDirectory,
                "--coordinators=1",
                "--workers=1",
                "--repository",
                own.getUrl(),
                "--build-command=true");
        cluster.runCommand("queue", "add", "release", "--branch=release/*").assertSuccess();
        cluster.runCommand("queue", "add", "tools", "--repository", tools.getUrl(), "--build-command=echo tools-output")
                .assertSuccess();
        ProcessCluster.waitUntil(
                "the queue of the release branch",
                () -> cluster.createClient().getQueues().listQueues().queues().size() == 4);
    }

    @Test
    void refusesQueuesThatCannotWork() {
        assertRefusal("does not exist in the repository", cluster.runCommand("queue", "add", "a", "--branch=missing"));
        assertRefusal("already has the queue default", cluster.runCommand("queue", "add", "a", "--branch=main"));
        assertRefusal(
                "must have no credentials",
                cluster.runCommand("queue", "add", "a", "--repository=http://user:secret@127.0.0.1:1/a"));
        assertRefusal(
                "repository",
                cluster.runCommand("queue", "add", "a", "--repository", clusterDirectory.resolve("absent")));
        assertRefusal("of queue release", cluster.runCommand("queue", "add", "a", "--branch=release/3.*"));
        assertRefusal("cannot be removed", cluster.runCommand("queue", "remove", "default"));
        assertRefusal("has the pattern", cluster.runCommand("submit", "--queue=release", "--ref=fix"));
    }

    @Test
    void patternNamesTheMatchingBranchesThatKeepTheirQueues() {
        CommandResult result = cluster.runCommand(
                        "queue", "add", "wide", "--repository", tools.getUrl(), "--branch=ma*")
                .assertSuccess();
        cluster.runCommand("queue", "remove", "wide").assertSuccess();

        assertThat(result.standardError()).contains("the branch main keeps its queue tools");
    }

    @Test
    void cloneDecidesBetweenRepositoriesAndOnlyTheirUsersSeeTheChange() throws IOException {
        own.createBranch("fix", Map.of("own", "1"));
        tools.createBranch("fix", Map.of("tools", "1"));

        assertRefusal("serves another repository", runInClone(own, "submit", "--queue=tools", "--ref=fix"));
        assertThat(runInClone(tools, "submit", "--ref=fix", "--id=fix", "--wait")
                        .assertSuccess()
                        .standardError())
                .contains("Submitting to queue tools");
        assertThat(tools.listLandedChangeIds()).containsExactly("fix");
        assertThat(own.listLandedChangeIds()).doesNotContain("fix");

        String ownUser = "--config=" + addUser("li");
        String toolsUser = "--config=" + addUser("ada", "--repository=" + tools.getUrl());
        ProcessCluster.waitUntil(
                "the users",
                () -> cluster.runCommand("logs", "fix", toolsUser)
                        .standardOutput()
                        .contains("tools-output"));
        assertThat(cluster.runCommand("status", "fix", toolsUser)
                        .assertSuccess()
                        .standardOutput())
                .containsPattern("Queue +tools");
        assertThat(cluster.runCommand("queue", "list", ownUser).assertSuccess().standardOutput())
                .contains("release/1")
                .doesNotContain("tools");
        String build = cluster.createClient().getChange("fix").verdict().build();
        cluster.runCommand("logs", "--build", build, ownUser).assertExitStatus(ExitStatus.NEGATIVE_RESULT);
        assertThat(cluster.runCommand("events", "--queue=tools", toolsUser)
                        .assertSuccess()
                        .standardOutput())
                .contains("change_landed")
                .doesNotContain("session_opened");
        assertThat(cluster.runCommand("verify").assertSuccess().standardOutput())
                .containsPattern("P2 +log +holds");
    }

    @Test
    void cloneOfUnknownRepositorySubmitsOnlyItsOwnCommit(@TempDir Path directory) throws IOException {
        TestRemote other = new TestRemote(directory);
        other.getCloneGit().runCommand("remote", "add", "origin", other.getUrl());
        other.createBranch("namesake", Map.of("other", "1"));
        own.createBranch("namesake", Map.of("unfinished", "1"));
        Path fork = directory.resolve("fork");
        Path unfetched = directory.resolve("unfetched");
        new Git(directory).runCommand("clone", own.getUrl(), fork.toString());
        new Git(fork)
                .runCommand(
                        "remote",
                        "set-url",
                        "origin",
                        directory.resolve("alias").toString());
        new Git(directory).runCommand("clone", "--single-branch", other.getUrl(), unfetched.toString());
        other.getCloneGit().runCommand("fetch", "origin");

        for (Path clone : List.of(other.getCloneDirectory(), unfetched)) {
            CommandResult result = runInClone(clone, "submit", "--queue=default", "--ref=namesake");
            assertThat(result.exitStatus()).isNotZero();
            assertThat(result.standardError()).contains("no remote of this clone");
        }
        runInClone(fork, "submit", "--ref=namesake", "--wait").assertSuccess();
    }

    @Test
    void cloneSubmitsToTheQueueOfANewBranchAtOnce() throws IOException {
        own.createBranch("release/9", Map.of("version", "9"));
        own.createBranch("first-backport", "release/9", Map.of("first-backport", "1"));

        runInClone(own, "submit", "--queue=release/9", "--ref=first-backport", "--wait")
                .assertSuccess();
    }

    @Test
    void backportNeedsItsQueueAndWaitsForPauseOfPattern() throws IOException {
        own.createBranch("backport", "release/1", Map.of("backport", "1"));
        own.createBranch("update", "release/1", Map.of("update", "1"));
        own.getCloneGit().runCommand("fetch", "origin");
        cluster.runCommand("pause", "--queue=release").assertSuccess();

        assertRefusal("is based on the branch of queue release/1", runInClone(own, "submit", "--ref=backport"));
        runInClone(own, "submit", "--queue=release/1", "--ref=update", "--id=update", "--priority=low")
                .assertSuccess();
        assertThat(cluster.runCommand("list", "--queue=release").assertSuccess().standardOutput())
                .containsPattern("update +release/1 +\\w+, low priority");
        assertRefusal("has 1 pending changes", cluster.runCommand("queue", "remove", "release"));
        assertThat(cluster.runCommand("cancel", "--author=ada", "--all-queues")
                        .assertSuccess()
                        .standardOutput())
                .isEqualToIgnoringWhitespace("update cancelled");

        cluster.runCommand("pause", "--queue=release", "--until=9000-01-01T00:00Z")
                .assertSuccess();
        assertThat(cluster.runCommand("resume", "--all-queues").assertSuccess().standardError())
                .contains("Queue release/1 stays paused until Wed 9000-01-01 00:00 UTC, unless you run");
        cluster.runCommand("resume", "--queue=release").assertSuccess();
        runInClone(own, "submit", "--queue=release/1", "--ref=backport", "--wait")
                .assertSuccess();
        assertThat(own.getRemoteGit()
                        .runCommand("ls-tree", "--name-only", "release/1")
                        .output())
                .contains("backport");
        assertThat(own.getRemoteGit()
                        .runCommand("ls-tree", "--name-only", TestRemote.MAINLINE)
                        .output())
                .doesNotContain("backport");
    }

    @Test
    void lostLandingStaysLostAfterRemovalOfItsQueue(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        cluster.runCommand("queue", "add", "archive", "--repository", remote.getUrl())
                .assertSuccess();
        for (String branch : List.of("kept", "lost", "next")) {
            remote.createBranch(branch, Map.of(branch, "1"));
        }
        cluster.runCommand("submit", "--queue=archive", "--ref=kept", "--id=kept", "--wait")
                .assertSuccess();
        String updates = remote.getRemoteGit()
                .runCommand(
                        "for-each-ref",
                        "--format=update %(refname) %(objectname)",
                        "refs/heads/main",
                        "refs/mergeq/fence")
                .output();
        cluster.runCommand("submit", "--queue=archive", "--ref=lost", "--id=lost", "--wait")
                .assertSuccess();
        remote.getRemoteGit().runWithInput(updates, "update-ref", "--stdin");
        cluster.runCommand("submit", "--queue=archive", "--ref=next", "--id=next")
                .assertSuccess();
        QueueClient client = cluster.createClient();
        ProcessCluster.waitUntil(
                "the rollback", () -> client.getChange("lost").verdict().lost() != null);
        client.cancelChange("next");

        assertRefusal("has an unresolved rollback", cluster.runCommand("queue", "remove", "archive"));
        cluster.runCommand("rollback", "--queue=archive", "--accept-loss").assertSuccess();
        // A check of the mainline follows the decision, and its build delays the removal.
        ProcessCluster.waitUntil(
                "the removal",
                () -> cluster.runCommand("queue", "remove", "archive")
                        .standardOutput()
                        .contains("Removed"));

        assertThat(client.getChange("lost").verdict().lost()).isTrue();
        assertThat(client.getChange("kept").verdict().lost()).isNull();
    }

    @Test
    void confirmAcceptsTheOptionsThatRestorePrints() {
        cluster.runCommand("confirm", "--all-queues").assertSuccess();
    }

    @Test
    void backportNeedsItsQueueInIncompleteClones(@TempDir Path directory) throws IOException {
        own.createBranch("old-fix", "release/1", Map.of("old-fix", "1"));
        Path clone = directory.resolve("clone");
        new Git(directory).runCommand("clone", "--single-branch", "--branch=release/1", own.getUrl(), clone.toString());
        new Git(clone).runCommand("fetch", "origin", "old-fix:old-fix");
        assertRefusal("may be based on the branch of queue release/1", runInClone(clone, "submit", "--ref=old-fix"));

        // Only the local branch shows the base of old-fix.
        new Git(clone).runCommand("fetch", "origin", "main:refs/remotes/origin/main");
        new Git(clone).runCommand("remote", "set-head", "origin", "--auto");
        assertRefusal("is based on the branch of queue release/1", runInClone(clone, "submit", "--ref=old-fix"));

        // The cluster has not listed release/2 yet.
        new Git(clone).runCommand("update-ref", "refs/remotes/origin/release/2", "origin/release/1");
        new Git(clone).runCommand("update-ref", "-d", "refs/remotes/origin/release/1");
        assertRefusal("is based on the branch of queue release/2", runInClone(clone, "submit", "--ref=old-fix"));
    }

    @Test
    void releaseQueueRefusesCommitThatForcePushRemovedFromDefaultBranch() throws IOException {
        String cleanTip =
                own.getRemoteGit().runCommand("rev-parse", TestRemote.MAINLINE).getFirstLine();
        String secret = own.pushToMainline(Map.of("secret", "1"));
        own.createBranch("late-fix", secret, Map.of("late-fix", "1"));
        recordDefaultBranch("before-removal", cleanTip);
        own.getRemoteGit().runCommand("update-ref", "refs/heads/" + TestRemote.MAINLINE, cleanTip);

        // The first submission usually precedes the record of the force-push, and the second follows it.
        String expectedMessage = "contains commit " + secret + ", which a force-push removed";
        assertRefusal(expectedMessage, cluster.runCommand("submit", "--queue=release/1", "--ref=late-fix"));
        recordDefaultBranch("after-removal", cleanTip);
        assertRefusal(expectedMessage, cluster.runCommand("submit", "--queue=release/1", "--ref=late-fix"));
    }

    /** A submission records the mainline of its queue. This one fails as {@code empty_diff}, so the repository stays idle. */
    private static void recordDefaultBranch(String branch, String commit) throws IOException {
        String tip =
                own.getRemoteGit().runCommand("rev-parse", TestRemote.MAINLINE).getFirstLine();
        own.getRemoteGit().runCommand("update-ref", "refs/heads/" + branch, commit);
        cluster.runCommand("submit", "--queue=default", "--ref", branch);
        ProcessCluster.waitUntil(
                "the mainline commit " + tip,
                () -> tip.equals(
                        cluster.createClient().getQueueSummary().mainline().commit()));
    }

    private static CommandResult runInClone(TestRemote remote, Object... arguments) {
        return runInClone(remote.getCloneDirectory(), arguments);
    }

    private static CommandResult runInClone(Path clone, Object... arguments) {
        return CommandProcess.startMergeq(
                        Map.of(
                                "MERGEQ_CONFIG",
                                clusterDirectory.resolve("client.yaml").toString(),
                                "GIT_DIR",
                                clone.resolve(".git").toString()),
                        arguments)
                .waitForResult();
    }

    /** Returns the user's client configuration. */
    private static String addUser(String... arguments) {
        return CommandProcess.runMergeq(Stream.concat(
                                Stream.of("cluster", "add-user", "--json", "--data-dir=" + clusterDirectory),
                                Stream.of(arguments))
                        .toArray())
                .assertSuccess()
                .parseJson()
                .get("client_config")
                .asText();
    }

    private static void assertRefusal(String expectedMessage, CommandResult result) {
        assertThat(result.assertExitStatus(ExitStatus.USAGE_ERROR).standardError())
                .contains(expectedMessage);
    }
}
