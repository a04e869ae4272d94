package io.mergeq.codehost.signin;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.codehost.CodeHostException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Reads the rights of signed-in users again, each with the user's own grant. Thread-safe. */
public final class AccountVerifier {
    /** How long a revoked right can last. */
    static final Duration MAX_ACCOUNT_AGE = Duration.ofSeconds(30);

    private static final Duration OUTAGE_RETRY_DELAY = Duration.ofSeconds(5);

    /** Bounds the threads that wait for a host that does not answer. */
    private static final int MAX_CONCURRENT_CALL_COUNT = 64;

    private static final Duration PERMIT_TIMEOUT = Duration.ofMillis(20);

    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_CALL_COUNT);
    private final OAuthClient client;
    private final Ticker ticker;
    private final LoadingCache<OAuthClient.Grant, Verification> verifications = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofHours(12))
            .build(CacheLoader.from(Verification::new));

    public AccountVerifier(OAuthClient client, Ticker ticker) {
        this.client = client;
        this.ticker = ticker;
    }

    /** Returns the present account of the user who signed in with {@code grant}, or throws if that user could not sign in now. */
    public OAuthClient.Account verifyAccount(OAuthClient.Grant grant) throws SignInException {
        if (!Uninterruptibles.tryAcquireUninterruptibly(permits, PERMIT_TIMEOUT)) {
            String message = MAX_CONCURRENT_CALL_COUNT + " requests already wait for it";
            throw new SignInException(message, new CodeHostException(message));
        }
        try {
            return verifications.getUnchecked(grant).getAccount();
        } finally {
            permits.release();
        }
    }

    /** The latest result for one sign-in. */
    private final class Verification {
        private OAuthClient.Grant grant;
        private OAuthClient.@Nullable Account account;
        private @Nullable SignInException failure;
        private long expirationNs = ticker.read();

        Verification(OAuthClient.Grant grant) {
            this.grant = grant;
        }

        synchronized OAuthClient.Account getAccount() throws SignInException {
            if (ticker.read() - expirationNs >= 0) {
                try {
                    account = readAccount();
                    failure = null;
                } catch (SignInException e) {
                    failure = e;
                }
                expirationNs = ticker.read()
                        + (failure != null && failure.isOutage() ? OUTAGE_RETRY_DELAY : MAX_ACCOUNT_AGE).toNanos();
            }
            if (failure != null) {
                throw failure;
            }
            return Objects.requireNonNull(account);
        }

        private OAuthClient.Account readAccount() throws SignInException {
            try {
                return client.identifyUser(grant);
            } catch (SignInException e) {
                if (!e.isUnauthorized() || grant.refreshToken().isEmpty()) {
                    throw e;
                }
                grant = client.refreshGrant(grant);
                return client.identifyUser(grant);
            }
        }
    }
}
