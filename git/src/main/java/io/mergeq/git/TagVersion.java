package io.mergeq.git;

/** The {@code digest} of the remote's tags in a listing that ended at {@code listedAtMs}, on a coordinator's clock. */
public record TagVersion(String digest, long listedAtMs) {}
