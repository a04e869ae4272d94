package io.mergeq.core.model;

/** The landed changes whose mainline index is at least {@code startIndex} and less than {@code endIndex}. */
public record LandingRange(long startIndex, long endIndex) {
    public boolean containsIndex(long mainlineIndex) {
        return startIndex <= mainlineIndex && mainlineIndex < endIndex;
    }
}
