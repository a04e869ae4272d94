package io.mergeq.core.queue;

import io.mergeq.core.ledger.Build;
import org.jspecify.annotations.Nullable;

/**
 * A failed build whose assumptions held.
 *
 * @param target the head's failed target, when only the assumptions about dependencies that affect it had to hold;
 *     null when the build named none of the head's targets and every assumption held
 */
public record MatchingFailure(Build build, @Nullable String target) {}
