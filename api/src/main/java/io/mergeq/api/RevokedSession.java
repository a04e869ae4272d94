package io.mergeq.api;

/** A session that was signed out, and would otherwise have lasted until {@code expiresAtMs}. */
public record RevokedSession(long expiresAtMs) {}
