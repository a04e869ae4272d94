package io.mergeq.api;

/** A bearer token that expires. Every coordinator accepts it. */
public record SessionToken(String token) {}
