package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import io.mergeq.protocol.raft.PeerStateRequest;
import io.mergeq.protocol.raft.PeerStateResponse;
import java.util.function.BooleanSupplier;

/** Answers the polls of a peer's {@link PeerPoller}. */
record PeerStateReporter(
        RaftNode node,
        PeerStateClient client,
        IncarnationTable incarnations,
        AddressTable addresses,
        StorageRecovery recovery,
        ClusterRecovery clusterRecovery,
        DiskMonitor disk,
        RemoteProber prober,
        BooleanSupplier enforcesFences) {
    PeerStateResponse reportState(PeerStateRequest request) {
        // Fencing comes first, so that the state includes everything that the sender's earlier processes did here.
        incarnations.mergeEntries(request.getIncarnations());
        request.getLostIdsList().forEach(incarnations::recordLoss);
        clusterRecovery.supplyMissingLossTimes();
        addresses.mergeEntries(request.getAddresses());
        // This precedes the state, which then includes everything that the node had to catch up with.
        boolean isEnforcing = enforcesFences.getAsBoolean();
        PeerState state = node.getPeerState();
        return PeerStateResponse.newBuilder()
                .setTerm(state.term())
                .setLastLogTerm(state.logPosition().term())
                .setLastLogIndex(state.logPosition().index())
                .setMembers(MembershipCodec.encodeMessage(state.membership()))
                .setAddresses(addresses.getEntries())
                .setLeading(state.leading())
                .setSupportsEpochs(true)
                .addAllReachableIds(client.getReachableIds())
                .setEnforcesFences(isEnforcing)
                .setReady(state.ready())
                .setAppliedIndex(node.getStatus().appliedIndex())
                .setIncarnation(incarnations.getOwnIncarnation())
                .setIncarnations(incarnations.getEntries())
                .setSenderIdInUse(incarnations.isActive(request.getSenderId()))
                .setRecovering(recovery.isRecovering())
                .setDiskDelayMs(disk.getDelayMs())
                .addAllReachedRemoteIds(
                        Maps.filterValues(prober.readResults(request.getProbedRemoteIdsList()), isReached -> isReached)
                                .keySet())
                .build();
    }
}
