package io.mergeq.api;

import io.mergeq.core.queue.FailureReason;
import org.jspecify.annotations.Nullable;

/**
 * Why a change reached its final state. Fields that do not apply to that state are absent.
 *
 * @param build the build that decided the outcome
 * @param mainlineIndex the number of changes that landed before this one
 * @param commit the change's commit on the mainline
 * @param actor the principal that cancelled the change
 */
public record VerdictDetail(
        String message,
        @Nullable String build,
        @Nullable Long mainlineIndex,
        @Nullable String commit,
        @Nullable FailureReason reason,
        @Nullable String target,
        @Nullable String conflictsWith,
        @Nullable String actor) {}
