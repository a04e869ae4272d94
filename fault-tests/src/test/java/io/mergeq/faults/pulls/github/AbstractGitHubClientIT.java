package io.mergeq.faults.pulls.github;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.Token;
import io.mergeq.faults.pulls.Programs;
import io.mergeq.faults.pulls.TestHost;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Shares one GitHub test server between the tests of a class, and checks their traffic against GitHub's descriptions and limits. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class AbstractGitHubClientIT {
    GitHubServer server;
    private Path directory;

    @BeforeAll
    void startServer(@TempDir Path temporaryDirectory) throws IOException {
        assumeTrue(
                System.getenv(GitHubServer.PACKAGES_VARIABLE) != null || "true".equals(System.getenv("CI")),
                GitHubServer.PACKAGES_VARIABLE + " is not set");
        directory = temporaryDirectory;
        server = new GitHubServer(directory, 0);
        createBranch("main");
    }

    @AfterAll
    void stopServer() {
        if (server != null) {
            server.close();
        }
    }

    @AfterEach
    void requireValidTraffic() {
        assertThat(server.checkTraffic()).allMatch(check -> check.status() == CheckResult.Status.HOLDS);
    }

    String createBranch(String name) {
        Path repository = Path.of(server.getPushUrl("mei"));
        String id = Programs.runGit(
                repository,
                "-c",
                "user.name=Mei",
                "-c",
                "user.email=mei@example.com",
                "commit-tree",
                "-m",
                name,
                Programs.runGit(repository, "mktree"));
        Programs.runGit(repository, "update-ref", "refs/heads/" + name, id);
        return id;
    }

    CodeHostConfig createConfig() {
        return new CodeHostConfig(
                CodeHostConfig.Type.GITHUB,
                URI.create(server.getCloneUrl().replace("/" + TestHost.REPOSITORY + ".git", "")),
                TestHost.REPOSITORY,
                CodeHostConfig.DEFAULT_LABEL,
                URI.create("https://queue.invalid"),
                Token.generate(),
                Duration.ofHours(1),
                new CodeHostCredentials.App(RepositoryModel.APP_ID, directory.resolve("app.pem")),
                Optional.empty(),
                CodeHostConfig.Mode.LIVE);
    }
}
