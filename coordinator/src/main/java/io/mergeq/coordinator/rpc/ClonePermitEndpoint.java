package io.mergeq.coordinator.rpc;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergeq.protocol.session.ClonePermitProto.AcquirePermitRequest;
import io.mergeq.protocol.session.ClonePermitProto.AcquirePermitResponse;
import io.mergeq.protocol.session.ClonePermitServiceGrpc;
import java.util.List;

/**
 * Bounds the workers that clone one remote at once, and admits them in their order of arrival. The clones of a whole farm would
 * otherwise keep the coordinators from that remote. Permits are not replicated, because a lost one only costs time.
 */
public final class ClonePermitEndpoint extends ClonePermitServiceGrpc.ClonePermitServiceImplBase {
    /** See journal/real-git-farm.md. */
    public static final int PERMITS_PER_REMOTE = 32;

    /** The first {@link #PERMITS_PER_REMOTE} calls of each key hold the permits. */
    private final ListMultimap<String, StreamObserver<AcquirePermitResponse>> callsByRemote =
            ArrayListMultimap.create();

    @Override
    public synchronized void acquirePermit(AcquirePermitRequest request, StreamObserver<AcquirePermitResponse> call) {
        // A lost connection cancels the call too.
        ((ServerCallStreamObserver<AcquirePermitResponse>) call)
                .setOnCancelHandler(() -> removeCall(request.getRemoteKey(), call));
        List<StreamObserver<AcquirePermitResponse>> calls = callsByRemote.get(request.getRemoteKey());
        calls.add(call);
        sendResponse(call, calls.size() <= PERMITS_PER_REMOTE);
    }

    private synchronized void removeCall(String remoteKey, StreamObserver<AcquirePermitResponse> call) {
        List<StreamObserver<AcquirePermitResponse>> calls = callsByRemote.get(remoteKey);
        int index = calls.indexOf(call);
        calls.remove(index);
        if (index < PERMITS_PER_REMOTE && calls.size() >= PERMITS_PER_REMOTE) {
            sendResponse(calls.get(PERMITS_PER_REMOTE - 1), true);
        }
    }

    private static void sendResponse(StreamObserver<AcquirePermitResponse> call, boolean isGranted) {
        call.onNext(AcquirePermitResponse.newBuilder().setIsGranted(isGranted).build());
    }
}
