package io.mergeq.codehost;

/** A request to the code host failed, or was not sent because of a rate limit. */
public class CodeHostException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int httpStatus;

    public CodeHostException(String message) {
        this(message, 0);
    }

    public CodeHostException(String message, int httpStatus) {
        super(message);
        this.httpStatus = httpStatus;
    }

    /** Returns the status of the response, or 0 if there was none. */
    public int getHttpStatus() {
        return httpStatus;
    }

    /** Returns whether the host understood the request and declined it, so that a repetition is declined too. */
    public boolean isRefusal() {
        return httpStatus / 100 == 4 && httpStatus != 401 && httpStatus != 408 && httpStatus != 429;
    }

    /** Returns whether the host gave no answer, or one that a repetition may change. */
    public boolean isTransient() {
        return httpStatus == 0 || httpStatus == 429 || httpStatus > 500;
    }
}
