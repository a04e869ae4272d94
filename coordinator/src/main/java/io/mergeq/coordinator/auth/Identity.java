package io.mergeq.coordinator.auth;

import io.mergeq.config.Role;

/** The user on whose behalf a request is made. */
public record Identity(String name, Role role) {}
