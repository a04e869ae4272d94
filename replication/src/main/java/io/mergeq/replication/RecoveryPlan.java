package io.mergeq.replication;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.Set;

/**
 * The consequences of continuing without some members.
 *
 * @param majorityLost whether the lost members could commit without a survivor. If not, a survivor has synced each committed entry
 * @param lastEntry the last entry in the answering node's log, unless a snapshot has replaced it. The recovered log is at least as recent
 */
public record RecoveryPlan(Set<String> survivorIds, boolean majorityLost, Optional<ByteString> lastEntry) {}
