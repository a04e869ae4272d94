package io.mergeq.core.model;

/**
 * Says that a build failed before its command ran, because {@code change} did not apply.
 *
 * @param reason {@link FailureReason#MERGE_CONFLICT} or {@link FailureReason#EMPTY_DIFF}
 */
public record MergeFailure(ChangeId change, FailureReason reason) {}
