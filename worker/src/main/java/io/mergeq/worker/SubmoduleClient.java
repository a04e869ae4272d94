package io.mergeq.worker;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitRequest;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import io.mergeq.protocol.session.SubmoduleServiceGrpc;
import io.mergeq.worker.command.PrimaryRepository;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Asks one coordinator after another, until one has read the primary repository. */
record SubmoduleClient(List<ManagedChannel> channels, String repository) implements PrimaryRepository {
    private static final long CALL_TIMEOUT_MS = 60_000;

    @Override
    public FindCommitResponse findSubmoduleCommit(List<String> relativeUrls, String commit) {
        FindCommitRequest request = FindCommitRequest.newBuilder()
                .setRepository(repository)
                .addAllUrls(relativeUrls)
                .setCommit(commit)
                .build();
        FindCommitResponse response = FindCommitResponse.newBuilder()
                .setError("no connection to a coordinator")
                .build();
        for (ManagedChannel channel : channels) {
            try {
                response = SubmoduleServiceGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(CALL_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .findCommit(request);
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() == Status.Code.UNIMPLEMENTED) {
                    response = FindCommitResponse.newBuilder()
                            .setError("a coordinator runs an earlier release")
                            .build();
                }
            }
            if (response.getError().isEmpty()) {
                break;
            }
        }
        return response;
    }
}
