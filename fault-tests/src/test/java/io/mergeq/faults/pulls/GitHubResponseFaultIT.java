package io.mergeq.faults.pulls;

import io.mergeq.config.CodeHostCredentials;
import io.mergeq.faults.pulls.github.GitHubServer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Assumptions;

class GitHubResponseFaultIT extends AbstractResponseFaultIT {
    @Override
    TestHost startHost(Path directory) throws IOException {
        Assumptions.assumeTrue(
                System.getenv(GitHubServer.PACKAGES_VARIABLE) != null || "true".equals(System.getenv("CI")),
                GitHubServer.PACKAGES_VARIABLE + " is not set");
        return new GitHubServer(directory, 0);
    }

    @Override
    CodeHostCredentials readCredentials(Path directory) {
        return new CodeHostCredentials.App(GitHubServer.APP_ID, directory.resolve("app.pem"));
    }
}
