package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitFilesTest {
    @Test
    void findsFilesAndTheLfsPointersOfEarlierCommits(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory.resolve("remote"));
        String pointer = "version https://git-lfs.github.com/spec/v1\noid sha256:" + "a".repeat(64) + "\nsize 21\n";
        String first =
                remote.createBranch("first", Map.of("art/logo.png", pointer)).commit();
        String head = remote.createBranch(
                        "second", first, Map.of("art/logo.png", "An example:\n" + pointer.replace("21", "22")))
                .commit();
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        mirror.fetchCommits(List.of(head));
        CommitFiles files = new CommitFiles(mirror);
        assertThat(files.listLfsObjects(head, mirror.fetchMainline()))
                .containsExactly(new CommitFiles.LfsObject("a".repeat(64), 21));
        assertThat(files.listLfsObjects(head, head)).isEmpty();
        assertThat(files.selectFiles(head, List.of("../art", "..", ".", "art", "db.example", "art/logo.png")))
                .containsExactly("art/logo.png");
        assertThat(files.readFirstFile(first, List.of("absent", "art/logo.png")))
                .isEqualTo(pointer);
    }
}
