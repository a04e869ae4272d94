package io.mergeq.worker.command;

import java.nio.file.Path;

/**
 * The blocks or the inodes of the file system that holds {@code directory}. Amounts are in bytes, and an inode counts as {@link
 * #BYTES_PER_INODE}, so that one set of limits serves both.
 */
record DiskResource(Path directory, Kind kind, long totalBytes) {
    /** The default ratio of ext4. */
    static final long BYTES_PER_INODE = 16 << 10;

    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;

    enum Kind {
        BLOCKS,
        INODES
    }

    /** Returns the free space that eviction maintains, if {@code availableBytes} would be free without the worker's files. */
    static long computeReserve(long availableBytes) {
        return Math.min(availableBytes / 4, 10 * GIB);
    }

    /** Returns whether writes may fail, even if no error says so. */
    boolean isFull(long freeBytes) {
        return freeBytes < Math.min(computeReserve(totalBytes), 256 * MIB);
    }

    /** Returns whether a command can use up {@code freeBytes} and free them again between two samples. */
    boolean isLow(long freeBytes) {
        return freeBytes < Math.max(computeReserve(totalBytes), GIB);
    }

    /** Returns whether a build that needs more than {@code availableBytes} may be at fault, rather than the disk's other files. */
    boolean isSufficient(long availableBytes) {
        return availableBytes >= Math.min(totalBytes / 2, 16 * GIB);
    }

    String formatAmount(long byteCount) {
        return kind == Kind.BLOCKS ? byteCount / MIB + " MiB" : byteCount / BYTES_PER_INODE + " inodes";
    }
}
