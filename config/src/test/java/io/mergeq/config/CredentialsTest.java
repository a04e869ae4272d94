package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
    private final ClusterDefinition cluster =
            ClusterDefinition.create(List.of(HostPort.LOOPBACK_HOST), 7400, 1, Optional.empty());

    private Path usersFile;
    private Credentials credentials;

    @BeforeEach
    void loadCredentials(@TempDir Path directory) throws IOException {
        Path configFile = directory.resolve("coordinator.yaml");
        cluster.createCoordinatorConfig(0, directory).save(configFile);
        credentials = CoordinatorConfig.load(configFile).credentials();
        usersFile = directory.resolve(UsersFile.FILE_NAME);
    }

    @Test
    void acceptsEachTokenOnlyInItsOwnRole() {
        String peer = cluster.peerToken().value();
        String worker = issueToken("a", 0);
        String administrator = cluster.administratorToken().value();
        List<String> tokens = List.of(
                peer,
                worker,
                administrator,
                "",
                worker.replace(".0.", ".1."),
                new WorkerCredential(WorkerCredential.Kind.WORKER, "a", 0)
                        .createToken(Token.generate())
                        .value());

        assertThat(tokens).filteredOn(credentials::isWorkerToken).containsExactly(worker);
        assertThat(tokens)
                .filteredOn(token -> credentials.findUser(token).isPresent())
                .containsExactly(administrator);
        assertThat(cluster.toString()).doesNotContain(peer, worker, administrator);
        assertThat(usersFile).content().doesNotContain(administrator);
    }

    @Test
    void ticketIsVerifiedButAuthenticatesNoCall() {
        WorkerCredential ticket = new WorkerCredential(WorkerCredential.Kind.TICKET, "~1:job-1", 0);
        String token = ticket.createToken(cluster.peerToken()).value();

        assertThat(credentials.findWorkerCredential(token)).contains(ticket);
        assertThat(credentials.isWorkerToken(token)).isFalse();
    }

    @Test
    void reloadsChangedUsersFile() throws IOException {
        Token token = Token.generate();
        User user = new User("mei", Role.SUBMITTER, token.computeHash());

        UsersFile.save(usersFile, List.of(user));

        assertThat(credentials.findUser(token.value())).contains(user);
        assertThat(credentials.findUser(cluster.administratorToken().value())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"repositories: []", "repositories:", "repositories:\n    # - /git/tools.git"})
    void emptyListOfRepositoriesGrantsNothingAlsoAfterARewrite(String field) throws IOException {
        Token token = Token.generate();
        UsersFile.save(
                usersFile, List.of(new User("mei", Role.SUBMITTER, token.computeHash(), List.of("/git/tools.git"))));

        Files.writeString(usersFile, Files.readString(usersFile).replaceFirst("repositories:\\s+- .*", field));

        User user = credentials.findUser(token.value()).orElseThrow();
        assertThat(user.repositories()).isEmpty();
        UsersFile.save(usersFile, List.of(user));
        assertThat(credentials.findUser(token.value())).contains(user);
    }

    @Test
    void removedUserIsRefusedIfTheSameEditMakesTheFileInvalid() throws IOException {
        Token token = Token.generate();
        String validText = Files.readString(usersFile);
        UsersFile.save(usersFile, List.of(new User("mei", Role.SUBMITTER, token.computeHash())));
        assertThat(credentials.findUser(token.value())).isPresent();

        Files.writeString(usersFile, validText + "  typo\n");
        assertThatThrownBy(() -> credentials.findUser(token.value())).isInstanceOf(ConfigException.class);

        Files.writeString(usersFile, validText);
        assertThat(credentials.findUser(token.value())).isEmpty();
        assertThat(credentials.findUser(cluster.administratorToken().value())).isPresent();
    }

    @Test
    void revocationCoversOnlyEarlierTokensOfOneWorker() throws IOException {
        RevocationsFile.addRevocation(RevocationsFile.getPath(usersFile), "a", 10);

        assertThat(List.of(issueToken("a", 0), issueToken("a", 10), issueToken("a", 11), issueToken("b", 0)))
                .map(credentials::isWorkerToken)
                .containsExactly(false, false, true, true);
    }

    @Test
    void workerOwnsOnlyItsOwnSessions() {
        String name = "a".repeat(127);
        WorkerCredential credential = credentials
                .findWorkerCredential(Token.parse(issueToken(name, System.currentTimeMillis()))
                        .value())
                .orElseThrow();

        assertThat(List.of(name, name + "b", "a"))
                .filteredOn(other -> credential.ownsSession(WorkerCredential.createSessionId(other)))
                .containsExactly(name);
    }

    @Test
    void acceptsSharedWorkerTokenOnlyWhileItIsConfigured() throws IOException {
        Token sharedToken = Token.generate();
        Path configFile = usersFile.resolveSibling("coordinator.yaml");
        Files.writeString(
                configFile,
                Files.readString(configFile)
                        .replace(
                                "credentials:\n",
                                "credentials:\n  worker_token_sha256: "
                                        + sharedToken.computeHash().hex() + "\n"));

        assertThat(credentials.isWorkerToken(sharedToken.value())).isFalse();
        assertThat(CoordinatorConfig.load(configFile).credentials().isWorkerToken(sharedToken.value()))
                .isTrue();
    }

    private String issueToken(String workerName, long issuedAtMs) {
        return new WorkerCredential(WorkerCredential.Kind.WORKER, workerName, issuedAtMs)
                .createToken(cluster.peerToken())
                .value();
    }
}
