package io.mergeq.codehost.signin;

import io.mergeq.codehost.CodeHostException;
import java.io.IOException;

/** A sign-in that the code host refused or could not complete. The message is shown to the user. */
public final class SignInException extends Exception {
    private static final long serialVersionUID = 1L;

    public SignInException(String message) {
        super(message);
    }

    SignInException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns whether the host gave no answer about the user. */
    public boolean isOutage() {
        return getCause() instanceof IOException
                || (getCause() instanceof CodeHostException failure && !failure.isRefusal() && !isUnauthorized());
    }

    /** Returns whether the access token has expired or was revoked. */
    boolean isUnauthorized() {
        return getCause() instanceof CodeHostException failure && failure.getHttpStatus() == 401;
    }
}
