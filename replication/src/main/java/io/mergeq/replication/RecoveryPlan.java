package io.mergeq.replication;

import java.util.Optional;
import java.util.Set;

/**
 * The consequences of continuing without some members. A repeated recovery reports those of the first.
 *
 * @param majorityLost whether the lost members could commit without a survivor. If not, a survivor has synced each committed entry
 * @param lastEntryTimeMs the time of the last entry in the answering node's log, unless a snapshot has replaced it. The recovered log is at least as recent
 */
public record RecoveryPlan(Set<String> survivorIds, boolean majorityLost, Optional<Long> lastEntryTimeMs) {}
