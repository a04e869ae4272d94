package io.mergeq.replication;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * An entry that a quorum has on disk.
 *
 * @param index increases strictly. It skips one entry of Raft's own for each term, which commits before that term's leader starts,
 *     and those that change the membership
 * @param context what {@link ReplicatedLog#propose} was given; null on other nodes, during replay, and if the proposal
 *     has already failed with an unknown outcome
 */
public record CommittedEntry<C>(
        long index, long term, ByteString data, @Nullable C context) {}
