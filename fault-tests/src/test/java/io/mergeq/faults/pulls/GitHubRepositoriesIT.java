package io.mergeq.faults.pulls;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.faults.pulls.github.GitHubServer;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.nio.file.Path;

@RequiresSandbox
class GitHubRepositoriesIT extends AbstractSeveralRepositoriesIT {
    @Override
    TestHost startHost(Path directory, int port) throws IOException {
        assumeTrue(
                System.getenv(GitHubServer.PACKAGES_VARIABLE) != null || "true".equals(System.getenv("CI")),
                GitHubServer.PACKAGES_VARIABLE + " is not set");
        return new GitHubServer(directory, port);
    }
}
