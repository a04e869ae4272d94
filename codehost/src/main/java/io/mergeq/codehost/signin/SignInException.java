package io.mergeq.codehost.signin;

/** A sign-in that the code host refused or could not complete. The message is shown to the user. */
public final class SignInException extends Exception {
    private static final long serialVersionUID = 1L;

    public SignInException(String message) {
        super(message);
    }

    SignInException(String message, Throwable cause) {
        super(message, cause);
    }
}
