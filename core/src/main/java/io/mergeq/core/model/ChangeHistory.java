package io.mergeq.core.model;

import org.jspecify.annotations.Nullable;

/**
 * The final changes. It is part of the replicated state: {@link #findChange} must return exactly the changes that the
 * commands applied so far have added, also while the log is replayed after a restart.
 */
public interface ChangeHistory extends SequenceIndex {
    @Nullable
    FinalChange findChange(ChangeId id);

    void addChange(FinalChange change);

    /**
     * Returns the change with which the submission {@code id} was answered instead of a new one. It may be the result of a later
     * command, which is harmless, because no change is accepted with an id that ever becomes an alias.
     */
    @Nullable
    ChangeId findAlias(ChangeId id);

    void addAlias(ChangeId id, ChangeId change);

    /** Adds an entry to the {@link SequenceIndex}. It may already exist. */
    void addSequence(long sequence, ChangeId id);
}
