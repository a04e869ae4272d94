package io.mergeq.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What a coordinator needs to authenticate its callers. A lookup throws a {@link ConfigException} while its file is unreadable or invalid.
 *
 * @param sharedWorkerTokenHash present until every worker of an upgraded cluster has a token of its own
 * @param revocationTimesMs supplies the current content of the {@link RevocationsFile}
 */
public record Credentials(
        PeerTokens peerTokens,
        Optional<TokenHash> sharedWorkerTokenHash,
        UserDirectory users,
        Supplier<Map<String, Long>> revocationTimesMs) {
    public static Credentials of(Token peerToken, List<User> users) {
        return new Credentials(PeerTokens.of(peerToken), Optional.empty(), UserDirectory.of(users), Map::of);
    }

    public Token peerToken() {
        return peerTokens.current();
    }

    /** Returns whether {@code token} is authentic, is not revoked and {@linkplain #authenticatesCalls authenticates calls}. */
    public boolean isWorkerToken(String token) {
        return findWorkerCredential(token)
                .filter(Credentials::authenticatesCalls)
                .isPresent();
    }

    /** Returns false for a ticket, which CI systems display. */
    public static boolean authenticatesCalls(WorkerCredential credential) {
        return credential.kind() != WorkerCredential.Kind.TICKET;
    }

    /** Returns what {@code token} states, if it is authentic and not revoked. */
    public Optional<WorkerCredential> findWorkerCredential(String token) {
        TokenHash hash = new Token(token).computeHash();
        if (sharedWorkerTokenHash.equals(Optional.of(hash))) {
            return Optional.of(WorkerCredential.SHARED);
        }
        return findSignedCredential(token).filter(credential -> !isRevoked(credential));
    }

    /** Returns what {@code token} states, if this cluster signed it. It may be revoked. */
    public Optional<WorkerCredential> findSignedCredential(String token) {
        TokenHash hash = new Token(token).computeHash();
        return WorkerCredential.parseToken(new Token(token))
                .filter(credential -> peerTokens.listAcceptedTokens().stream()
                        .anyMatch(
                                key -> credential.createToken(key).computeHash().equals(hash)));
    }

    public boolean isRevoked(WorkerCredential credential) {
        return credential.issuedAtMs()
                <= revocationTimesMs.get().getOrDefault(credential.getHolderName(), Long.MIN_VALUE);
    }

    public Optional<User> findUser(String token) {
        return Optional.ofNullable(users.getUsersByTokenHash().get(new Token(token).computeHash()));
    }

    /** Returns the users file of credentials that were loaded from a configuration file. */
    public Path getUsersFile() {
        return ((UsersFile) users).getPath();
    }

    /** Describes why the users file or the {@link RevocationsFile} is not in force. */
    public Optional<String> findFileProblem() {
        return (users instanceof UsersFile file ? file.findProblem() : Optional.<String>empty())
                .or(() -> revocationTimesMs instanceof ReloadingFile<?> revocations
                        ? revocations.findProblem()
                        : Optional.empty());
    }

    static Credentials read(YamlSection section) {
        Path usersFile = section.requirePath("users_file");
        ReloadingFile<Map<String, Long>> revocations = RevocationsFile.watchFile(RevocationsFile.getPath(usersFile));
        return new Credentials(
                PeerTokens.read(section),
                section.findValue("worker_token_sha256", TokenHash::parse),
                new UsersFile(usersFile),
                revocations);
    }

    YamlDocument toYaml(Path usersFile) {
        return peerTokens
                .toYaml()
                .putFieldIfPresent("worker_token_sha256", sharedWorkerTokenHash.map(TokenHash::hex))
                .putField("users_file", usersFile);
    }
}
