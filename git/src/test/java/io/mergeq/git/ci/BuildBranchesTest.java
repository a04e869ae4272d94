package io.mergeq.git.ci;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiChecks;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildBranchesTest {
    private static final FenceOwner OWNER = new FenceOwner("lineage", 1);
    private static final List<String> CHECKS = List.of("c++ / test (100%)", "ci/linux");
    private static final long TIME_S = 1_700_000_000;
    private static final BuildId FIRST = new BuildId(1);
    private static final BuildId SECOND = new BuildId(2);

    @TempDir
    private Path directory;

    private TestRemote remote;
    private Mirror mirror;
    private BuildBranches branches;
    private String base;
    private String tree;

    @BeforeEach
    void createRemote() throws IOException {
        remote = new TestRemote(directory);
        remote.createBranch("change", Map.of("file", "text\n"));
        mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        branches = new BuildBranches(mirror);
        base = mirror.fetchMainline();
        mirror.fetchCommits(List.of(remote.resolveRevision("change")));
        tree = remote.resolveRevision("change^{tree}");
    }

    @Test
    void runsOfOneTreeGetDistinctCommitsOnTheMainline() throws IOException {
        Map<BuildId, String> commits = writeCommits(1, BuildBranches.MAX_BRANCHES_PER_PUSH);

        branches.updateBranches(claimFence(branches, 1), commits, Set.of(), TIME_S);

        assertThat(branches.listBranches()).isEqualTo(commits);
        assertThat(commits.values()).doesNotHaveDuplicates();
        assertThat(readRemoteCommit("mergeq/build/b7", "%T %P %(trailers:key=Mergeq-Base,valueonly)"))
                .isEqualTo(tree + " " + base + " " + base);
        assertThat(remote.getRemoteGit()
                        .runCommand("for-each-ref", "refs/heads/")
                        .output())
                .doesNotContain("fence");
    }

    @Test
    void targetsCannotSkipTheCiOrAddTrailers() throws IOException {
        List<String> targets = List.of(
                "//app:lib",
                "[skip ci]",
                "[ci-skip]",
                "***NO_CI***",
                "skip-checks:true",
                "a\nMergeq-Base: 0",
                "fixes #1",
                "@acme/ui",
                "100%",
                "größe");

        List<String> encoded = pushTargets(targets);

        assertThat(encoded)
                .startsWith("//app:lib")
                .map(text -> URLDecoder.decode(text, StandardCharsets.UTF_8))
                .isEqualTo(targets);
        assertThat(readRemoteCommit("mergeq/build/b1", "%B"))
                .doesNotContainPattern("[\\[*#@]|skip[ -]c")
                .containsOnlyOnce("Mergeq-Base: ");
    }

    @Test
    void targetsBeyondTheMessageLimitBecomeAllTargets() throws IOException {
        assertThat(pushTargets(IntStream.range(0, 10_000)
                        .mapToObj(index -> "//package:" + index)
                        .toList()))
                .containsExactly("*");
    }

    @Test
    void allTargetsAreNotEncoded() throws IOException {
        assertThat(pushTargets(List.of("*"))).containsExactly("*");
    }

    @Test
    void restoredClusterRecognizesOnlyTheCommitsOfRuns() throws IOException {
        String commit = writeCommits(1, 1).get(FIRST);

        assertThat(BuildCommit.readBranch(mirror, FIRST, commit))
                .contains(new BuildCommit.PushedBranch(
                        "release/1", OWNER.lineage(), new CiBranch(FIRST, commit, CHECKS, 1_000 * TIME_S, 0)));
        assertThat(BuildCommit.readBranch(mirror, SECOND, commit)).isEmpty();
        assertThat(BuildCommit.readBranch(mirror, FIRST, base)).isEmpty();
    }

    @Test
    void claimTellsWhichRecordedPushesTookEffect() throws IOException {
        branches.updateBranches(claimFence(branches, 1).withPushNumber(4), writeCommits(1, 1), Set.of(), TIME_S);
        CiLedger recorded = new CiLedger(CiLedger.Adoption.DONE, 5, 3, CiChecks.NONE, false);

        assertThat(openOtherLeader().claimFence(OWNER, 2, recorded, TIME_S).map(BuildFence::pushNumber))
                .contains(4L);
        assertThat(branches.claimFence(OWNER, 3, recorded, TIME_S).map(BuildFence::pushNumber))
                .contains(4L);
        remote.getRemoteGit().runCommand("update-ref", "-d", BuildFence.getRef(mirror));
        assertThat(branches.claimFence(OWNER, 4, recorded, TIME_S).map(BuildFence::pushNumber))
                .contains(5L);
    }

    @Test
    void formerLeaderCreatesAndDeletesNothing() throws IOException {
        BuildFence former = branches.updateBranches(claimFence(branches, 1), writeCommits(1, 1), Set.of(), TIME_S);
        claimFence(openOtherLeader(), 2);

        assertThatThrownBy(() -> branches.updateBranches(former, writeCommits(2, 3), Set.of(FIRST), TIME_S))
                .hasMessageContaining(BuildFence.getRef(mirror) + " [rejected] (stale info)");
        assertThat(branches.claimFence(OWNER, 1, CiLedger.INITIAL, TIME_S)).isEmpty();
        assertThat(branches.listBranches()).containsOnlyKeys(FIRST);
    }

    @Test
    void pushInProgressIsRefusedAfterAClaim() throws IOException {
        BuildFence former = claimFence(branches, 1);
        BuildFence later = claimFence(branches, 2);
        remote.getRemoteGit().runCommand("update-ref", BuildFence.getRef(mirror), former.commit());
        remote.installHook(
                "pre-receive",
                "unset GIT_QUARANTINE_PATH; git update-ref " + BuildFence.getRef(mirror) + " " + later.commit());

        assertThatThrownBy(() -> branches.updateBranches(former, writeCommits(1, 2), Set.of(), TIME_S))
                .isInstanceOf(GitException.class);
        assertThat(remote.resolveRevision(BuildFence.getRef(mirror))).isEqualTo(later.commit());
        assertThat(branches.listBranches()).isEmpty();
    }

    @Test
    void claimInvalidatesTheSameLeadersEarlierPush() throws IOException {
        BuildFence earlier = claimFence(branches, 1);
        claimFence(branches, 1);

        assertThatThrownBy(() -> branches.updateBranches(earlier, writeCommits(1, 1), Set.of(), TIME_S))
                .hasMessageContaining("stale info");
    }

    @Test
    void laterEpochTakesPrecedenceOverAnyTerm() throws IOException {
        claimFence(branches, 9);

        assertThat(branches.claimFence(new FenceOwner(OWNER.lineage(), 2), 1, CiLedger.INITIAL, TIME_S))
                .isPresent();
        assertThat(branches.claimFence(OWNER, 10, CiLedger.INITIAL, TIME_S)).isEmpty();
        assertThat(branches.claimFence(new FenceOwner("other", 1), 1, CiLedger.INITIAL, TIME_S))
                .isPresent();
    }

    @Test
    void existingBranchIsNeverMoved() throws IOException {
        BuildFence fence = claimFence(branches, 1);
        remote.getRemoteGit().runCommand("branch", "mergeq/build/b2", base);

        assertThatThrownBy(() -> branches.updateBranches(fence, writeCommits(1, 3), Set.of(), TIME_S))
                .hasMessageContaining("refs/heads/mergeq/build/b2 [rejected]");
        assertThat(branches.listBranches()).isEqualTo(Map.of(SECOND, base));
    }

    @Test
    void refusalNamesTheDeclinedBranch() throws IOException {
        BuildFence fence = claimFence(branches, 1);
        remote.installHook("update", "[ $1 != refs/heads/mergeq/build/b2 ] || { echo reserved name; exit 1; }");

        assertThatThrownBy(() -> branches.updateBranches(fence, writeCommits(1, 3), Set.of(), TIME_S))
                .hasMessageContainingAll("mergeq/build/b2 [remote rejected] (hook declined)", "reserved name");
        assertThat(branches.listBranches()).isEmpty();
    }

    @Test
    void deletionIsRepeatableAndListingOmitsForeignBranches() throws IOException {
        remote.getRemoteGit().runCommand("branch", "mergeq/build/notes", base);
        remote.getRemoteGit().runCommand("branch", "mergeq/build/b03", base);
        BuildFence fence = branches.updateBranches(claimFence(branches, 1), writeCommits(1, 1), Set.of(), TIME_S);

        fence = branches.updateBranches(fence, writeCommits(2, 2), Set.of(FIRST), TIME_S);
        assertThat(branches.listBranches()).containsOnlyKeys(SECOND);
        branches.updateBranches(fence, Map.of(), Set.of(FIRST, SECOND), TIME_S);

        assertThat(branches.listBranches()).isEmpty();
    }

    @Test
    void pipelineReadsTheQuarantinedTests() throws IOException {
        List<String> tests = List.of("Cart#adds [skip ci] 100%", "目标#a\\b");
        String commit = new BuildCommit(
                        FIRST,
                        OWNER.lineage(),
                        QueueName.DEFAULT,
                        base,
                        tree,
                        CHECKS,
                        List.of("app"),
                        tests,
                        List.of("app\tCart#adds"))
                .writeCommit(mirror, CommitOptions.DEFAULT, TIME_S);
        branches.updateBranches(claimFence(branches, 1), Map.of(FIRST, commit), Set.of(), TIME_S);

        assertThat(readRemoteCommit(commit, "%(trailers:key=Mergeq-Quarantined-Test,valueonly)")
                        .lines())
                .containsExactly("Cart%23adds%20%5Bskip%20ci%5D%20100%25", "%E7%9B%AE%E6%A0%87%23a%5Cb");
        assertThat(readRemoteCommit(commit, "%(trailers:key=Mergeq-Quarantined-Target,valueonly)")
                        .lines())
                .containsExactly("app%09Cart%23adds");
    }

    @Test
    void pushBeyondTheLimitIsRefused() throws IOException {
        BuildFence fence = claimFence(branches, 1);

        assertThatThrownBy(() -> branches.updateBranches(fence, writeCommits(2, 501), Set.of(FIRST), TIME_S))
                .hasMessageContaining("500 branches");
    }

    private static BuildFence claimFence(BuildBranches leader, long term) throws IOException {
        return leader.claimFence(OWNER, term, CiLedger.INITIAL, TIME_S).orElseThrow();
    }

    private BuildBranches openOtherLeader() throws IOException {
        return new BuildBranches(Mirror.open(directory.resolve("other-mirror"), remote.getUrl()));
    }

    private BuildCommit createCommit(BuildId run, List<String> targets) {
        return new BuildCommit(
                run, OWNER.lineage(), new QueueName("release/1"), base, tree, CHECKS, targets, List.of());
    }

    private Map<BuildId, String> writeCommits(int firstId, int lastId) throws IOException {
        Map<BuildId, String> commits = new HashMap<>();
        for (int id = firstId; id <= lastId; id++) {
            BuildId run = new BuildId(id);
            commits.put(run, createCommit(run, List.of("app")).writeCommit(mirror, CommitOptions.DEFAULT, TIME_S));
        }
        return commits;
    }

    /** Returns the targets as a pipeline reads them. */
    private List<String> pushTargets(List<String> targets) throws IOException {
        String commit = createCommit(FIRST, targets).writeCommit(mirror, CommitOptions.DEFAULT, TIME_S);
        branches.updateBranches(claimFence(branches, 1), Map.of(FIRST, commit), Set.of(), TIME_S);
        return readRemoteCommit(commit, "%(trailers:key=Mergeq-Target,valueonly)")
                .lines()
                .toList();
    }

    private String readRemoteCommit(String revision, String format) throws IOException {
        return remote.getRemoteGit()
                .runCommand("log", "-1", "--format=" + format, revision)
                .output()
                .strip();
    }
}
