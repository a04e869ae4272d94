package io.mergeq.coordinator.logs;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.BuildLogProto;
import io.mergeq.protocol.logs.LogReadServiceGrpc;

/** Serves this coordinator's copies of logs and test reports to its peers. */
final class LogReadEndpoint extends LogReadServiceGrpc.LogReadServiceImplBase {
    private final LocalLogStore store;

    LogReadEndpoint(LocalLogStore store) {
        this.store = store;
    }

    @Override
    public void readLog(BuildLogProto.ReadLogRequest request, StreamObserver<BuildLogProto.ReadLogResponse> observer) {
        BuildLogProto.ReadLogResponse.Builder response = BuildLogProto.ReadLogResponse.newBuilder();
        BuildId build = new BuildId(request.getBuildId());
        if (request.getReadsTests()) {
            store.findTests(build).map(ByteString::copyFrom).ifPresent(response::setTests);
        } else {
            store.findLog(build).map(ByteString::copyFrom).ifPresent(response::setContent);
        }
        observer.onNext(response.build());
        observer.onCompleted();
    }
}
