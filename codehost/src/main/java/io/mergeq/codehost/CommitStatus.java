package io.mergeq.codehost;

/** The one status that mergeq shows on a pull request. */
public record CommitStatus(State state, String description, String url) {
    private static final int MAX_DESCRIPTION_CODE_POINTS = 140;

    /** How the host presents the status. */
    public enum State {
        PENDING,
        SUCCESS,
        FAILURE,
        CANCELLED
    }

    public CommitStatus {
        description = description.replaceAll("[\\s\\p{Cntrl}]+", " ").strip();
        if (description.codePointCount(0, description.length()) > MAX_DESCRIPTION_CODE_POINTS) {
            description = description.substring(0, description.offsetByCodePoints(0, MAX_DESCRIPTION_CODE_POINTS - 3))
                    + "...";
        }
    }
}
