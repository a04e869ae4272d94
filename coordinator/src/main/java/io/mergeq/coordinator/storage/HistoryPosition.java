package io.mergeq.coordinator.storage;

/** The length of the append-only history after some prefix of the log. */
record HistoryPosition(long finalChangeCount, long eventCount) {}
