package io.mergeq.core.model;

/** Identifies a change by any sequence that it has had while it was pending. */
public interface SequenceIndex {
    /** Returns the change that was assigned {@code sequence}, which must be an element of a {@link ChangeList}. */
    ChangeId getChangeId(long sequence);
}
