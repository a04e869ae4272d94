package io.mergeq.config;

import java.nio.file.Path;
import java.util.Optional;

/** What a coordinator needs to authenticate its callers. The only secret is the token that it presents to its peers. */
public record Credentials(Token peerToken, TokenHash workerTokenHash, UserDirectory users) {

    public boolean isWorkerToken(String token) {
        return new Token(token).computeHash().equals(workerTokenHash);
    }

    public Optional<User> findUser(String token) {
        return Optional.ofNullable(users.getUsersByTokenHash().get(new Token(token).computeHash()));
    }

    static Credentials read(YamlSection section) {
        return new Credentials(
                section.requireValue("peer_token", Token::parse),
                section.requireValue("worker_token_sha256", TokenHash::parse),
                new UsersFile(section.requirePath("users_file")));
    }

    YamlDocument toYaml(Path usersFile) {
        return new YamlDocument()
                .putField("peer_token", peerToken.value())
                .putField("worker_token_sha256", workerTokenHash.hex())
                .putField("users_file", usersFile);
    }
}
