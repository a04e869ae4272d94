package io.mergeq.git.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.ModifiedPaths.Diff;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LineChangesTest {
    @Test
    void editOfBinaryFileIsNoCandidateForRevert(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        List<Diff> diffs = new ArrayList<>();
        for (String version : List.of("1", "2", "1", "3")) {
            diffs.add(new Diff(remote.resolveRevision("main"), remote.pushToMainline(Map.of("image", "\0" + version))));
        }

        List<LineChanges> changes = LineChanges.readChanges(remote.getRemoteGit(), diffs);

        assertThat(changes.get(2).mayRevert(changes.get(1))).isTrue();
        assertThat(changes.get(3).mayRevert(changes.get(1))).isFalse();
    }
}
