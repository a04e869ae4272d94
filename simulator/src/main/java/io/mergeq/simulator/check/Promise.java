package io.mergeq.simulator.check;

/** A property that the checker verifies, with a short {@code id} such as {@code P1}. */
public record Promise(String id, String description) {}
