package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.testing.MirrorDamage;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorRepairTest {
    private final TestRemote remote;
    private final Path mirrorDirectory;
    private final String clonedCommit;
    private Mirror mirror;

    MirrorRepairTest(@TempDir Path directory) throws IOException {
        remote = new TestRemote(directory);
        mirrorDirectory = directory.resolve("mirror");
        mirror = openMirror();
        clonedCommit = mirror.fetchMainline();
    }

    @Test
    void missingRootTreeIsNotMergedAsEmptyTree() throws IOException {
        GitChange change = remote.createBranch("a", Map.of("a", "1"));
        List<BuildRequest.TreeChange> changes =
                List.of(new BuildRequest.TreeChange(new ChangeId("a"), change.toPayload()));
        String mainline = remote.pushToMainline(Map.of("b", "2"));
        mirror.fetchCommits(List.of(change.commit()));
        Files.delete(findLooseObject("a^{tree}"));

        assertThatThrownBy(() -> new ChangeApplier(mirror).applyFetchedChanges(mainline, changes, 0))
                .isInstanceOf(GitException.class);
        String tip =
                new ChangeApplier(mirror).applyChanges(mainline, changes, 0).tip();
        assertThat(mirror.getGit()
                        .runCommand("ls-tree", "-z", "--name-only", tip)
                        .splitFields())
                .containsExactly("README", "a", "b");
    }

    @Test
    void powerLossKeepsClone() throws IOException {
        String tip = remote.pushToMainline(Map.of("a", "1"));
        mirror.fetchMainline();
        MirrorDamage.EMPTY_OBJECTS.damageMirror(mirrorDirectory);
        MirrorDamage.EMPTY_REFS.damageMirror(mirrorDirectory);
        Path lock = Files.createFile(mirrorDirectory.resolve("objects/maintenance.lock"));
        mirror = openMirror();

        assertThat(lock).doesNotExist();
        assertThat(readMainlineRef()).isEqualTo(clonedCommit);
        assertThat(mirror.fetchMainline()).isEqualTo(tip);
        mirror.getGit().runCommand("fsck");
    }

    @Test
    void powerLossKeepsMainlineThatWasFetchedLongBefore() throws IOException {
        String oldTip = remote.pushToMainline(Map.of("a", "1"));
        mirror.fetchMainline();
        remote.pushToMainline(Map.of("a", "2"));
        mirror.getRemoteGit()
                .withVariable("GIT_COMMITTER_DATE", "@4000000000 +0000")
                .runCommand("fetch", Mirror.REMOTE, "HEAD:" + MirrorFiles.MAINLINE_REF);
        Files.delete(findLooseObject("main:a"));
        Files.createFile(findLooseObject("main:a"));
        mirror = openMirror();

        assertThat(readMainlineRef()).isEqualTo(oldTip);
        assertThat(mirror.getGit()
                        .runCommand("show", mirror.fetchMainline() + ":a")
                        .output())
                .isEqualTo("2");
    }

    @Test
    void keepsIntactMirrorWithMalformedHistory() throws IOException {
        String text = "tree %s\nparent %s\nauthor Ada\ncommitter Ada\n\n"
                .formatted(remote.resolveRevision("main^{tree}"), clonedCommit);
        String commit = remote.getRemoteGit()
                .runWithInput(text, "hash-object", "--literally", "-w", "-t", "commit", "--stdin")
                .getFirstLine();
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", commit);
        mirror.fetchMainline();
        mirror.getGit().runCommand("gc");
        assertThatThrownBy(() -> mirror.getGit().runCommand("fsck", "unknown")).isInstanceOf(GitException.class);

        assertThat(mirror.isIntactSince(0)).isTrue();
        assertThat(openMirror().getGeneration()).isZero();
    }

    @Test
    void deletesCommitGraphOnlyIfItIsDamaged() throws IOException {
        assertThat(openMirror().getGeneration()).isZero();
        MirrorDamage.TRUNCATED_COMMIT_GRAPH.damageMirror(mirrorDirectory);

        mirror = openMirror();

        assertThat(mirror.getGit().runCommand("log", clonedCommit).errorOutput())
                .isEmpty();
    }

    private Mirror openMirror() throws IOException {
        return Mirror.open(mirrorDirectory, remote.getUrl());
    }

    private String readMainlineRef() throws IOException {
        return mirror.getGit().runCommand("rev-parse", MirrorFiles.MAINLINE_REF).getFirstLine();
    }

    private Path findLooseObject(String revision) throws IOException {
        return MirrorDamage.getLooseObjectFile(mirrorDirectory, remote.resolveRevision(revision));
    }
}
