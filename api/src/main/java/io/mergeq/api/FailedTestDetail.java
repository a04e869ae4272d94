package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * A test that failed in a build. Submitted code controls every string, so show each as plain text.
 *
 * @param target absent if the test's report belongs to none
 * @param message the start of the failure's message
 */
public record FailedTestDetail(
        @Nullable String target, String name, @Nullable String message) {}
