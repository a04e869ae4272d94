package io.mergeq.api;

import java.util.List;

/** Queues in order of their names. */
public record QueueList(List<QueueDetail> queues) {}
