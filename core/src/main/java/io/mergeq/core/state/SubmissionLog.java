package io.mergeq.core.state;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The edits of the set of undecided changes, as a linked list. The queue keeps only the newest entry, so an entry exists
 * only while a reader has not passed it. It is not replicated. Other threads may read entries that a {@link Read} covers.
 */
public final class SubmissionLog {
    private Entry lastEntry = new Entry(this, 0, ChangeId.MAINLINE, null);

    /**
     * The state against which a branch is analyzed.
     *
     * @param submissions all undecided changes, or null if the reader has an entry of this log
     * @param mainlineCommit null if no leader has read the repository yet
     * @param mainlineRewritten whether a force-push has ever removed a commit of the mainline
     * @param restored whether a restore or a recovery may have lost final changes
     * @param awaitsFence whether the restored or recovered queue has yet to record what its predecessor did on the remote
     */
    public record Read(
            Entry lastEntry,
            @Nullable List<Submission> submissions,
            long nextSequence,
            @Nullable String mainlineCommit,
            boolean mainlineRewritten,
            boolean restored,
            boolean awaitsFence,
            long landedCount,
            long timeMs) {
        /** Returns the {@link #submissions} of a read without a known entry. */
        public List<Submission> requireSubmissions() {
            return Objects.requireNonNull(submissions);
        }
    }

    /** One addition, replacement or removal. */
    public static final class Entry {
        private final SubmissionLog log;
        private final long index;
        private final ChangeId change;
        private final @Nullable Submission submission;
        private @Nullable Entry next;

        private Entry(SubmissionLog log, long index, ChangeId change, @Nullable Submission submission) {
            this.log = log;
            this.index = index;
            this.change = change;
            this.submission = submission;
        }

        /** Returns false if a snapshot replaced the queue between this entry and {@code other}. */
        public boolean sharesLog(@Nullable Entry other) {
            return other != null && log == other.log;
        }

        public boolean precedes(Entry other) {
            return index < other.index;
        }

        /** Passes each later edit up to {@code last} to {@code action}, with null for a removal. */
        public void replayUntil(Entry last, BiConsumer<ChangeId, @Nullable Submission> action) {
            for (Entry entry = this; entry.precedes(last); ) {
                entry = Objects.requireNonNull(entry.next);
                action.accept(entry.change, entry.submission);
            }
        }
    }

    public Entry getLastEntry() {
        return lastEntry;
    }

    /** Records the new {@code submission} of {@code change}, or with null its removal. */
    public void appendEdit(ChangeId change, @Nullable Submission submission) {
        Entry entry = new Entry(this, lastEntry.index + 1, change, submission);
        lastEntry.next = entry;
        lastEntry = entry;
    }
}
