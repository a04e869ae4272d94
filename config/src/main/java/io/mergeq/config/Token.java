package io.mergeq.config;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** A bearer secret. {@link #toString} hides it, so that logging a configuration leaks nothing. */
public record Token(String value) {
    private static final Pattern SYNTAX = Pattern.compile("[!-~]{16,4096}");
    private static final int RANDOM_BYTE_COUNT = 32;

    public static Token generate() {
        byte[] bytes = new byte[RANDOM_BYTE_COUNT];
        new SecureRandom().nextBytes(bytes);
        return new Token("mq_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes));
    }

    static Token parse(String text) {
        if (!SYNTAX.matcher(text).matches()) {
            throw new IllegalArgumentException("must be 16 to 4096 printable ASCII characters without spaces");
        }
        return new Token(text);
    }

    public TokenHash computeHash() {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(value.getBytes(StandardCharsets.UTF_8));
            return new TokenHash(HexFormat.of().formatHex(digest));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform provides SHA-256", e);
        }
    }

    @Override
    public String toString() {
        return "Token[redacted]";
    }
}
