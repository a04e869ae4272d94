package io.mergeq.core.model;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/**
 * Marks a type or member that is public only for the other packages of this module. {@code ArchitectureTest} rejects any use from
 * another module, so that only a command can mutate the queue.
 */
@Retention(RetentionPolicy.CLASS)
public @interface Internal {}
