package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.Token;
import io.mergeq.faults.Directories;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaces each response of a host in turn. The client must fail or answer correctly, and its next attempt must succeed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class AbstractResponseFaultIT {
    static final String AUTHOR = TestHost.WRITERS.get(0);
    static final String REVIEWER = TestHost.WRITERS.get(1);

    Path root;
    TestHost server;
    TestRepository repository;
    ResponseFaultProxy proxy;

    abstract TestHost startHost(Path directory) throws IOException;

    abstract CodeHostCredentials readCredentials(Path directory) throws IOException;

    /** Configures what the client needs, once the repository exists. */
    void prepareHost() throws IOException {}

    @BeforeAll
    void startHostAndProxy() throws IOException {
        root = Deployment.createDirectory();
        server = startHost(root.resolve("host"));
        repository = new TestRepository(root.resolve("clone"));
        repository.runGit("push", server.getPushUrl(AUTHOR), "main", "main:release");
        server.protectMainline();
        server.enableBranchDeletion();
        proxy = new ResponseFaultProxy(getServerUrl());
        prepareHost();
    }

    @AfterAll
    void stopHost() throws IOException {
        if (proxy != null) {
            proxy.close();
        }
        if (server != null) {
            server.close();
        }
        Directories.deleteDirectory(root);
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void pullRequestQualifiesOnlyOnEvidence(boolean passed, boolean approved) throws IOException {
        long number = openPullRequest("admitted-" + passed + "-" + approved, passed);
        if (!approved) {
            server.submitReview(
                    number,
                    TestHost.WRITERS.get(2),
                    readPullRequest(createClient(), number).headCommit(),
                    false);
        }
        applyEachFault(client -> findUnmetRequirement(client, number).isEmpty(), passed && approved);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void branchIsDeletableOnlyOnEvidence(boolean used) throws IOException {
        String branch = "deleted-" + used;
        long number = openPullRequest(branch, true);
        if (used) {
            server.openPullRequest(AUTHOR, branch, "release", "Backport");
        }
        server.closePullRequest(number);
        PullRequest closed = readPullRequest(createClient(), number);
        applyEachFault(client -> client.readBranchUsage(closed, branch).deletable(), !used);
    }

    @Test
    void repeatedCommentIsWrittenOnce() throws IOException {
        long number = openPullRequest("commented", true);
        Map<CodeHost, String> keysByClient = new HashMap<>();
        applyEachFault(
                client -> {
                    client.addCommentOnce(
                            number,
                            keysByClient.computeIfAbsent(client, unused -> "key " + keysByClient.size()),
                            "text");
                    return true;
                },
                true);
        assertThat(server.readPullRequest(number).comments())
                .hasSize(keysByClient.size())
                .doesNotHaveDuplicates();
    }

    /** {@code action} returns whether it permits something. A fault may withhold a permission, but never grant one. */
    private void applyEachFault(Predicate<CodeHost> action, boolean expected) throws IOException {
        boolean occurred = true;
        for (int index = 0; occurred; index++) {
            for (ResponseFaultProxy.Fault fault : ResponseFaultProxy.Fault.values()) {
                CodeHost client = createClient();
                proxy.scheduleFault(index, fault);
                boolean permitted = tryAction(action, client);
                occurred = proxy.cancelFault();
                assertThat(permitted).as("%s in response %d", fault, index).isIn(expected, false);
                if (expected) {
                    await("the attempt after " + fault + " in response " + index)
                            .pollDelay(Duration.ZERO)
                            .ignoreExceptionsInstanceOf(CodeHostException.class)
                            .until(() -> action.test(client));
                }
            }
        }
    }

    private static boolean tryAction(Predicate<CodeHost> action, CodeHost client) {
        try {
            return action.test(client);
        } catch (CodeHostException e) {
            return false;
        }
    }

    URI getServerUrl() {
        return URI.create(server.getCloneUrl().replace("/" + TestHost.REPOSITORY + ".git", ""));
    }

    /** Returns a client with empty caches. */
    CodeHost createClient() throws IOException {
        return CodeHosts.createClient(createConfig(), LandingConfig.DEFAULT);
    }

    CodeHostConfig createConfig() throws IOException {
        CodeHostCredentials credentials = readCredentials(root.resolve("host"));
        return new CodeHostConfig(
                credentials instanceof CodeHostCredentials.App ? CodeHostConfig.Type.GITHUB : CodeHostConfig.Type.GITEA,
                proxy.getUrl(),
                TestHost.REPOSITORY,
                CodeHostConfig.DEFAULT_LABEL,
                proxy.getUrl(),
                Token.generate(),
                Duration.ofHours(1),
                credentials,
                Optional.empty(),
                CodeHostConfig.Mode.LIVE);
    }

    /** Opens an approved and labelled pull request, whose required check has {@code passed} or failed. */
    long openPullRequest(String branch, boolean passed) {
        String commit = repository.createCommit(branch, repository.getInitialCommit(), Map.of(branch, "text"));
        repository.runGit("push", server.getPushUrl(AUTHOR), branch);
        long number = server.openPullRequest(AUTHOR, branch, "main", branch);
        server.submitReview(number, REVIEWER, commit, true);
        server.setRequiredCheck(commit, passed);
        server.setLabel(number, REVIEWER, true);
        return number;
    }

    static PullRequest readPullRequest(CodeHost client, long number) {
        return client.readPullRequests(List.of(number)).get(number);
    }

    static Optional<String> findUnmetRequirement(CodeHost client, long number) {
        PullRequest.Requirements requirements = readPullRequest(client, number).requirements();
        return requirements.evaluator().apply(requirements.reviews());
    }
}
