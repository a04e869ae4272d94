package io.mergeq.replication;

import java.util.Optional;
import java.util.Set;

/**
 * The consequences of continuing without some members. A repeated recovery reports those of the first.
 *
 * @param majorityLost whether the lost members and those that have lost their disks could commit without another. If not, a survivor has synced each committed entry
 * @param lastEntryTimeMs the time of the last entry that the answering node knows to be committed. No earlier request is lost
 */
public record RecoveryPlan(Set<String> survivorIds, boolean majorityLost, Optional<Long> lastEntryTimeMs) {}
