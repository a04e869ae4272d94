package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContainedEditsTest {
    @ParameterizedTest
    @CsvSource({
        "fix, fix, true",
        "rewritten, rewritten, true",
        "original, original, false", // The containing branch reverted it.
        "fix, original, false",
        "rewritten, original, false"
    })
    void revertedEditsAreAbsent(String landedText, String tipText, boolean expected, @TempDir Path directory)
            throws IOException {
        TestRemote remote = new TestRemote(directory.resolve("remote"));
        remote.pushToMainline(Map.of("file", "original"));
        String head = remote.createBranch("contained", Map.of("file", "fix")).commit();
        String landing = remote.pushToMainline(Map.of("file", landedText, "feature", "text"));
        remote.pushToMainline(Map.of("file", tipText, "later", "text"));
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        mirror.fetchCommits(List.of(head));
        assertThat(new ContainedEdits(mirror).hasEdits(mirror.fetchMainline(), head, landing))
                .isEqualTo(expected);
    }
}
