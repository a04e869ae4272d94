package io.mergeq.codehost;

import java.util.regex.Pattern;

/** The one status that mergeq shows on a pull request. */
public record CommitStatus(State state, String description, String url) {
    private static final int MAX_DESCRIPTION_CODE_POINTS = 140;
    private static final String OMISSION_NOTE = " (see details)";

    /** Matches the longest prefix that ends a clause and is long enough to be informative, or else one that ends a word. */
    private static final Pattern COMPLETE_PREFIX = Pattern.compile(".{40,}(?=[.:;,] )|.{40,}(?= )|.*", Pattern.DOTALL);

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
            String prefix = description.substring(
                    0, description.offsetByCodePoints(0, MAX_DESCRIPTION_CODE_POINTS - OMISSION_NOTE.length()));
            description = COMPLETE_PREFIX
                            .matcher(prefix)
                            .results()
                            .findFirst()
                            .orElseThrow()
                            .group()
                    + OMISSION_NOTE;
        }
    }
}
