package io.mergeq.core.queue;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the changes that are not final, with the state against which a branch is analyzed.
 *
 * @param submissions in no particular order
 * @param nextSequence the number of changes ever accepted
 * @param mainlineCommit null if there is no repository or no leader has read it yet
 */
public record UndecidedChanges(
        List<Submission> submissions,
        long nextSequence,
        @Nullable String mainlineCommit,
        long timeMs) {}
