package io.mergeq.replication;

import com.google.common.base.Throwables;

/** Recognizes the errors of a process that has too many open files. Client connections can cause them, and they say nothing about the disk. */
public final class OpenFileLimit {
    private OpenFileLimit() {}

    /** Neither Java nor RocksDB exposes the error's number. */
    public static boolean isCauseOf(Throwable error) {
        return Throwables.getCausalChain(error).stream()
                .anyMatch(cause -> String.valueOf(cause.getMessage()).contains("Too many open files"));
    }
}
