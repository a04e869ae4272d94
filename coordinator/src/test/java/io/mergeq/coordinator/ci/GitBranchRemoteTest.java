package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Git;
import io.mergeq.git.GitChange;
import io.mergeq.git.Mirror;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GitBranchRemoteTest {
    private static final RequiredJob JOB = new RequiredJob("ci", "", List.of(), List.of(), List.of("ci/linux"));
    private static final BuildId RUN = new BuildId(7);

    @TempDir
    private Path directory;

    private TestRemote repository;
    private GitBranchRemote remote;
    private String base;

    @BeforeEach
    void createRepository() throws IOException {
        repository = new TestRemote(directory);
        Mirror mirror = Mirror.open(directory.resolve("mirror"), repository.getUrl());
        remote = new GitBranchRemote(
                mirror, CommitOptions.DEFAULT, "lineage", QueueName.DEFAULT, 1, InstantSource.system());
        base = mirror.fetchMainline();
    }

    @Test
    void branchHasOneCommitWithEveryChange() throws IOException {
        BranchRemote.Preparation preparation =
                prepareBranch(createChange("first", "a", "1"), createChange("second", "b", "2"));
        CiBranch branch = ((BranchRemote.Prepared) preparation).branch();

        pushBranch(branch);

        assertThat(repository.resolveRevision("mergeq/build/b7^")).isEqualTo(base);
        assertThat(repository
                        .getRemoteGit()
                        .runCommand("diff", "--name-only", base, "mergeq/build/b7")
                        .output()
                        .lines())
                .containsExactly("a", "b");
        assertThat(remote.readBranches(remote.listBranches()))
                .map(pushed -> pushed.branch().checks())
                .containsExactly(JOB.checks());
    }

    @Test
    void branchOfAGroupKeepsASubmoduleAndAnLfsPointerWhoseContentsTheLeaderLacks() throws IOException {
        String submoduleCommit = "2".repeat(40);
        String pointer = "version https://git-lfs.github.com/spec/v1\noid sha256:" + "3".repeat(64) + "\nsize 1\n";
        repository.checkOutRevision(base);
        Git clone = repository.getCloneGit();
        clone.runCommand("update-index", "--add", "--cacheinfo", "160000," + submoduleCommit + ",library");
        Files.createDirectory(repository.getCloneDirectory().resolve("library"));
        repository.commitAndPush("submodule", "Add a submodule");
        List<BuildRequest.TreeChange> changes = List.of(
                createChange("attributes", ".gitattributes", "*.bin filter=lfs -text\n"),
                readChange("submodule"),
                createChange("asset", "asset.bin", pointer));
        List<BuildRequest.Member> members = changes.stream()
                .skip(1)
                .map(change -> new BuildRequest.Member(change.id(), 0, List.of("app")))
                .toList();

        BranchRemote.Preparation preparation =
                remote.prepareBranch(createRequest(changes).withGroupMembers(members));
        pushBranch(((BranchRemote.Prepared) preparation).branch());

        assertThat(repository.resolveRevision("mergeq/build/b7^")).isEqualTo(base);
        Git git = repository.getRemoteGit();
        assertThat(git.runCommand("ls-tree", "mergeq/build/b7").output())
                .contains("160000 commit " + submoduleCommit + "\tlibrary", ".gitattributes");
        assertThat(git.runCommand("cat-file", "blob", "mergeq/build/b7:asset.bin")
                        .output())
                .isEqualToIgnoringNewLines(pointer);
    }

    @Test
    void changeThatDoesNotMergeIsReportedAsByAWorker() throws IOException {
        BranchRemote.Preparation preparation =
                prepareBranch(createChange("first", "a", "1"), createChange("second", "a", "2"));

        assertThat(((BranchRemote.Refused) preparation).report().mergeFailure())
                .isEqualTo(new MergeFailure(new ChangeId("second"), FailureReason.MERGE_CONFLICT));
    }

    @Test
    void missingCommitCountsAgainstNoChange() throws IOException {
        BranchRemote.Preparation preparation = prepareBranch(new BuildRequest.TreeChange(
                new ChangeId("lost"), new GitChange("lost", "1".repeat(40), List.of(base)).toPayload()));

        assertThat(((BranchRemote.Refused) preparation).report().result()).isEqualTo(BuildResult.CANCELLED);
    }

    private BuildRequest.TreeChange createChange(String name, String file, String text) throws IOException {
        repository.createBranch(name, Map.of(file, text));
        return readChange(name);
    }

    private BuildRequest.TreeChange readChange(String name) throws IOException {
        return new BuildRequest.TreeChange(
                new ChangeId(name), new GitChange(name, repository.resolveRevision(name), List.of(base)).toPayload());
    }

    private BranchRemote.Preparation prepareBranch(BuildRequest.TreeChange... changes) throws IOException {
        return remote.prepareBranch(createRequest(List.of(changes)));
    }

    private BuildRequest createRequest(List<BuildRequest.TreeChange> changes) {
        return new BuildRequest(
                RUN, BuildKind.SPECULATIVE, 0, List.of("app"), changes, Set.of(), base, List.of(), 0, JOB);
    }

    private void pushBranch(CiBranch branch) throws IOException {
        remote.updateBranches(
                remote.claimFence(0, CiLedger.INITIAL).orElseThrow(), Map.of(RUN, branch.commit()), Set.of());
    }
}
