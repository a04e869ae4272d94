package io.mergeq.api;

/** The user whom a request's token identifies. */
public record UserDetail(String name, boolean administrator) {}
