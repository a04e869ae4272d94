package io.mergeq.coordinator.control;

import com.google.protobuf.ByteString;
import io.mergeq.core.command.Command;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.storage.CommandBatchCodec;
import io.mergeq.protocol.storage.EncodedCommand;
import io.mergeq.replication.CommittedEntry;
import io.mergeq.replication.Membership;
import io.mergeq.replication.ReplicatedLog;
import io.mergeq.replication.ReplicationException;
import io.mergeq.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** An in-memory log shared by several replicas, whose leader and partitions a test sets. */
final class FakeConsensus {
    private static final long LATENCY_MS = 2;

    private record StoredEntry(String proposerId, CommittedEntry<Proposal> entry) {}

    private final EventLoop loop;
    private final List<StoredEntry> entries = new ArrayList<>();
    private final Map<String, NodeLog> nodes = new LinkedHashMap<>();
    private final Set<String> isolatedNodeIds = new HashSet<>();
    private String leaderId;
    private long term;
    private long epoch;

    /** Present if the next recovery loses a majority. */
    Optional<Long> lossTimeMs = Optional.empty();

    /** While set, a quorum confirms the leader but commits nothing. */
    boolean failsProposals;

    FakeConsensus(EventLoop loop) {
        this.loop = loop;
    }

    ReplicatedLog<Proposal> addNode(String nodeId, QueueReplica replica) {
        nodes.put(nodeId, new NodeLog(nodeId, replica));
        nodes.get(nodeId).applyCommittedEntries();
        return nodes.get(nodeId);
    }

    /** Starts a term. An isolated former leader is not notified. */
    void electLeader(String nodeId) {
        if (leaderId != null && !isolatedNodeIds.contains(leaderId)) {
            nodes.get(leaderId).replica.setLeaderTerm(null);
        }
        leaderId = nodeId;
        nodes.get(nodeId).replica.setLeaderTerm(++term);
    }

    void isolateNode(String nodeId) {
        isolatedNodeIds.add(nodeId);
    }

    void healPartitions() {
        isolatedNodeIds.stream()
                .filter(id -> !id.equals(leaderId))
                .forEach(id -> nodes.get(id).replica.setLeaderTerm(null));
        isolatedNodeIds.clear();
        nodes.values().forEach(NodeLog::applyCommittedEntries);
    }

    /** Cuts off every node for good, and keeps only the first {@code entryCount} entries for the nodes that are added next. */
    void recoverFromEntries(int entryCount) {
        entries.subList(entryCount, entries.size()).clear();
        epoch++;
        removeNodes();
    }

    /** Cuts off every node for good. The nodes that are added next replay the log. */
    void removeNodes() {
        nodes.values().forEach(node -> node.replica.setLeaderTerm(null));
        nodes.clear();
        entries.replaceAll(stored -> new StoredEntry("", stored.entry()));
        leaderId = null;
    }

    /** Replaces the log with one entry that an earlier release has committed. */
    void replaceLog(Command... commands) {
        removeNodes();
        entries.clear();
        byte[] data = CommandBatchCodec.encodeEntry(1, EncodedCommand.encodeCommands(List.of(commands)), false);
        entries.add(new StoredEntry(
                "", new CommittedEntry<>(entries.size() + term, term, ByteString.copyFrom(data), null)));
    }

    List<Command> getCommands(int entryIndex) {
        return CommandBatchCodec.decodeEntry(
                        entries.get(entryIndex).entry().data().toByteArray())
                .commands();
    }

    int getEntryCount() {
        return entries.size();
    }

    private final class NodeLog implements ReplicatedLog<Proposal> {
        private final String nodeId;
        private final QueueReplica replica;
        private int appliedCount;

        NodeLog(String nodeId, QueueReplica replica) {
            this.nodeId = nodeId;
            this.replica = replica;
        }

        @Override
        public CompletableFuture<Long> propose(long expectedTerm, byte[] data, Proposal context) {
            if (data.length > MAX_ENTRY_BYTES) {
                return CompletableFuture.failedFuture(
                        new ReplicationException(ReplicationException.Reason.ENTRY_TOO_LARGE, data.length + " bytes"));
            }
            return contactQuorum(() -> expectedTerm == term && !failsProposals).thenApply(unused -> {
                // Each term starts with an entry of Raft's own.
                long index = entries.size() + term;
                entries.add(
                        new StoredEntry(nodeId, new CommittedEntry<>(index, term, ByteString.copyFrom(data), context)));
                nodes.values().forEach(NodeLog::applyCommittedEntries);
                return index;
            });
        }

        @Override
        public CompletableFuture<Void> awaitReadBarrier() {
            return contactQuorum(() -> true);
        }

        @Override
        public CompletableFuture<Void> confirmLeadership(long expectedTerm) {
            return contactQuorum(() -> expectedTerm == term);
        }

        @Override
        public Optional<String> findLeaderId() {
            return Optional.ofNullable(isolatedNodeIds.contains(nodeId) ? null : leaderId);
        }

        @Override
        public Membership getMembership() {
            return Membership.ofVoters(VirtualCluster.NODE_IDS);
        }

        @Override
        public long getEpoch() {
            return epoch;
        }

        @Override
        public Optional<Long> findLossTimeMs(long epoch) {
            return lossTimeMs;
        }

        @Override
        public ReplicationStatus getStatus() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}

        private CompletableFuture<Void> contactQuorum(BooleanSupplier isAccepted) {
            CompletableFuture<Void> result = new CompletableFuture<>();
            loop.scheduleTask(LATENCY_MS, () -> {
                if (equals(nodes.get(nodeId))
                        && !isolatedNodeIds.contains(nodeId)
                        && !isolatedNodeIds.contains(leaderId)
                        && isAccepted.getAsBoolean()) {
                    result.complete(null);
                } else {
                    result.completeExceptionally(
                            new ReplicationException(ReplicationException.Reason.UNAVAILABLE, "no quorum"));
                }
            });
            return result;
        }

        private void applyCommittedEntries() {
            while (!isolatedNodeIds.contains(nodeId) && appliedCount < entries.size()) {
                StoredEntry stored = entries.get(appliedCount++);
                CommittedEntry<Proposal> entry = stored.entry();
                Proposal context = stored.proposerId().equals(nodeId) ? entry.context() : null;
                replica.applyEntries(List.of(new CommittedEntry<>(entry.index(), entry.term(), entry.data(), context)));
            }
        }
    }
}
