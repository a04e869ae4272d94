package io.mergeq.api;

/** The acknowledgement that change {@code id} is on disk on a quorum. A retry gets the same response. */
public record SubmitResponse(String id) {}
