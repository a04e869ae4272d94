package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorMaintenanceTest {
    @Test
    void packsTrialMergesAtOnceAndDeletesThemAfterDays(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        Mirror mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        Git git = mirror.getGit();
        MirrorMaintenance maintenance = new MirrorMaintenance(
                git, new MirrorFiles(mirror.getDirectory(), remote.getUrl()), mirror.getDirectory());
        var change = new BuildRequest.TreeChange(
                new ChangeId("a"), remote.createBranch("a", Map.of("a", "1")).toPayload());
        String mainline = mirror.fetchMainline();
        String trial = new ChangeApplier(mirror)
                .applyChanges(mainline, List.of(change), 0)
                .tip();

        maintenance.runMaintenance(Instant.now());
        assertThat(git.runCommand("count-objects").output()).startsWith("0 objects");

        maintenance.runMaintenance(Instant.now().plus(Duration.ofDays(2)));
        assertThat(git.runCommand("cat-file", "blob", trial + ":a").output()).isEqualTo("1");

        maintenance.runMaintenance(Instant.now().plus(Duration.ofDays(4)));
        assertThat(git.runWithInput(trial + "\n" + mainline, "cat-file", "--batch-check=%(objecttype)")
                        .output())
                .isEqualTo(trial + " missing\ncommit\n");
    }
}
