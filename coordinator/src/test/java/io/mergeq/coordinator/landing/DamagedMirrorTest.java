package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.git.testing.MirrorDamage;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DamagedMirrorTest {
    private final LandingFixture queue;

    DamagedMirrorTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        queue.submitChange("a", "x/a", "a");
        queue.submitChange("b", "y/b", "b");
        queue.runBuilds("a");
        queue.runLander();
        queue.runBuilds("b");
    }

    @ParameterizedTest
    @EnumSource
    void finishesIntentAfterRestart(MirrorDamage damage) throws IOException {
        queue.runStep();
        assertThat(queue.getMainline().getIntent()).isNotNull();
        damage.damageMirror(queue.getLeaderMirrorDirectory());
        queue.restartLeader();

        assertLandsExactTree();
    }

    @ParameterizedTest
    @EnumSource
    void landsWithoutRestart(MirrorDamage damage) throws IOException {
        damage.damageMirror(queue.getLeaderMirrorDirectory());

        assertLandsExactTree();
    }

    private void assertLandsExactTree() throws IOException {
        queue.runLander();
        queue.assertLanded("a", "b");
        assertThat(queue.remote
                        .getRemoteGit()
                        .runCommand("ls-tree", "-r", "-z", "--name-only", "main")
                        .splitFields())
                .containsExactly(".mergeq/targets.yaml", "README", "x/a", "y/b");
        assertThat(queue.getMainline().getRemoteError()).isNull();
    }
}
