package io.mergeq.core.queue;

import org.jspecify.annotations.Nullable;

/**
 * The final changes. It is part of the replicated state: {@link #findChange} must return exactly the changes that the
 * commands applied so far have added, also while the log is replayed after a restart.
 */
public interface ChangeHistory extends SequenceIndex {
    @Nullable
    FinalChange findChange(ChangeId id);

    void addChange(FinalChange change);

    /** Adds an entry to the {@link SequenceIndex}. It may already exist. */
    void addSequence(long sequence, ChangeId id);
}
