package io.mergeq.git.history;

import io.mergeq.git.GitException;
import java.util.concurrent.Semaphore;

/** Bounds the commits that concurrent {@link CommitGraph}s hold in memory, at about 600 bytes each. Thread-safe. */
public final class GraphBudget {
    /** The most commits that the mainline and a submitted branch may have gained since its oldest commit. */
    public static final int MAX_SUBMITTED_COMMIT_COUNT = 500_000;

    private final int maxCommitCount;
    private final Semaphore freeCommits;

    public GraphBudget(int maxCommitCount) {
        this.maxCommitCount = maxCommitCount;
        this.freeCommits = new Semaphore(maxCommitCount, /* fair= */ true);
    }

    public Reservation createReservation() {
        return new Reservation();
    }

    /** The share of one graph, until it is closed. Not thread-safe. */
    public final class Reservation implements AutoCloseable {
        private int commitCount;

        private Reservation() {}

        /** A graph up to this size needs no share, so that no old branch delays a recent one. */
        int getFreeCommitCount() {
            return maxCommitCount / 50;
        }

        /**
         * Waits until this share is {@code count}, for a graph of the commit {@code mainline}.
         *
         * @throws UnclearContentException if {@code count} exceeds the whole budget
         */
        void reserveCommits(int count, String mainline) throws GitException {
            if (count > maxCommitCount) {
                throw new UnclearContentException(
                        "left the mainline more than " + maxCommitCount + " commits ago",
                        "git rebase --reapply-cherry-picks " + BranchRepair.formatId(mainline));
            }
            close();
            try {
                freeCommits.acquire(count);
            } catch (InterruptedException e) {
                throw GitException.forInterrupt();
            }
            commitCount = count;
        }

        @Override
        public void close() {
            freeCommits.release(commitCount);
            commitCount = 0;
        }
    }
}
