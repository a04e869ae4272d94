package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Git;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.LandingOptions;
import io.mergeq.git.submission.InvalidBranchException;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Edits a history as authors and operators do, and lands branches of it with the production code. */
final class OwnDiffFixture {
    private static final Pattern REPAIR_COMMAND = Pattern.compile("`(git (?!show)[^`]*)`");

    final LandingFixture queue;
    final TestRemote remote;
    BranchFixture branches;

    OwnDiffFixture(LandingFixture queue) throws IOException {
        this.queue = queue;
        remote = queue.remote;
        branches = new BranchFixture(queue);
    }

    void enableMergeCommits() throws IOException {
        LandingOptions old = queue.options;
        queue.options = new LandingOptions(new CommitOptions(true, old.commits().committer(), null), old.fenceRef());
        queue.replaceLeader();
        branches = new BranchFixture(queue);
    }

    /** Pushes one commit on {@code startPoint} to {@code branch}. An empty text in {@code edits} deletes the file. */
    String pushCommit(String branch, String startPoint, Map<String, String> edits) throws IOException {
        return pushCommit(branch, startPoint, edits, "Change " + branch);
    }

    String pushCommit(String branch, String startPoint, Map<String, String> edits, String message) throws IOException {
        remote.checkOutRevision(startPoint);
        remote.writeFiles(edits);
        for (String path : Maps.filterValues(edits, String::isEmpty).keySet()) {
            Files.delete(remote.getCloneDirectory().resolve(path));
        }
        String commit = remote.commitAndPush(branch, message);
        if (branch.equals("main")) {
            recordMainline();
        }
        return commit;
    }

    /** Runs {@code git merge} of {@code other} on {@code startPoint}, and pushes the result to {@code branch}. */
    String pushMerge(String branch, String startPoint, String other, String... options) throws IOException {
        String otherCommit = remote.checkOutRevision(other);
        remote.checkOutRevision(startPoint);
        List<String> arguments = new ArrayList<>(List.of("merge", "--no-ff", "--no-commit", otherCommit));
        arguments.addAll(List.of(options));
        remote.getCloneGit().runUnchecked("", arguments).requireSuccess();
        return remote.commitAndPush(branch, "Merge " + other);
    }

    /** Returns the message with which the queue refuses {@code branch}. */
    String submitRefusedBranch(String branch) {
        return assertThrows(InvalidBranchException.class, () -> branches.submitBranch(branch))
                .getMessage();
    }

