package io.mergeq.api;

import java.time.Duration;

/** The secret of a sign-in link. It starts one session, within {@link #LIFETIME}. */
public record SignInCode(String code) {
    public static final Duration LIFETIME = Duration.ofMinutes(5);

    public SignInCode {
        TextChecks.checkName("code", code, ApiLimits.MAX_ID_LENGTH);
    }
}
