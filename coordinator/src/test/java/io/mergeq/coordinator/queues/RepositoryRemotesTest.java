package io.mergeq.coordinator.queues;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepositoryRemotesTest {
    @Test
    void nodeThatCanFetchButNotPushDoesNotReachTheRemote(@TempDir Path directory) throws IOException {
        Mirror mirror = Mirror.open(directory.resolve("mirror"), new TestRemote(directory).getUrl());
        RepositoryRemotes.probeGit(mirror, /* isShadow= */ false);

        mirror.getGit().runCommand("config", "remote." + Mirror.REMOTE + ".receivepack", "false");

        assertThatThrownBy(() -> RepositoryRemotes.probeGit(mirror, /* isShadow= */ false))
                .isInstanceOf(GitException.class);
        RepositoryRemotes.probeGit(mirror, /* isShadow= */ true);
    }
}
