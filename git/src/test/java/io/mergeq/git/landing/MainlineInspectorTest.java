package io.mergeq.git.landing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.RepositoryConfig;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Mirror;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainlineInspectorTest {
    @Test
    void outageDoesNotCountAsMissingOldTip(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        String oldTip = remote.createBranch("removed", Map.of("a", "1")).commit();
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        String tip = mirror.fetchMainline();
        MainlineInspector inspector = new MainlineInspector(
                mirror, TargetAnalyzer.create(mirror, RepositoryConfig.of(remote.getUrl())), id -> null);
        Files.move(Path.of(remote.getUrl()), directory.resolve("moved"));

        assertThatThrownBy(() -> inspector.inspectUpdate(oldTip, tip, List.of(), CommitOptions.DEFAULT))
                .hasMessageContaining("does not appear to be a git repository");
    }
}
