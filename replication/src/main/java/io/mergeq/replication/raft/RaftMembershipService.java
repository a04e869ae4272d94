package io.mergeq.replication.raft;

import com.google.common.base.Strings;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.mergeq.protocol.raft.ChangeMembersRequest;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipException;
import io.mergeq.replication.MembershipService;
import io.mergeq.replication.NodeTransport;
import io.mergeq.replication.RecoveryPlan;
import io.mergeq.replication.ReplicationException;
import java.net.URI;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The {@link MembershipService} of one node, which forwards changes to the leader. */
record RaftMembershipService(
        RaftNode node,
        NodeTransport transport,
        AddressTable addresses,
        MembershipManager manager,
        ClusterRecovery recovery)
        implements MembershipService {
    @Override
    public Membership getMembership() {
        return node.getMembership();
    }

    @Override
    public Optional<URI> findHttpUrl(String memberId) {
        return addresses.findHttpUrl(memberId);
    }

    @Override
    public Membership changeMembers(@Nullable String addedId, @Nullable String removedId) {
        String leaderId = node.findLeaderId()
                .orElseThrow(
                        () -> new ReplicationException(ReplicationException.Reason.UNAVAILABLE, "no leader is known"));
        if (leaderId.equals(node.getMemberId())) {
            return manager.changeMembers(addedId, removedId);
        }
        try {
            return MembershipCodec.decodeMessage(RaftTransportGrpc.newBlockingStub(transport.getPeerChannel(leaderId))
                    .withDeadlineAfter(2L * MembershipManager.COMMIT_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .changeMembers(ChangeMembersRequest.newBuilder()
                            .setRecipientId(leaderId)
                            .setAddedId(Strings.nullToEmpty(addedId))
                            .setRemovedId(Strings.nullToEmpty(removedId))
                            .build()));
        } catch (StatusRuntimeException e) {
            String message = String.valueOf(e.getStatus().getDescription());
            throw e.getStatus().getCode() == Status.Code.INVALID_ARGUMENT
                    ? new MembershipException(message)
                    : new ReplicationException(ReplicationException.Reason.OUTCOME_UNKNOWN, message);
        }
    }

    @Override
    public RecoveryPlan recoverCluster(Set<String> lostIds, boolean confirmed) {
        try {
            return recovery.recoverCluster(lostIds, confirmed);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ReplicationException(ReplicationException.Reason.OUTCOME_UNKNOWN, "the recovery was interrupted");
        }
    }
}
