package io.mergeq.coordinator.auth;

import com.google.common.base.Ticker;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.codehost.signin.AccountVerifier;
import io.mergeq.codehost.signin.OAuthClient;
import io.mergeq.codehost.signin.SignInException;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.Role;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Identifies the users who signed in through the code host, with the rights that it gives them now.
 *
 * @param verifier empty unless the cluster has an OAuth application
 */
record CodeHostSessions(Optional<AccountVerifier> verifier) {
    static final CodeHostSessions NONE = new CodeHostSessions(Optional.empty());

    static CodeHostSessions create(CoordinatorConfig config, Supplier<Map<String, CodeHostConfig>> codeHosts) {
        return new CodeHostSessions(config.repository()
                .flatMap(RepositoryConfig::codeHost)
                .flatMap(host -> OAuthClient.create(host, codeHosts))
                .map(client -> new AccountVerifier(client, Ticker.systemTicker())));
    }

    Caller identifyUser(OAuthClient.Grant grant) {
        try {
            OAuthClient.Account account = verifier.orElseThrow(
                            () -> new SignInException("this cluster no longer signs in through it"))
                    .verifyAccount(grant);
            return new Caller(
                    new Identity(account.login(), account.role()), repository -> getLevel(account, repository));
        } catch (SignInException e) {
            throw e.isOutage()
                    ? new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "the code host cannot confirm the session; retry, or use a permanent token: "
                                    + e.getMessage())
                    : new ApiException(
                            ErrorCode.UNAUTHENTICATED,
                            "the code host no longer confirms the session; sign in again: " + e.getMessage());
        }
    }

    /** The readers of the cluster's own repository have their role in it, as in a cluster with no other. */
    private static RepositoryRights.Level getLevel(OAuthClient.Account account, String repository) {
        OAuthClient.Permission permission = account.permissions().get(repository);
        if (permission == null) {
            return RepositoryRights.Level.NONE;
        }
        return permission == OAuthClient.Permission.READ
                        && !repository.isEmpty()
                        && account.role() != Role.ADMINISTRATOR
                ? RepositoryRights.Level.READ
                : RepositoryRights.Level.fromRole(account.role());
    }
}
