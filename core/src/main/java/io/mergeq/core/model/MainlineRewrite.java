package io.mergeq.core.model;

/** A push that removed {@code oldCommit} from the mainline. */
public record MainlineRewrite(String oldCommit, String commit, long detectedAtMs) {}
