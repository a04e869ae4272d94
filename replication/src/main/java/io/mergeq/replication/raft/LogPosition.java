package io.mergeq.replication.raft;

/** The term and index of a log's last entry, ordered as Raft compares logs: by term, then by index. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
    static final LogPosition EMPTY = new LogPosition(0, 0);

    boolean isAtLeast(LogPosition other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
    }
}
