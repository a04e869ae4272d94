package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.grpc.StatusRuntimeException;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.protocol.raft.ReadLogRequest;
import io.mergeq.protocol.raft.ReadLogResponse;
import io.mergeq.replication.NodeTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a more recent log from a peer while no leader reaches this node, so that a node can catch up before it votes.
 *
 * <p>Every log is a prefix of the log of the leader of its last term. The copy therefore has the effect of delayed appends
 * from that leader, except that it acknowledges nothing.
 */
final class LogCopier {
    private static final Logger LOG = LoggerFactory.getLogger(LogCopier.class);
    private static final int READ_TIMEOUT_MS = 10_000;

    private final RaftNode node;
    private final NodeTransport transport;
    private String loggedFailure = "";

    LogCopier(RaftNode node, NodeTransport transport) {
        this.node = node;
        this.transport = transport;
    }

    /** Returns when the copy is complete, a leader has appeared, or a call has failed. */
    synchronized void copyMostRecentLog(PollingRound round) throws InterruptedException {
        PollingRound directRound = round.withoutRelayedPeers();
        String sourceId = directRound.findMostRecentPeerId().orElse(null);
        if (sourceId == null || node.findLeaderId().isPresent()) {
            return;
        }
        // A stored term below that of an entry would look like damage.
        long term = node.raiseTerm(round.getMaxPeerTerm());
        try {
            long commonIndex = Math.min(
                    round.ownState().logPosition().index(),
                    directRound.getMaxPeerPosition().index());
            if (copyLog(sourceId, term, commonIndex)) {
                LOG.info(
                        "Copied the log of {} up to index {}, because no leader reaches this node",
                        sourceId,
                        node.getLastLogIndex());
            }
        } catch (ExecutionException | InvalidProtocolBufferException | StatusRuntimeException e) {
            String failure = sourceId + ": " + RaftPeerClient.describeFailure(e);
            if (!failure.equals(loggedFailure)) {
                LOG.warn("Cannot copy the log of {}", failure);
                loggedFailure = failure;
            }
        }
    }

    /** Returns whether the local log has reached the source's. */
    private boolean copyLog(String sourceId, long term, long commonIndex)
            throws InterruptedException, ExecutionException, InvalidProtocolBufferException {
        long previousIndex = commonIndex;
        while (node.isLeaderlessFollower(term)) {
            ReadLogResponse response = RaftTransportGrpc.newBlockingStub(transport.getPeerChannel(sourceId))
                    .withDeadlineAfter(READ_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .readLog(ReadLogRequest.newBuilder()
                            .setRecipientId(sourceId)
                            .setPreviousIndex(previousIndex)
                            .build());
            LogPosition sourcePosition = new LogPosition(response.getLastLogTerm(), response.getLastLogIndex());
            if (node.getPeerState().logPosition().isAtLeast(sourcePosition)) {
                return true;
            } else if (sourcePosition.term() > term) {
                return false;
            } else if (!response.getSnapshotUri().isEmpty()) {
                SnapshotMeta metadata = SnapshotMeta.parseFrom(response.getSnapshotMetadata());
                if (!installSnapshot(term, response.getSnapshotUri(), metadata)) {
                    return false;
                }
                previousIndex = metadata.getLastIncludedIndex();
            } else if (node.appendCopiedEntries(
                    term, new LogPosition(response.getPreviousTerm(), previousIndex), decodeEntries(response))) {
                previousIndex += response.getEntriesCount();
            } else if (previousIndex > node.getKnownCommittedIndex()) {
                // The logs differ at previousIndex, but never in a committed entry.
                previousIndex = node.getKnownCommittedIndex();
            } else {
                return false;
            }
        }
        return false;
    }

    private boolean installSnapshot(long term, String uri, SnapshotMeta metadata)
            throws InterruptedException, ExecutionException {
        CompletableFuture<Message> response = new CompletableFuture<>();
        InstallSnapshotRequest request = InstallSnapshotRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(node.getServerId().toString())
                .setPeerId(node.getServerId().toString())
                .setTerm(term)
                .setUri(uri)
                .setMeta(metadata)
                .build();
        node.getSnapshotExecutor()
                .installSnapshot(request, InstallSnapshotResponse.newBuilder(), new Reply(response::complete));
        return response.get() instanceof InstallSnapshotResponse installed && installed.getSuccess();
    }

    private static List<LogEntry> decodeEntries(ReadLogResponse response) throws InvalidProtocolBufferException {
        List<LogEntry> entries = new ArrayList<>();
        for (ByteString encoded : response.getEntriesList()) {
            LogEntry entry = V2Decoder.INSTANCE.decode(encoded.toByteArray());
            if (entry == null || entry.isCorrupted()) {
                throw new InvalidProtocolBufferException("an entry is damaged");
            }
            entries.add(entry);
        }
        return entries;
    }
}
