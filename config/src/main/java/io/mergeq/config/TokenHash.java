package io.mergeq.config;

import java.util.Locale;
import java.util.regex.Pattern;

/** The SHA-256 digest of a token. Tokens are compared by digest, so the time that a comparison takes reveals no prefix of a token. */
public record TokenHash(String hex) {
    private static final Pattern SYNTAX = Pattern.compile("\\p{XDigit}{64}");

    static TokenHash parse(String text) {
        if (!SYNTAX.matcher(text).matches()) {
            throw new IllegalArgumentException("must be a SHA-256 digest of 64 hexadecimal digits");
        }
        return new TokenHash(text.toLowerCase(Locale.ROOT));
    }
}
