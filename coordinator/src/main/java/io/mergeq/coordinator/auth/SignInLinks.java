package io.mergeq.coordinator.auth;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SignInCode;
import io.mergeq.config.Token;
import io.mergeq.config.TokenHash;
import java.time.Instant;
import java.time.InstantSource;
import java.util.UUID;

/**
 * The single-use codes that sign-in links hold. A code exists only in the memory of the coordinator that created it,
 * and ends with that coordinator's id. The class is thread-safe.
 */
public final class SignInLinks {
    private static final int MAX_CODE_COUNT = 20_000;

    private final String nodeId;
    private final InstantSource clock;
    private final Cache<TokenHash, Link> linksByCodeHash =
            CacheBuilder.newBuilder().maximumSize(MAX_CODE_COUNT).build();

    private record Link(String sessionToken, Instant expiresAt) {}

    public SignInLinks(String nodeId, InstantSource clock) {
        this.nodeId = nodeId;
        this.clock = clock;
    }

    /** Returns the id of the coordinator that can redeem {@code code}. */
    public static String getIssuerId(String code) {
        return code.substring(code.indexOf('.') + 1);
    }

    public String createCode(String sessionToken) {
        String code = UUID.randomUUID() + "." + nodeId;
        linksByCodeHash.put(
                new Token(code).computeHash(),
                new Link(sessionToken, clock.instant().plus(SignInCode.LIFETIME)));
        return code;
    }

    /** Returns the session token of {@code code} once, or throws {@link ErrorCode#UNAUTHENTICATED}. */
    public String redeemCode(String code) {
        Link link = linksByCodeHash.asMap().remove(new Token(code).computeHash());
        if (link == null || clock.instant().isAfter(link.expiresAt())) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    "the sign-in link has expired or was already used; run 'mergeq web' for a new one");
        }
        return link.sessionToken();
    }
}