    /** Returns the commands that {@code message} gives to repair a branch. */
    static List<String> listRepairCommands(String message) {
        return REPAIR_COMMAND
                .matcher(message)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** Runs {@code command} in a shell on a checkout of {@code branch}, and pushes the result to it. Returns false after a conflict. */
    boolean tryRepairBranch(String branch, String command) throws IOException {
        Git git = remote.getCloneGit();
        git.runCommand("fetch", remote.getUrl(), "main", branch);
        git.runCommand("checkout", "--force", "-B", "repaired", remote.resolveRevision(branch));
        // Within the second of the original commit, a rebase onto the same parent would create that commit again.
        GitResult result = git.withVariable(
                        "GIT_COMMITTER_DATE", "@" + (Instant.now().getEpochSecond() + 1) + " +0000")
                .withVariable("FILTER_BRANCH_SQUELCH_WARNING", "1")
                .runUnchecked("", List.of("-c", "alias.repair=!" + command, "repair"));
        if (result.exitStatus() == 0) {
            git.runCommand("push", remote.getUrl(), "+HEAD:refs/heads/" + branch);
        } else {
            assertThat(result.output())
                    .as(command + ": " + result.errorOutput())
                    .contains("CONFLICT");
            git.runUnchecked("", List.of(command.contains(" rebase ") ? "rebase" : "cherry-pick", "--quit"));
        }
        git.runCommand("checkout", "--force", "--detach", remote.resolveRevision(branch));
        return result.exitStatus() == 0;
    }

    /** Repairs a copy of {@code branch} with the command at {@code index} of {@code message}, lands it, and returns its edits. */
    Map<String, String> landRepairedBranch(String branch, String message, int index) throws IOException {
        String copy = branch + "-repaired";
        remote.getRemoteGit().runCommand("branch", copy, branch);
        assertThat(tryRepairBranch(copy, listRepairCommands(message).get(index)))
                .as(message)
                .isTrue();
        return landBranch(copy);
    }

    String getFailureMessage(String id) {
        return ((Verdict.Failed) queue.getVerdict(id)).message();
    }

    void moveMainline(String commit) throws IOException {
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", commit);
        recordMainline();
    }

    void recordMainline() throws IOException {
        queue.runLander();
        queue.runBuilds();
    }

    String landNewBranch(String branch, String startPoint, Map<String, String> edits) throws IOException {
        String commit = pushCommit(branch, startPoint, edits);
        landBranch(branch);
        return commit;
    }

    /** Submits {@code branch} unless it is pending, lands it, and returns its edits in the form of {@link #pushCommit}. */
    Map<String, String> landBranch(String branch) throws IOException {
        if (queue.getChange(branch) == null) {
            branches.submitBranch(branch);
        }
        resolveChange(branch);
        assertThat(queue.getVerdict(branch)).isInstanceOf(Verdict.Landed.class);
        Map<String, String> edits = new HashMap<>();
        for (String path : remote.getRemoteGit()
                .runCommand("diff-tree", "-r", "-z", "--name-only", "main^", "main")
                .splitFields()) {
            edits.put(
                    path,
                    remote.getRemoteGit()
                            .runUnchecked("", List.of("cat-file", "blob", "main:" + path))
                            .output());
        }
        return edits;
    }

    /** Builds change {@code id} until it is final. The lander may request a second build, on all targets. */
    void resolveChange(String id) throws IOException {
        for (int count = 0; count < 2 && queue.getChange(id) != null; count++) {
            branches.buildAndLand(id);
        }
    }

    /** Pushes the commit that release 0.4 makes of the pending change {@code id}, which lists no commits. */
    void landAsOldRelease(String id) throws IOException {
        Mirror mirror = queue.openMirror();
        String tip = mirror.fetchMainline();
        String commit = new ChangeApplier(mirror)
                .applyChanges(
                        tip,
                        List.of(queue.machine
                                .getSubmissions(QueueName.DEFAULT)
                                .findSubmission(new ChangeId(id))
                                .toTreeChange()),
                        0)
                .tip();
        String text = mirror.getGit().runCommand("cat-file", "commit", commit).output();
        String oldCommit = mirror.getGit()
                .runWithInput(
                        text.replaceAll("Mergeq-Commit: .*\n", ""), "hash-object", "-t", "commit", "-w", "--stdin")
                .getFirstLine();
        mirror.getRemoteGit().runCommand("push", Mirror.REMOTE, oldCommit + ":refs/heads/main");
        recordMainline();
        assertThat(queue.getVerdict(id)).isInstanceOf(Verdict.Landed.class);
    }

    /** Lands an edit, and pushes the branch {@code insertion}, whose merge is not idempotent next to that edit. */
    void pushAdjacentInsertion() throws IOException {
        String root = pushCommit("main", "main", formatScript("start", "run", "stop", "halt", "usage", "help"));
        pushCommit(
                "insertion", root, formatScript("start", "run", "reload", "signal", "stop", "halt", "usage", "help"));
        landNewBranch("edit", root, formatScript("start", "run -v", "stop", "halt", "usage", "help"));
    }

    private static Map<String, String> formatScript(String... namesAndBodies) {
        return Map.of(
                "x/service.sh",
                Lists.partition(List.of(namesAndBodies), 2).stream()
                        .map(function -> function.get(0) + "() {\n    " + function.get(1) + "\n}\n")
                        .collect(Collectors.joining("\n")));
    }

    static String createText(String word) {
        return IntStream.range(0, 8).mapToObj(line -> word + " " + line + "\n").collect(Collectors.joining());
    }
}
