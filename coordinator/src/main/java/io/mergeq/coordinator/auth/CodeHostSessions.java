package io.mergeq.coordinator.auth;

import com.google.common.base.Ticker;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.codehost.signin.AccountVerifier;
import io.mergeq.codehost.signin.OAuthClient;
import io.mergeq.codehost.signin.SignInException;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import java.util.Optional;

/**
 * Identifies the users who signed in through the code host, with the rights that it gives them now.
 *
 * @param verifier empty unless the cluster has an OAuth application
 */
record CodeHostSessions(Optional<AccountVerifier> verifier) {
    static final CodeHostSessions NONE = new CodeHostSessions(Optional.empty());

    static CodeHostSessions create(CoordinatorConfig config) {
        return new CodeHostSessions(config.repository()
                .flatMap(RepositoryConfig::codeHost)
                .flatMap(OAuthClient::create)
                .map(client -> new AccountVerifier(client, Ticker.systemTicker())));
    }

    Identity identifyUser(OAuthClient.Grant grant) {
        try {
            OAuthClient.Account account = verifier.orElseThrow(
                            () -> new SignInException("this cluster no longer signs in through it"))
                    .verifyAccount(grant);
            return new Identity(account.login(), account.role());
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
}
