package io.mergeq.coordinator.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.mergeq.api.ApiJson;
import io.mergeq.codehost.signin.OAuthClient;
import io.mergeq.config.Token;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Converts sessions to and from tokens with AES-GCM. The key follows from the peer token, so every coordinator accepts
 * the tokens of the others.
 */
final class SessionCipher {
    /** Names the format's version. */
    static final String TOKEN_PREFIX = "mqs1_";

    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;

    private final SecureRandom random = new SecureRandom();
    private final SecretKeySpec key;

    /**
     * The content of a token.
     *
     * @param tokenHash the hash of the permanent token that started the session, which ends when that token is revoked
     * @param grant reads the user's rights on the code host; null for a permanent token, and in sessions of release 0.4
     * @param epoch the {@link SessionRevocations#getEpoch} at its start; null in sessions of releases up to 0.6
     */
    record Session(
            Identity identity,
            @Nullable String tokenHash,
            OAuthClient.@Nullable Grant grant,
            long expiresAtMs,
            @Nullable Long epoch) {}

    /** Sessions of one {@code scope} are invalid in another. */
    SessionCipher(Token peerToken, String scope) {
        key = new SecretKeySpec(
                Hashing.hmacSha256(peerToken.value().getBytes(UTF_8))
                        .hashString(TOKEN_PREFIX + scope, UTF_8)
                        .asBytes(),
                "AES");
    }

    String encryptSession(Session session) {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        try {
            byte[] ciphertext = createCipher(Cipher.ENCRYPT_MODE, nonce)
                    .doFinal(ApiJson.formatJson(session).getBytes(UTF_8));
            return TOKEN_PREFIX
                    + Base64.getUrlEncoder().withoutPadding().encodeToString(Bytes.concat(nonce, ciphertext));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform provides AES-GCM", e);
        }
    }

    /** Returns the id of a valid token's session: its nonce. Several encodings of a token are valid, so its text is no id. */
    static String getSessionId(String token) {
        return HexFormat.of().formatHex(decodeToken(token), 0, NONCE_BYTES);
    }

    /** Returns empty unless a coordinator of this cluster created {@code token}, which starts with {@link #TOKEN_PREFIX}. */
    Optional<Session> decryptSession(String token) {
        try {
            byte[] bytes = decodeToken(token);
            if (bytes.length < NONCE_BYTES + TAG_BITS / Byte.SIZE) {
                return Optional.empty();
            }
            byte[] json = createCipher(Cipher.DECRYPT_MODE, Arrays.copyOf(bytes, NONCE_BYTES))
                    .doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES);
            return Optional.of(ApiJson.MAPPER.readValue(json, Session.class));
        } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    private static byte[] decodeToken(String token) {
        return Base64.getUrlDecoder().decode(token.substring(TOKEN_PREFIX.length()));
    }

    private Cipher createCipher(int mode, byte[] nonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
        return cipher;
    }
}
