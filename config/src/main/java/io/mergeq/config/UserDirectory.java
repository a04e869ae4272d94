package io.mergeq.config;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The users that a coordinator accepts. Implementations are thread-safe. */
public interface UserDirectory {
    Map<TokenHash, User> getUsersByTokenHash();

    /**
     * Returns a fixed directory.
     *
     * @throws IllegalArgumentException if two users have the same token
     */
    static UserDirectory of(List<User> users) {
        Map<TokenHash, User> index = users.stream()
                .collect(Collectors.toUnmodifiableMap(User::tokenHash, Function.identity(), (first, second) -> {
                    throw new IllegalArgumentException(
                            "users '" + first.name() + "' and '" + second.name() + "' have the same token_sha256");
                }));
        return () -> index;
    }
}
